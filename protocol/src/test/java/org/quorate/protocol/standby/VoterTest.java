package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.standby.Fixtures.ELECTION;
import static org.quorate.protocol.standby.Fixtures.MANIFEST;
import static org.quorate.protocol.standby.Fixtures.STANDARD;
import static org.quorate.protocol.standby.Fixtures.shifted;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.OpenReply;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.StandbyProofs;
import org.quorate.protocol.standby.sums.StandbyPublicSums;

/** An honest voter, facing authorities and replicas that lie. */
class VoterTest {
  private static final boolean[] ANSWERS = Fixtures.answers(7);
  private static final List<String> SEALER_ALONE = List.of("SEALER " + Attempt.SEALER);

  @Test
  void revealedKNamesExactlyTheAuthoritiesWhoseMasksWereWrong() {
    Attempt attempt = new Attempt(1);
    for (int liar : List.of(Attempt.SEALER, 5, 7)) {
      assertEquals(List.of(), attempt.take(liar, wrong(attempt.mask(liar))));
    }
    Step<byte[]> step = attempt.respond(attempt.sendCommit(attempt.commit(ANSWERS)).value());
    assertEquals(List.of("MASK 2", "MASK 5", "MASK 7"), blamed(step));
  }

  @Test
  void aWrongKImplicatesTheSealerAlone() {
    Attempt attempt = new Attempt(1);
    var _ = attempt.commit(ANSWERS);
    assertEquals(SEALER_ALONE, blamed(attempt.respond(new CommitReply.Mismatch(Scalar.of(9)))));
  }

  @Test
  void theTrueKWithNoMismatchImplicatesTheSealerAlone() {
    Attempt attempt = new Attempt(1);
    var _ = attempt.commit(ANSWERS);
    Scalar k = attempt.opened.session().takeForCommit().k();
    assertEquals(SEALER_ALONE, blamed(attempt.respond(new CommitReply.Mismatch(k))));
  }

  /** Unnoticed, such a mask would change her share and so her vote. */
  @Test
  void aWrongMaskIsCaughtThoughTheSealerCoversForIt() {
    Attempt attempt = new Attempt(1);
    MaskReply honest = attempt.mask(5);
    var _ = attempt.take(5, wrong(honest));
    byte[] request = attempt.commit(ANSWERS);
    // The sealer acts as if her residue were the true one.
    CommitRequest commit = CommitRequest.decode(STANDARD, attempt.decode(request).body());
    List<byte[]> residues = new ArrayList<>(commit.residues());
    Point g = MANIFEST.generators().g.getFirst().point();
    residues.set(4, Point.decode(residues.get(4)).add(g).encode());
    byte[] covered =
        new CommitRequest(
                commit.slots(), residues, commit.first(), commit.challengeHash(), List.of())
            .encode();
    CommitReply reply = attempt.sendCommit(attempt.withBody(request, covered)).value();
    StandbySealReply seal = attempt.sendResponse(attempt.respond(reply).value()).value();
    assertEquals(SEALER_ALONE, blamed(attempt.finish(seal)));
  }

  @Test
  void aBadlySignedOrGarbledMaskIsBlamedAndTheSessionGoesOn() {
    Attempt attempt = new Attempt(1);
    Map<Integer, byte[]> replies =
        Map.of(1, attempt.mask(3).encode(), 3, attempt.mask(3).encode(), 4, new byte[] {1});
    List<Blame> blame = attempt.step(attempt.voter::takeMasks, replies).value();
    assertEquals(List.of(1, 4), blame.stream().map(Blame::authority).sorted().toList());
    assertEquals(List.of(), attempt.standby(Set.of(1, 4)));
    assertArrayEquals(ANSWERS, ELECTION.read(attempt.ballot(ANSWERS)));
  }

