package org.quorate.protocol.lab;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.group.Entropy;
import org.quorate.group.Scalar;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.MaskRequest;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.Parameters;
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
  public byte[] ask(BoothRequest.Step step, int authority, byte[] bytes) {
    if (absent.contains(authority)) {
      return new byte[0];
    }
    Parameters parameters = election.manifest().parameters();
    LocalAuthority asked = authority(authority);
    List<byte[]> requests = List.of(bytes);
    BoothRequest request = asked.authenticate(requests).getFirst().request();
    return switch (step) {
      case OPEN -> {
        Sealer.Opened opened = asked.open(requests).getFirst();
        session = List.of(opened.session());
        MaskOrder order = OpenRequest.of(parameters, request).order();
        MaskJob job = new MaskJob(request.member(), authority, opened.session().id(), order.key());
        yield deliver(opened.reply().encode(), job, order);
      }
      case MASK -> {
        MaskRequest mask = MaskRequest.of(parameters, request);
        yield deliver(new byte[0], mask.job(request), mask.order());
      }
      case COMMIT -> asked.commit(session, requests).getFirst();
      case RESPOND -> asked.respond(session, requests).getFirst();
    };
  }

  private byte[] deliver(byte[] openReply, MaskJob job, MaskOrder order) {
    SortedMap<Integer, byte[]> notes = new TreeMap<>();
    for (int j : order.wanted()) {
      if (!absent.contains(j)) {
        notes.put(j, authority(j).notes(List.of(job)).getFirst());
      }
    }
    byte[] proofs =
        absent.isEmpty() || openReply.length == 0 ? new byte[0] : standby(job.member(), absent);
    return new Delivery(openReply, notes, proofs).encode();
  }

  private LocalAuthority authority(int number) {
    return new LocalAuthority(
        election.manifest(), number, election, election.secrets(number), HashStream.of(sealerSeed));
  }

  @Override
  public byte[] standby(int member, Set<Integer> authorities) {
    return election.standbyProofs(member, authorities).encode();
  }
}
