package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.escrow.Sitting.ELECTION;
import static org.quorate.protocol.escrow.Sitting.MANIFEST;
import static org.quorate.protocol.escrow.Sitting.NONE;
import static org.quorate.protocol.escrow.Sitting.ONE;
import static org.quorate.protocol.escrow.Sitting.SEALER;
import static org.quorate.protocol.escrow.Sitting.SHAPE;
import static org.quorate.protocol.escrow.Sitting.THREE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Tape;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.Authentic;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.SealReply;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.SealerSession;
import org.quorate.protocol.masking.TrialOrder;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;

/** What a sealer gives out, and to whom. */
class EscrowSealerTest {
  @Test
  void racingCommitsYieldKOrASealAndNeverBoth() throws Exception {
    try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 20; round++) {
        Sitting sitting = new Sitting(ONE);
        byte[] honest = sitting.commit();
        CyclicBarrier start = new CyclicBarrier(2);
        List<Callable<Result<CommitReply>>> racers = new ArrayList<>();
        for (byte[] request : List.of(honest, withWrongResidue(sitting, honest))) {
          Sealer.Call call = sitting.call(request);
          racers.add(
              () -> {
                start.await();
                return sitting.sealer.commit(List.of(call)).getFirst();
              });
        }
        List<CommitReply> replies = new ArrayList<>();
        for (Future<Result<CommitReply>> raced : pool.invokeAll(racers)) {
          if (raced.get().ok()) {
            replies.add(raced.get().value());
          }
        }
        assertEquals(1, replies.size());
        assertEquals(
            replies.getFirst() instanceof CommitReply.Mismatch, sitting.opened.session().ended());
      }
    }
  }

  @Test
  void inOneBatchOnlyTheFirstCommitAndTheFirstResponseAreAnswered() {
    Sitting sitting = new Sitting(THREE);
    byte[] honest = sitting.commit();
    Sealer.Call forK = sitting.call(withWrongResidue(sitting, honest));
    List<Result<CommitReply>> commits = sitting.sealer.commit(List.of(sitting.call(honest), forK));
    assertEquals(Refusal.WRONG_STEP, commits.get(1).refusal());
    Sealer.Call response = sitting.call(sitting.respond(commits.getFirst().value()).value());
    List<Result<SealReply>> seals = sitting.sealer.respond(List.of(response, response));
    assertEquals(Refusal.WRONG_STEP, seals.get(1).refusal());
    assertTrue(sitting.finish(seals.getFirst().value()).ok());
    assertEquals(Refusal.WRONG_STEP, sitting.sealer.commit(List.of(forK)).getFirst().refusal());
  }

  @Test
  void onceKIsOutThereIsNoSeal() {
    Sitting sitting = new Sitting(NONE);
    byte[] honest = sitting.commit();
    assertInstanceOf(
        CommitReply.Mismatch.class, sitting.sendCommit(withWrongResidue(sitting, honest)).value());
    assertEquals(Refusal.WRONG_STEP, sitting.sendCommit(honest).refusal());
    byte[] response =
        sitting.request(CastingRequest.Step.RESPOND, Sitting.body(new Sitting(NONE).response()));
    assertEquals(Refusal.WRONG_STEP, sitting.sendResponse(response).refusal());
  }

  /** The fields are f_0, z1, c and salt. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6, 8, 9})
  void aSpoiledResponseGetsNothingBackAndNoSecondTry(int field) {
    Sitting sitting = new Sitting(ONE);
    byte[] honest = sitting.response();
    byte[] body = Sitting.body(honest);
    body[field * Sizes.SCALAR] ^= 1;
    assertEquals(
        Refusal.INVALID,
        sitting.sendResponse(sitting.request(CastingRequest.Step.RESPOND, body)).refusal());
    assertEquals(Refusal.WRONG_STEP, sitting.sendResponse(honest).refusal());
  }

  @Test
  void aResponseHasALinkExactlyIfItsCommitHadAnEscrowSlot() {
    for (List<Set<Integer>> pair : List.of(List.of(NONE, ONE), List.of(ONE, NONE))) {
      Sitting sitting = new Sitting(pair.getFirst());
      byte[] honest = sitting.response();
      byte[] otherForm = Sitting.body(new Sitting(pair.getLast()).response());
      assertEquals(
          Refusal.MALFORMED,
          sitting.sendResponse(sitting.request(CastingRequest.Step.RESPOND, otherForm)).refusal());
      assertTrue(sitting.finish(sitting.sendResponse(honest).value()).ok());
    }
  }

  @Test
  void aPointThatIsNotCanonicalChangesNothing() {
    Sitting sitting = new Sitting(ONE);
    byte[] commit = sitting.commit();
    byte[] body = Sitting.body(commit);
    // Residue comes before X~, Y~, Z~ and hc. No encoding is odd.
    body[body.length - 5 * Sizes.POINT] |= 1;
    assertEquals(
        Refusal.MALFORMED,
        sitting.sendCommit(sitting.request(CastingRequest.Step.COMMIT, body)).refusal());
    byte[] response = sitting.respond(sitting.sendCommit(commit).value()).value();
    body = Sitting.body(response);
    body[body.length - (2 + SHAPE.lanes()) * Sizes.POINT] |= 1;
    assertEquals(
        Refusal.MALFORMED,
        sitting.sendResponse(sitting.request(CastingRequest.Step.RESPOND, body)).refusal());
    assertTrue(sitting.finish(sitting.sendResponse(response).value()).ok());
  }

  /** She could know its id from a run before the machine was put back from a snapshot. */
  @Test
  void aSessionTakesNoCommitBeforeItsOpenReplyIsGiven() {
    Sitting sitting = new Sitting(ONE);
    byte[] body = Sitting.body(sitting.commit());
    Sealer.Opened other =
        sitting.sealer.open(List.of(Sitting.authentic(sitting.openRequest))).getFirst().value();
    var draft = sitting.session.toSealer(other.session().name(), CastingRequest.Step.COMMIT, body);
    byte[] commit = MemberMessage.all(MANIFEST, Label.REQUEST, List.of(draft)).getFirst();
    var calls = List.of(new Sealer.Call(other.session(), Sitting.authentic(commit)));

    assertEquals(Refusal.WRONG_STEP, sitting.sealer.commit(calls).getFirst().refusal());
    var _ = other.reply();
    assertInstanceOf(CommitReply.Mismatch.class, sitting.sealer.commit(calls).getFirst().value());
  }

  @Test
  void forgettingEndsPreparedAndOpenSessions() {
    Sitting sitting = new Sitting(ONE);
    byte[] response = sitting.response();
    sitting.sealer.prepare(3);
    sitting.sealer.forgetSessions();

    assertEquals(0, sitting.sealer.prepared());
    assertEquals(Refusal.WRONG_STEP, sitting.sendResponse(response).refusal());
    assertTrue(sitting.opened.session().ended());
  }

  /** One key file and one series of requests, twice: nothing that the sealer draws repeats. */
  @Test
  void noSecretOfASessionFollowsFromTheSealersKeyFile() {
    Sitting sitting = new Sitting(ONE);
    EscrowCommit commit = EscrowCommit.decode(SHAPE, Sitting.body(sitting.commit()));
    List<Scalar> secrets = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      Sealer sealer = BallotScheme.of(MANIFEST).sealer(SEALER, ELECTION, ELECTION.secrets(SEALER));
      SealerSession session =
          sealer.open(List.of(Sitting.authentic(sitting.openRequest))).getFirst().value().session();
      SealerSession.BeforeCommit drawn = session.takeForCommit();
      secrets.addAll(List.of(drawn.k(), drawn.seed()));
    }
    assertEquals(4, Set.copyOf(secrets).size());

    // The seed of the rest must not follow from k either, or from anything in her commit.
    Set<Point> added = new HashSet<>();
    Scalar k = sitting.opened.session().takeForCommit().k();
    for (int run = 0; run < 2; run++) {
      byte[] tape = Entropy.bytes(2 * Tape.SCALAR_BYTES);
      System.arraycopy(Arrays.copyOf(k.encode(), Tape.SCALAR_BYTES), 0, tape, 0, Tape.SCALAR_BYTES);
      Sealer sealer =
          BallotScheme.of(MANIFEST)
              .sealer(SEALER, ELECTION, ELECTION.secrets(SEALER), new Tape(tape));
      Sealer.Opened opened =
          sealer.open(List.of(Sitting.authentic(sitting.openRequest))).getFirst().value();
      List<byte[]> blinders = opened.reply().blinders();
      Authentic request =
          Sitting.authentic(sitting.request(CastingRequest.Step.COMMIT, commit.encode()));
      EscrowCommitReply reply =
          (EscrowCommitReply)
              sealer.commit(List.of(new Sealer.Call(opened.session(), request))).getFirst().value();
      Stream.of(
              blinders,
              reply.shares().ciphertexts(),
              reply.first(),
              List.of(reply.checkCom()),
              reply.o(),
              reply.checkLink())
          .flatMap(points -> Sitting.points(points).stream())
          .forEach(point -> assertTrue(added.add(point)));
    }
  }

  @Test
  void aKitFitsAnyAbsentAuthoritiesAndServesOnce() {
    for (Set<Integer> absent : List.of(ONE, Sitting.THREE, Set.of(3, 6), Sitting.NONE)) {
      Sitting sitting = new Sitting(absent);
      sitting.sealer.prepareKits(2);
      assertArrayEquals(Sitting.ANSWERS, ELECTION.read(sitting.ballot()));
      assertEquals(absent.isEmpty() ? 2 : 1, sitting.sealer.kits());
      sitting.sealer.forgetSessions();
      assertEquals(0, sitting.sealer.kits());
    }
  }

  @Test
  void aCiphertextOffTheCurveLeavesTheSessionAndTheKits() {
    Sitting sitting = new Sitting(ONE);
    sitting.sealer.prepareKits(1);
    byte[] commit = sitting.commit();
    EscrowCommit spoiled = EscrowCommit.decode(SHAPE, Sitting.body(commit));
    spoiled.shares().ciphertexts().getLast()[5] ^= 1;
    byte[] request = sitting.request(CastingRequest.Step.COMMIT, spoiled.encode());
    assertEquals(Refusal.MALFORMED, sitting.sendCommit(request).refusal());
    assertEquals(1, sitting.sealer.kits());
    assertInstanceOf(EscrowCommitReply.class, sitting.sendCommit(commit).value());
  }

  @Test
  void aTrialOrderFindsAMaskThatNoMemberCouldUse() {
    TrialOrder trial = BallotScheme.of(MANIFEST).trialOrder(SEALER);
    assertTrue(trial.isGood(3, Sitting.note(3, trial.job(3), mask -> mask)));
    assertFalse(
        trial.isGood(
            3, Sitting.note(3, trial.job(3), mask -> Sitting.shifted(mask, 2, Scalar.ONE))));
    assertFalse(trial.isGood(4, Sitting.note(3, trial.job(3), mask -> mask)));
    assertFalse(trial.isGood(3, new byte[0]), "none");
    UnaryOperator<MaskReply> otherBlinding =
        m ->
            new MaskReply(
                m.serial(), m.mask(), m.rho().add(Scalar.ONE), m.commitment(), m.signature());
    assertFalse(
        trial.isGood(3, Sitting.note(3, trial.job(3), otherBlinding)), "not the committed one");
    UnaryOperator<MaskReply> unsigned =
        m -> new MaskReply(m.serial(), m.mask(), m.rho(), m.commitment(), new byte[64]);
    assertFalse(trial.isGood(3, Sitting.note(3, trial.job(3), unsigned)), "not signed");
  }

  private static byte[] withWrongResidue(Sitting sitting, byte[] commit) {
    EscrowCommit c = EscrowCommit.decode(SHAPE, Sitting.body(commit));
    EscrowCommit wrong =
        new EscrowCommit(
            c.slots(), c.veilHash(), c.shares(), Point.BASE.encode(), c.first(), c.challengeHash());
    return sitting.request(CastingRequest.Step.COMMIT, wrong.encode());
  }

  @Test
  void strayRequestsLeaveASessionAsItWas() {
    Sitting sitting = new Sitting(ONE);
    byte[] commit = sitting.commit();
    byte[] body = Sitting.body(commit);
    MemberMessage.Draft strangers =
        CastingRequest.draft(
            ELECTION.key(2), CastingRequest.Step.COMMIT, SEALER, sitting.name.id(), body);
    for (byte[] stray :
        List.of(
            MemberMessage.all(MANIFEST, Label.REQUEST, List.of(strangers)).getFirst(),
            new Sitting(ONE).commit(),
            sitting.openRequest)) {
      assertEquals(Refusal.WRONG_STEP, sitting.sendCommit(stray).refusal());
    }
    byte[] cut = sitting.request(CastingRequest.Step.COMMIT, Arrays.copyOf(body, body.length - 1));
    assertEquals(Refusal.MALFORMED, sitting.sendCommit(cut).refusal());

    byte[] response = sitting.respond(sitting.sendCommit(commit).value()).value();
    assertEquals(Refusal.WRONG_STEP, sitting.sendCommit(commit).refusal());
    SealReply reply = sitting.sendResponse(response).value();
    assertEquals(Refusal.WRONG_STEP, sitting.sendResponse(response).refusal());
    assertTrue(sitting.finish(reply).ok());
  }

  @Test
  void anEndedSessionAnswersNothing() {
    Sitting sitting = new Sitting(ONE);
    byte[] response = sitting.response();
    sitting.opened.session().end();
    assertEquals(Refusal.WRONG_STEP, sitting.sendResponse(response).refusal());
  }

  @Test
  void aSpoiledResponseDoesNotHarmOthersInItsBatch() {
    Sitting honest = new Sitting(THREE);
    Sitting cheat = new Sitting(ONE);
    byte[] body = Sitting.body(cheat.response());
    body[0] ^= 1;
    Sealer.Call spoiled = cheat.call(cheat.request(CastingRequest.Step.RESPOND, body));
    var replies = honest.sealer.respond(List.of(spoiled, honest.call(honest.response())));
    assertFalse(replies.get(0).ok());
    assertArrayEquals(
        Sitting.ANSWERS, ELECTION.read(honest.finish(replies.get(1).value()).value()));
  }

  /** Otherwise a later session would confirm an old mask, which would be a receipt. */
  @Test
  void anOldSessionsSlotsFailInANewOne() {
    byte[] old = Sitting.body(new Sitting(ONE).commit());
    Sitting later = new Sitting(ONE);
    assertInstanceOf(
        CommitReply.Mismatch.class,
        later.sendCommit(later.request(CastingRequest.Step.COMMIT, old)).value());
  }

  @Test
  void theSameOrderNeverGetsTheSameMask() {
    Sitting sitting = new Sitting(NONE);
    byte[] note = Sitting.note(3, new MaskJob(1, SEALER, sitting.name.id(), null), mask -> mask);
    MaskReply again = MaskReply.decode(SHAPE, MaskNote.decode(MANIFEST.parameters(), note).mask());
    assertFalse(Arrays.equals(sitting.mask(3).serial(), again.serial()));
    assertTrue(Collections.disjoint(sitting.mask(3).mask(), again.mask()));
    assertNotEquals(sitting.mask(3).rho(), again.rho());
  }

  /** With the identity as E, everyone would know the hidden part. */
  @Test
  void noMaskIsIssuedForTheIdentity() {
    MaskJob job = new MaskJob(1, SEALER, Point.IDENTITY.encode(), null);
    var issuer = BallotScheme.of(MANIFEST).issuer(3, ELECTION.secrets(3));
    assertFalse(issuer.issue(List.of(job), (_, mask) -> Unwrapped.note(mask)).getFirst().ok());
  }
}
