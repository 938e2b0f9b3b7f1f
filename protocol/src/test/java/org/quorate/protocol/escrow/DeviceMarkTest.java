package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.masking.CastingRequest;

class DeviceMarkTest {
  private static final Rehearsal CHECKED =
      Rehearsal.of(
          Sitting.MANIFEST.definition().with(Term.DEVICE_CHECK, "https://check.example/"),
          IntStream.rangeClosed(1, 7).mapToObj(Sitting.ELECTION::secrets).toList());

  private static Result<byte[]> test(Sitting sitting) {
    return sitting
        .sealer
        .test(List.of(sitting.call(sitting.request(CastingRequest.Step.TEST, new byte[0]))))
        .getFirst();
  }

  @Test
  void aTestOpensTheMarkToHerAnswersAloneAndLeavesNoSeal() {
    for (Set<Integer> absent : Sitting.outages()) {
      Sitting sitting = new Sitting(CHECKED, 1, absent, new Random(1));
      byte[] response = sitting.response();
      MarkedSession marked = new MarkedSession(sitting.manifest, sitting.session);
      byte[] disclosure =
          marked.disclosure(
              sitting.sealer.test(List.of(sitting.call(marked.testRequest()))).getFirst().value());
      assertArrayEquals(Sitting.ANSWERS, DeviceMark.open(Sitting.SHAPE, marked.mark(), disclosure));
      disclosure[Scalar.BYTES] ^= 1;
      assertThrows(
          IllegalArgumentException.class,
          () -> DeviceMark.open(Sitting.SHAPE, marked.mark(), disclosure));
      assertEquals(Refusal.WRONG_STEP, sitting.sendResponse(response).refusal());
    }
  }

  @Test
  void aSealedBallotHasTheMarkAndCannotBeTested() {
    for (Set<Integer> absent : Sitting.outages()) {
      Sitting sitting = new Sitting(CHECKED, 1, absent, new Random(2));
      byte[] response = sitting.response();
      Point mark = new MarkedSession(sitting.manifest, sitting.session).mark();
      byte[] ballot = sitting.finish(sitting.sendResponse(response).value()).value();
      assertEquals(
          mark,
          DeviceMark.of(
              sitting.manifest, EscrowBallot.decode(sitting.manifest.parameters(), ballot)));
      assertEquals(Refusal.WRONG_STEP, test(sitting).refusal());
    }
  }

  @Test
  void ofARacingTestAndResponseExactlyOneIsAnswered() {
    for (int round = 0; round < 20; round++) {
      Sitting sitting = new Sitting(CHECKED, 1, Sitting.NONE, new Random(round));
      byte[] response = sitting.response();
      var tested = CompletableFuture.supplyAsync(() -> test(sitting).ok());
      assertNotEquals(sitting.sendResponse(response).ok(), tested.join());
    }
  }

  /** An exception that is no refusal would fail every request in its round. */
  @Test
  void aDamagedCommitFailsNoOtherRequestAndNeverLeadsToBothATestAndASeal() {
    Random random = new Random(3);
    Set<Boolean> tested = new HashSet<>();
    for (int round = 0; round < 60; round++) {
      Sitting sitting = new Sitting(CHECKED, 1, Sitting.outages().get(round % 3), random);
      byte[] body = Sitting.body(sitting.commit());
      int at = random.nextInt(body.length);
      if (random.nextBoolean()) {
        body[at] ^= (byte) (1 << random.nextInt(8));
      } else {
        Arrays.fill(body, at, Math.min(body.length, at + 100), (byte) 0);
      }
      var reply = sitting.sendCommit(sitting.request(CastingRequest.Step.COMMIT, body));
      boolean goesOn = reply.ok() && reply.value() instanceof EscrowCommitReply;
      assertEquals(goesOn, test(sitting).ok());
      assertEquals(
          Refusal.WRONG_STEP,
          sitting.sendResponse(sitting.request(CastingRequest.Step.RESPOND, body)).refusal());
      tested.add(goesOn);
    }
    assertEquals(Set.of(true, false), tested);
  }

  @Test
  void withoutTheTermATestIsRefusedAndSheCanStillCast() {
    Sitting sitting = new Sitting(Sitting.NONE);
    byte[] response = sitting.response();
    assertEquals(Refusal.INVALID, test(sitting).refusal());
    assertTrue(sitting.sendResponse(response).ok());
  }
}
