package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.standby.Fixtures.MANIFEST;
import static org.quorate.protocol.standby.Fixtures.STANDARD;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.Authentic;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.SealReply;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.VoterChallenge;
import org.quorate.protocol.roll.MemberMessage;

/** An honest authority, facing voters who cheat. */
class SealerTest {
  private static final boolean[] ANSWERS = Fixtures.answers(6);

  @Test
  void aSpoiledResponseGetsNothingBackAndNoSecondTry() {
    List<UnaryOperator<RespondRequest>> spoilers =
        List.of(
            r -> with(r, Fixtures.shifted(r.responses().f(), 17, Scalar.ONE), r.responses().z1()),
            r -> with(r, r.responses().f(), r.responses().z1().add(Scalar.ONE)),
            r ->
                new RespondRequest(
                    r.responses(),
                    new VoterChallenge(r.challenge().c().add(Scalar.ONE), r.challenge().salt())),
            r ->
                new RespondRequest(
                    r.responses(),
                    new VoterChallenge(
                        r.challenge().c(), Fixtures.flipped(r.challenge().salt(), 0))));
    for (UnaryOperator<RespondRequest> spoiler : spoilers) {
      Attempt attempt = new Attempt(1);
      byte[] honest = attempt.response(ANSWERS);
      RespondRequest body = RespondRequest.decode(STANDARD, attempt.decode(honest).body());
      byte[] spoiled = attempt.withBody(honest, spoiler.apply(body).encode());
      assertEquals(Refusal.INVALID, attempt.sendResponse(spoiled).refusal());
      assertTrue(attempt.opened.session().ended());
      assertEquals(Refusal.WRONG_STEP, attempt.sendResponse(honest).refusal());
    }
  }

  @Test
  void aSpoiledResponseDoesNotHarmOthersInItsBatch() {
    Attempt honest = new Attempt(1);
    Attempt cheat = new Attempt(2);
    byte[] response = cheat.response(ANSWERS);
    byte[] spoiled = cheat.withBody(response, Fixtures.flipped(cheat.decode(response).body(), 0));
    List<Result<SealReply>> replies =
        honest.sealer.respond(List.of(cheat.call(spoiled), honest.call(honest.response(ANSWERS))));
    assertFalse(replies.get(0).ok());
    assertTrue(Fixtures.verify(honest.finish(replies.get(1).value()).value()).ok());
  }

