package org.quorate.protocol.lab;

import java.util.List;
import java.util.Set;
import org.quorate.group.Entropy;
import org.quorate.group.Scalar;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.Sealer;
import org.quorate.protocol.SealerSession;

/** A rehearsal's honest authorities, for one session, with a sealer that can leak its secret. */
public final class RehearsalBooth implements Booth {
  private final Rehearsal election;
  private final Set<Integer> absent;
  private final byte[] sealerSeed = Entropy.bytes(Scalar.BYTES);
  private List<SealerSession> session = List.of();

  public RehearsalBooth(Rehearsal election, Set<Integer> absent) {
    this.election = election;
    this.absent = Set.copyOf(absent);
  }

  /** The session's k, which a real sealer drops at the commit. With a seal, it is a receipt. */
  public Scalar sealerSecret() {
    return Scalar.random(HashStream.of(sealerSeed));
  }

  @Override
  public byte[] nonce(int sealer) {
    return Entropy.bytes(BoothRequest.NONCE_BYTES);
  }

  @Override
  public byte[] ask(BoothRequest.Step step, int authority, byte[] request) {
    if (absent.contains(authority)) {
      return new byte[0];
    }
    LocalAuthority asked =
        new LocalAuthority(
            election.manifest(),
            authority,
            election,
            election.secrets(authority),
            HashStream.of(sealerSeed));
    List<byte[]> requests = List.of(request);
    return switch (step) {
      case OPEN -> {
        Sealer.Opened opened = asked.open(requests).getFirst();
        session = List.of(opened.session());
        yield opened.reply().encode();
      }
      case MASK -> asked.masks(requests).getFirst();
      case COMMIT -> asked.commit(session, requests).getFirst();
      case RESPOND -> asked.respond(session, requests).getFirst();
    };
  }

  @Override
  public byte[] standby(int member, Set<Integer> authorities) {
    return election.standbyProofs(member, authorities).encode();
  }
}
