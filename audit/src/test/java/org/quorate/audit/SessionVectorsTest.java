package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.base.Json;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.protocol.roll.RollProof;
import org.quorate.protocol.scheme.BallotScheme;

/** Today's voter and verifier follow the frozen sessions of version 3. */
class SessionVectorsTest {
  static Stream<Named<SessionVector>> sessions() throws IOException {
    byte[] file = Files.readAllBytes(Path.of("../testdata/vectors/version-3/sessions.json"));
    return Arrays.stream(Json.read(file, SessionVector[].class))
        .map(session -> Named.of(session.name(), session));
  }

  @ParameterizedTest
  @MethodSource("sessions")
  void theSameRandomBytesGiveTheSameRequestsAndBallot(SessionVector session) {
    byte[] ballot =
        session.cast(
            (request, reply, _, _, bytes) -> {
              assertArrayEquals(unsigned(session.bytes(request)), unsigned(bytes), request);
              return session.bytes(reply);
            });
    assertArrayEquals(unsigned(session.bytes("ballot")), unsigned(ballot));
  }

  @ParameterizedTest
  @MethodSource("sessions")
  void theBallotIsValidAndIsWrittenAsItWasRead(SessionVector session) {
    byte[] key = RollProof.decode(session.bytes("roll_proof")).key();
    PublicFiles roll =
        new PublicFiles() {
          @Override
          public byte[] rollKey(int member) {
            return key;
          }

          @Override
          public byte[] standbyEntry(int authority, int member) {
            throw new AssertionError("version 3 has no tables");
          }
        };
    byte[] entry = session.bytes("ballot");
    Ballot ballot =
        BallotScheme.of(session.manifest())
            .verifier(roll)
            .verify(List.of(entry))
            .getFirst()
            .value()
            .ballot();
    assertEquals(session.escrow(), Slot.authorities(ballot.slots(), Slot.Kind.ESCROW));
    assertArrayEquals(unsigned(entry), ballot.unsigned());
  }

  /** A signature's nonce is new every time. */
  private static byte[] unsigned(byte[] message) {
    return Arrays.copyOf(message, message.length - Sizes.SIGNATURE);
  }
}