  @Test
  void anyChangeToTheSealReplyIsBlamedOnTheSealer() {
    List<UnaryOperator<StandbySealReply>> lies = new ArrayList<>();
    lies.add(
        r -> new StandbySealReply(r.responses(), r.u().negate(), r.tau(), r.delta(), r.seal()));
    lies.add(
        r -> new StandbySealReply(r.responses(), r.u(), r.tau().negate(), r.delta(), r.seal()));
    lies.add(
        r -> new StandbySealReply(r.responses(), r.u(), r.tau(), r.delta().reversed(), r.seal()));
    lies.add(
        r ->
            new StandbySealReply(
                r.responses(), r.u(), r.tau(), r.delta(), Fixtures.flipped(r.seal(), 40)));
    lies.add(
        r -> {
          Responses f =
              new Responses(r.responses().f().reversed(), r.responses().z1(), r.responses().z2());
          return new StandbySealReply(f, r.u(), r.tau(), r.delta(), r.seal());
        });
    for (UnaryOperator<StandbySealReply> lie : lies) {
      Attempt attempt = new Attempt(1);
      StandbySealReply reply = attempt.sendResponse(attempt.response(ANSWERS)).value();
      assertEquals(SEALER_ALONE, blamed(attempt.finish(lie.apply(reply))));
    }
  }

  @Test
  void theSealReplyHasNoRoomForAConstantInDelta() {
    Attempt attempt = new Attempt(1);
    StandbySealReply r = attempt.sendResponse(attempt.response(ANSWERS)).value();
    assertEquals((4 - 1) * 2, r.delta().size());
    assertEquals(
        Collections.nCopies(2, Scalar.ZERO),
        MANIFEST
            .sharing()
            .combine(
                Challenge.of(MANIFEST, anyBallot()).weights(),
                MANIFEST.sharing().shareZero(r.delta())));
    List<Scalar> withConstants = new ArrayList<>(List.of(Scalar.ONE, Scalar.ZERO));
    withConstants.addAll(r.delta());
    StandbySealReply longer =
        new StandbySealReply(r.responses(), r.u(), r.tau(), withConstants, r.seal());
    assertEquals(SEALER_ALONE, blamed(attempt.finish(longer)));
  }

  @Test
  void anOpenReplyWithTheIdentityOrABadPointIsBlamedOnTheSealer() {
    OpenReply honest = new Attempt(1).opened.reply();
    List<byte[]> blinders = new ArrayList<>(honest.blinders());
    blinders.set(3, Fixtures.flipped(blinders.get(3), 0));
    StandbyVoter voter = new StandbyVoter(MANIFEST);
    for (OpenReply reply :
        List.of(
            new OpenReply(new byte[32], honest.blinders()),
            new OpenReply(honest.session(), blinders))) {
      VoterSession session = voter.begin(ELECTION.key(1), Attempt.SEALER);
      assertTrue(
          voter
              .open(List.of(new Voter.In<>(session, Unwrapped.open(1, Attempt.SEALER))))
              .getFirst()
              .ok());
      assertEquals(
          SEALER_ALONE,
          blamed(voter.takeOpen(List.of(new Voter.In<>(session, reply.encode()))).getFirst()));
    }
  }

  /** Two answers to one commit differ by her vote times the difference of the challenges. */
  @Test
  void sheAnswersOneChallengePerCommit() {
    Attempt attempt = new Attempt(1);
    StandbyCommitReply first =
        (StandbyCommitReply) attempt.sendCommit(attempt.commit(ANSWERS)).value();
    FirstMove move = first.first();
    CommitReply second =
        new StandbyCommitReply(new FirstMove(move.z(), move.x(), move.y(), move.t()), first.n());
    byte[] response = attempt.respond(first).value();
    assertEquals(List.of(), blamed(attempt.respond(second)));
    assertEquals(List.of(), blamed(attempt.step(attempt.voter::commit, ANSWERS)));
    assertTrue(attempt.finish(attempt.sendResponse(response).value()).ok());
  }

