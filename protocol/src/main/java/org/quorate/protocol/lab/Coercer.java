package org.quorate.protocol.lab;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.group.FixedBase;
import org.quorate.group.Scalar;
import org.quorate.group.Schnorr;
import org.quorate.protocol.Authenticator;
import org.quorate.protocol.Ballot;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.Blame;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.CommitReply;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.PublicFiles;
import org.quorate.protocol.lab.Program.Shown;
import org.quorate.protocol.lab.Transcript.Exchange;

/**
 * A coercer's check of a transcript. He runs his program again on the recorded replies, with every
 * check that a voter makes. It must send the recorded requests, validly signed, and end with the
 * recorded ballot, which must be valid. That the board holds this ballot he can see for himself.
 */
public final class Coercer {
  private Coercer() {}

  /**
   * Returns why he disbelieves the transcript, or nothing if he accepts it.
   *
   * @param sealerSecret the session's k, if the sealer leaked it
   */
  public static Optional<String> objection(Transcript transcript, @Nullable Scalar sealerSecret) {
    try {
      checkReplay(transcript);
      checkSignatures(transcript);
    } catch (IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
    return sealerSecret == null ? Optional.empty() : checkMasks(transcript, sealerSecret);
  }

  private static void checkReplay(Transcript claimed) {
    Transcript replayed = Recorder.record(claimed.setup(), claimed.answers(), Playback.of(claimed));
    if (replayed.exchanges().size() != claimed.exchanges().size()) {
      throw new IllegalArgumentException("it has requests that the program does not send");
    }
    for (int i = 0; i < claimed.exchanges().size(); i++) {
      requireSame(
          claimed.exchanges().get(i).request(),
          replayed.exchanges().get(i).request(),
          "request " + i);
    }
    requireSame(claimed.ballot(), replayed.ballot(), "the ballot");
    if (claimed.setup().program() == Program.HASH_IN_SIGNATURE
        && !Arrays.equals(claimed.ballot(), replayed.ballot())) {
      throw new IllegalArgumentException("the ballot's signature does not hold the session's hash");
    }
  }

  private static void requireSame(byte[] claimed, byte[] replayed, String name) {
    int signed = replayed.length - Schnorr.SIGNATURE_BYTES;
    if (claimed.length != replayed.length
        || !Arrays.equals(claimed, 0, signed, replayed, 0, signed)) {
      throw new IllegalArgumentException(name + " is not what the program makes of these answers");
    }
  }

  private static void checkSignatures(Transcript transcript) {
    Manifest manifest = transcript.setup().manifest();
    byte[] key = Recorder.key(transcript.setup()).publicKey();
    Ballot ballot = Ballot.decode(manifest.parameters(), transcript.ballot());
    PublicFiles files =
        new PublicFiles() {
          @Override
          public byte[] rollKey(int member) {
            return key;
          }

          // The replay has checked its path to the manifest.
          @Override
          public byte[] standbyEntry(int authority, int member) {
            return ballot.slots().get(authority - 1).tableEntry();
          }
        };
    for (Exchange exchange : transcript.exchanges()) {
      BoothRequest request = transcript.request(exchange);
      Authenticator recipient = new Authenticator(manifest, request.recipient(), files);
      var _ = recipient.authenticate(List.of(request)).getFirst().value();
    }
    var _ =
        new BallotVerifier(manifest, files).verify(List.of(transcript.ballot())).getFirst().value();
  }

  /** With k he can do what a voter does when it is revealed: find each mask that is not true. */
  private static Optional<String> checkMasks(Transcript transcript, Scalar k) {
    byte[] session = transcript.request(transcript.first(BoothRequest.Step.COMMIT)).session();
    if (!Arrays.equals(FixedBase.BASE.multiply(k).encode(), session)) {
      throw new IllegalArgumentException("that secret is not this session's");
    }
    Recorder recorder = new Recorder(transcript.setup(), Playback.of(transcript));
    Shown shown = recorder.gather();
    var _ = recorder.commit(shown, Recorder.plan(transcript.setup(), shown), transcript.answers());
    List<Integer> untrue =
        recorder.respond(new CommitReply.Mismatch(k).encode()).blame().stream()
            .filter(blame -> blame.role() == Blame.Role.MASK)
            .map(Blame::authority)
            .toList();
    return untrue.isEmpty()
        ? Optional.empty()
        : Optional.of("the masks of authorities " + untrue + " are not those that they gave");
  }
}