  @Test
  void racingCommitsNeverYieldBothKAndASeal() throws Exception {
    try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 60; round++) {
        Attempt attempt = new Attempt(1);
        byte[] honest = attempt.commit(ANSWERS);
        CyclicBarrier start = new CyclicBarrier(2);
        List<Callable<Result<CommitReply>>> racers = new ArrayList<>();
        for (byte[] request : List.of(honest, askingForK(attempt, honest))) {
          Sealer.Call call = attempt.call(request);
          racers.add(
              () -> {
                start.await();
                return attempt.sealer.commit(List.of(call)).getFirst();
              });
        }
        int answered = 0;
        for (Future<Result<CommitReply>> reply : pool.invokeAll(racers)) {
          answered += reply.get().ok() ? 1 : 0;
        }
        assertEquals(1, answered);
      }
    }
  }

  @Test
  void theFirstCommitConsumesKWhicheverItIs() {
    Attempt sealing = new Attempt(1);
    byte[] commit = sealing.commit(ANSWERS);
    byte[] greedy = askingForK(sealing, commit);
    List<Result<CommitReply>> oneBatch =
        sealing.sealer.commit(List.of(sealing.call(commit), sealing.call(greedy)));
    assertEquals(Refusal.WRONG_STEP, oneBatch.get(1).refusal());
    assertTrue(sealing.sendResponse(sealing.respond(oneBatch.get(0).value()).value()).ok());
    assertEquals(Refusal.WRONG_STEP, sealing.sendCommit(greedy).refusal());

    Attempt revealing = new Attempt(1);
    commit = revealing.commit(ANSWERS);
    assertInstanceOf(
        CommitReply.Mismatch.class, revealing.sendCommit(askingForK(revealing, commit)).value());
    assertTrue(revealing.opened.session().ended());
    assertEquals(Refusal.WRONG_STEP, revealing.sendCommit(commit).refusal());
  }

  @Test
  void strayRequestsLeaveASessionAsItWas() {
    Attempt attempt = new Attempt(1);
    byte[] commit = attempt.commit(ANSWERS);
    byte[] id = attempt.opened.session().id();
    byte[] body = attempt.decode(commit).body();

    Attempt stranger = new Attempt(2);
    MemberMessage.Draft onHerSession =
        CastingRequest.draft(stranger.key, CastingRequest.Step.COMMIT, Attempt.SEALER, id, body);
    byte[] strangers = MemberMessage.all(MANIFEST, Label.REQUEST, List.of(onHerSession)).getFirst();
    assertEquals(Refusal.WRONG_STEP, attempt.sendCommit(strangers).refusal());
    Attempt earlier = new Attempt(1);
    byte[] earlierCommit = earlier.commit(ANSWERS);
    assertEquals(Refusal.WRONG_STEP, attempt.sendCommit(earlierCommit).refusal());
    assertEquals(Refusal.WRONG_STEP, attempt.sendCommit(attempt.openRequest).refusal());
    byte[] cut = attempt.withBody(commit, Arrays.copyOf(body, body.length - 1));
    assertEquals(Refusal.MALFORMED, attempt.sendCommit(cut).refusal());

    byte[] response = attempt.respond(attempt.sendCommit(commit).value()).value();
    assertEquals(Refusal.WRONG_STEP, attempt.sendCommit(commit).refusal());
    StandbySealReply reply = attempt.sendResponse(response).value();
    assertEquals(Refusal.WRONG_STEP, attempt.sendResponse(response).refusal());
    assertTrue(attempt.finish(reply).ok());
  }

  @Test
  void anEndedSessionAnswersNothing() {
    Attempt attempt = new Attempt(1);
    byte[] response = attempt.response(ANSWERS);
    attempt.opened.session().end();
    assertEquals(Refusal.WRONG_STEP, attempt.sendResponse(response).refusal());
  }

  @Test
  void aRequestIsSignedWholeAndForOneRecipient() {
    Attempt attempt = new Attempt(1);
    byte[] request = attempt.maskRequests.get(2);
    assertTrue(attempt.authentic(3, request).ok());
    assertEquals(Refusal.UNAUTHENTICATED, attempt.authentic(4, request).refusal());
    for (int at = 0; at < request.length; at++) {
      byte[] changed = Fixtures.flipped(request, at);
      StagedBatch<Authentic> verdict =
          StagedBatch.of(List.of(changed))
              .each(bytes -> attempt.authentic(attempt.decode(bytes).recipient(), bytes).value());
      assertFalse(verdict.results().getFirst().ok(), "byte " + at);
    }
  }

  @Test
  void theSameRequestNeverGetsTheSameMask() {
    Attempt attempt = new Attempt(1);
    MaskReply first = attempt.mask(3);
    MaskReply second = attempt.mask(3);
    assertFalse(Arrays.equals(first.serial(), second.serial()));
    assertNotEquals(first.mask(), second.mask());
    assertNotEquals(first.rho(), second.rho());
  }

  /** With the identity as E, everyone would know the hidden blinding. */
  @Test
  void noMaskIsIssuedForTheIdentity() {
    Attempt attempt = new Attempt(1);
    assertFalse(attempt.note(3, new MaskJob(1, 2, Point.IDENTITY.encode(), null)).ok());
  }

  @Test
  void everyFreshSlotHasHiddenBlindingTheSealersOwnIncluded() {
    Attempt attempt = new Attempt(1);
    CommitRequest commit =
        CommitRequest.decode(STANDARD, attempt.decode(attempt.commit(ANSWERS)).body());
    List<Point> residues = commit.residues().stream().map(Point::decode).distinct().toList();
    assertEquals(7, residues.size());
    assertTrue(residues.stream().noneMatch(Point::isIdentity));
  }

  /** Otherwise a later session would confirm an old mask, which would be a receipt. */
  @Test
  void anOldSessionsSlotsFailInANewOne() {
    Attempt old = new Attempt(1);
    MaskReply oldMask = old.mask(3);
    byte[] oldCommit = old.decode(old.commit(ANSWERS)).body();

    Attempt later = new Attempt(1);
    assertEquals(3, later.take(3, oldMask).getFirst().authority());
    byte[] replayed = later.withBody(later.commit(ANSWERS), oldCommit);
    assertInstanceOf(CommitReply.Mismatch.class, later.sendCommit(replayed).value());
  }

  /** Her commit with one residue changed, which makes the sealer reveal k. */
  private static byte[] askingForK(Attempt attempt, byte[] request) {
    CommitRequest commit = CommitRequest.decode(STANDARD, attempt.decode(request).body());
    List<byte[]> residues = new ArrayList<>(commit.residues());
    residues.set(0, Point.BASE.encode());
    return attempt.withBody(
        request,
        new CommitRequest(
                commit.slots(), residues, commit.first(), commit.challengeHash(), List.of())
            .encode());
  }

  private static RespondRequest with(RespondRequest request, List<Scalar> f, Scalar z1) {
    return new RespondRequest(new Responses(f, z1, request.responses().z2()), request.challenge());
  }

  @Test
  void itSealsNoClearSlotForATableThatIsRight() {
    Attempt hers = new Attempt(1);
    var _ = hers.standby(Set.of(3));
    byte[] request = hers.commit(ANSWERS);
    CommitRequest honest = CommitRequest.decode(STANDARD, hers.decode(request).body());
    List<Slot> slots = new ArrayList<>(honest.slots());
    slots.set(2, StandbySlot.CLEAR);
    TableProof right = TableProof.of(hers.manifest, hers.key, 3);
    for (List<TableProof> shown :
        List.of(
            List.<TableProof>of(),
            List.of(right),
            List.of(TableProof.of(hers.manifest, hers.key, 4)),
            List.of(TableProof.of(hers.manifest, hers.election.key(2), 3)),
            List.of(new TableProof(Point.BASE.encode(), right.c(), right.z())),
            List.of(new TableProof(Scalar.ONE.encode(), right.c(), right.z())))) {
      var clear =
          new CommitRequest(
              slots, honest.residues(), honest.first(), honest.challengeHash(), shown);
      assertFalse(hers.sendCommit(hers.withBody(request, clear.encode())).ok());
    }
    assertInstanceOf(StandbyCommitReply.class, hers.sendCommit(request).value());
  }

  @Test
  void itTakesOnlyTheStandbySlotsThatWereFixedBeforeSheReadAMask() {
    for (Set<Integer> fixed : List.of(Set.<Integer>of(), Set.of(4), Set.of(3, 4))) {
      Attempt hers = new Attempt(1);
      var _ = hers.standby(Set.of(3));
      byte[] commit = hers.commit(hers.manifest.parameters().layout().unmarked());
      hers.opened.session().goWithout(fixed);
      assertEquals(Refusal.INVALID, hers.sendCommit(commit).refusal(), fixed.toString());
      hers.opened.session().goWithout(Set.of(3));
      assertTrue(hers.sendCommit(commit).ok());
    }
  }
}