  @Test
  void noCastingMessageHoldsAMaskedShare() {
    Attempt attempt = new Attempt(1);
    var _ = attempt.standby(Set.of(1, 3, 4));
    byte[] commit = attempt.commit(ANSWERS);
    List<Scalar> shares =
        new ArrayList<>(attempt.session.peek(StandbyProver.Committed.class).shares());
    CommitReply accepted = attempt.sendCommit(commit).value();
    byte[] response = attempt.respond(accepted).value();
    StandbySealReply seal = attempt.sendResponse(response).value();
    shares.addAll(StandbyBallot.decode(STANDARD, attempt.finish(seal).value()).shares());

    ByteWriter all =
        new ByteWriter().raw(attempt.openRequest).raw(attempt.maskRequests).raw(commit);
    String sent =
        HexFormat.of()
            .formatHex(all.raw(accepted.encode()).raw(response).raw(seal.encode()).bytes());
    assertEquals(28, shares.size());
    shares.forEach(y -> assertFalse(sent.contains(HexFormat.of().formatHex(y.encode()))));
  }

  @Test
  void aWrongOrUndecodableTableEntryLeadsToAClearSlotThatCounts() {
    byte[] undecodable = new byte[32 * STANDARD.members()];
    Arrays.fill(undecodable, (byte) 0xff);
    Rehearsal election = ELECTION.withTable(1, undecodable).withTable(3, ELECTION.table(4));
    Attempt attempt = new Attempt(election, 1);
    assertEquals(List.of(1, 3), attempt.standby(Set.of(1, 3, 4)));
    List<byte[]> ballots = List.of(attempt.ballot(ANSWERS));
    StandbyPublicSums sums = TallyTest.sums(STANDARD, Fixtures.verified(election, ballots));
    assertEquals(
        Fixtures.count(List.of(ANSWERS)),
        TallyTest.tally(sums, TallyTest.openings(election, ballots)).yes());
  }

  /** A clear slot for an honest authority would give its share away. */
  @Test
  void aPathForAnotherMemberOrTableProvesNothing() {
    Attempt attempt = new Attempt(1);
    attempt.session.wantStandby(Set.of(3));
    StandbyProofs anothers = ELECTION.standbyProofs(2, List.of(3));
    StandbyProofs.Item otherTable = ELECTION.standbyProofs(1, List.of(4)).items().getFirst();
    StandbyProofs.Item own = ELECTION.standbyProofs(1, List.of(3)).items().getFirst();
    for (StandbyProofs proofs :
        List.of(
            anothers,
            new StandbyProofs(1, anothers.items()),
            new StandbyProofs(1, List.of(otherTable)),
            new StandbyProofs(
                1, List.of(new StandbyProofs.Item(3, otherTable.entry(), otherTable.path()))),
            new StandbyProofs(1, List.of(new StandbyProofs.Item(3, new byte[32], own.path()))))) {
      assertEquals(
          List.of("REPLICA 0"), blamed(attempt.step(attempt.voter::takeStandby, proofs.encode())));
      assertEquals(7, attempt.session.missing().size());
    }
    assertEquals(List.of(), attempt.standby(Set.of(3)));
  }

  @Test
  void aReplicaCannotPutMoreAuthoritiesOnStandbyThanSheNamed() {
    Attempt attempt = new Attempt(1);
    attempt.session.wantStandby(Set.of(3));
    byte[] generous = ELECTION.standbyProofs(1, List.of(1, 3, 5)).encode();
    assertTrue(attempt.step(attempt.voter::takeStandby, generous).ok());
    assertEquals(List.of(1, 2, 4, 5, 6, 7), attempt.session.missing());
  }

  @Test
  void sheDoesNotCommitWithFourSlotsOnStandby() {
    Attempt attempt = new Attempt(1);
    assertThrows(IllegalArgumentException.class, () -> attempt.standby(Set.of(1, 3, 4, 5)));
    var _ = attempt.standby(Set.of(1, 3, 4));
    var _ = attempt.standby(Set.of(5));
    assertThrows(IllegalArgumentException.class, () -> attempt.commit(ANSWERS));
  }

  private static StandbyBallot anyBallot() {
    return StandbyBallot.decode(STANDARD, ELECTION.ballot(0, ANSWERS));
  }

  private static MaskReply wrong(MaskReply r) {
    return new MaskReply(
        r.serial(), shifted(r.mask(), 0, Scalar.ONE), r.rho(), r.commitment(), r.signature());
  }

  private static List<String> blamed(Step<?> step) {
    assertFalse(step.ok());
    return step.blame().stream().map(b -> b.role() + " " + b.authority()).toList();
  }
}
