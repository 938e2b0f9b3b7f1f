package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.escrow.Sitting.ANSWERS;
import static org.quorate.protocol.escrow.Sitting.ELECTION;
import static org.quorate.protocol.escrow.Sitting.MANIFEST;
import static org.quorate.protocol.escrow.Sitting.NONE;
import static org.quorate.protocol.escrow.Sitting.ONE;
import static org.quorate.protocol.escrow.Sitting.SEALER;
import static org.quorate.protocol.escrow.Sitting.SHAPE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.group.Entropy;
import org.quorate.group.Half;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.lab.fixture.memory.Answers;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.Blame;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.OpenReply;
import org.quorate.protocol.masking.SealReply;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.VoterSession;

/** The voter's checks, and whom she blames. */
class EscrowVoterTest {
  private static final boolean[] OTHER = Answers.parse("111100", 6);

  @ParameterizedTest
  @MethodSource("org.quorate.protocol.escrow.Sitting#outages")
  void sheEscrowsEachSlotWhoseMaskSheLacks(Set<Integer> absent) {
    byte[] ballot = new Sitting(absent).ballot();
    assertEquals(
        absent,
        Set.copyOf(Slot.authorities(ELECTION.verified(ballot).ballot().slots(), Slot.Kind.ESCROW)));
    assertArrayEquals(ANSWERS, ELECTION.read(ballot));
  }

  @Test
  void aBadlySignedSlotIsBlamedAndGoesIntoEscrow() {
    Sitting sitting = new Sitting(ONE);
    sitting.masks.put(3, sitting.mask(4));
    assertEquals(List.of("MASK 3"), blamed(sitting.takeMasks()));
    Ballot ballot = ELECTION.verified(sitting.ballot()).ballot();
    assertEquals(List.of(3, 5), Slot.authorities(ballot.slots(), Slot.Kind.ESCROW));
  }

  @Test
  void withTooFewMasksSheDoesNotCommitAndBlamesNobody() {
    Sitting sitting = new Sitting(Set.of(1, 3, 4, 7));
    var _ = sitting.takeMasks();
    Step<byte[]> commit = sitting.step(sitting.voter::commit, ANSWERS);
    assertFalse(commit.ok());
    assertEquals(List.of(), commit.blame());
  }

  @ParameterizedTest
  @MethodSource("org.quorate.protocol.escrow.Sitting#outages")
  void twoLiarsWhoseMaskErrorsCancelAreBothNamed(Set<Integer> absent) {
    // They cancel in a plain sum, and under the kappa of a challenge that is not hers.
    for (boolean guess : List.of(false, true)) {
      Sitting sitting = new Sitting(absent);
      List<Scalar> kappa = HiddenMasks.kappa(MANIFEST, sitting.name, new byte[Sizes.HASH]);
      sitting.masks.put(3, Sitting.shifted(sitting.mask(3), 1, guess ? kappa.get(5) : Scalar.ONE));
      sitting.masks.put(
          6, Sitting.shifted(sitting.mask(6), 1, (guess ? kappa.get(2) : Scalar.ONE).negate()));
      Step<byte[]> step = sitting.respond(sitting.sendCommit(sitting.commit()).value());
      assertEquals(List.of("MASK 3", "MASK 6"), blamed(step.blame()));
      assertTrue(sitting.opened.session().ended());
    }
  }

  @Test
  void aSealerThatCriesMismatchIsBlamedAlone() {
    for (boolean trueKey : List.of(false, true)) {
      Sitting sitting = new Sitting(ONE);
      var _ = sitting.commit();
      Scalar k = trueKey ? sitting.opened.session().takeForCommit().k() : Scalar.random();
      assertEquals(
          List.of("SEALER 2"), blamed(sitting.respond(new CommitReply.Mismatch(k)).blame()));
    }
  }

  /**
   * The sealer knows all her secrets, and seals a valid ballot of other answers. So only her own
   * checks can refuse it. With escrow it can pass either of them, and never both.
   */
  @ParameterizedTest
  @MethodSource("org.quorate.protocol.escrow.Sitting#outages")
  void aConstantInTheSealersSharingFailsHerCheck(Set<Integer> absent) {
    assertArrayEquals(ANSWERS, ELECTION.read(substitute(absent, ANSWERS, false).value()));
    assertEquals(List.of("SEALER 2"), blamed(substitute(absent, OTHER, false).blame()));
    // With no escrow slot, this is a zc4 that the reply has no room for.
    assertEquals(List.of("SEALER 2"), blamed(substitute(absent, OTHER, true).blame()));
  }

  @Test
  void aReplacedCiphertextFailsHerCheck() {
    for (int i = 0; i < 2 * SHAPE.lanes(); i++) {
      Sitting sitting = new Sitting(ONE);
      EscrowCommit c = EscrowCommit.decode(SHAPE, Sitting.body(sitting.commit()));
      List<byte[]> ciphertexts = new ArrayList<>(c.shares().ciphertexts());
      ciphertexts.set(i, Half.encodeAll(List.of(Point.BASE)).getFirst());
      Shares shares = new Shares(c.shares().written(), ciphertexts);
      EscrowCommit other =
          new EscrowCommit(
              c.slots(), c.veilHash(), shares, c.residue(), c.first(), c.challengeHash());
      CommitReply reply =
          sitting.sendCommit(sitting.request(CastingRequest.Step.COMMIT, other.encode())).value();
      SealReply seal = sitting.sendResponse(sitting.respond(reply).value()).value();
      assertEquals(List.of("SEALER 2"), blamed(sitting.finish(seal).blame()));
    }
  }

  @Test
  void aChangeToAnyFieldOfASealReplyBlamesTheSealer() {
    int fields = SHAPE.layout().sent() + 3 + 2 * (1 + SHAPE.lanes()) + 2;
    for (int field = 0; field < fields; field++) {
      Sitting sitting = new Sitting(ONE);
      byte[] reply = sitting.sendResponse(sitting.response()).value().encode();
      assertEquals(Sizes.HEADER + fields * Sizes.SCALAR, reply.length);
      reply[Sizes.HEADER + field * Sizes.SCALAR] ^= 2;
      assertEquals(List.of("SEALER 2"), blamed(sitting.step(sitting.voter::finish, reply).blame()));
    }
  }

  @Test
  void herMasksServeOneCommitAndHerCommitOneChallenge() {
    Sitting sitting = new Sitting(ONE);
    CommitReply reply = sitting.sendCommit(sitting.commit()).value();
    assertFalse(sitting.step(sitting.voter::commit, OTHER).ok());
    byte[] response = sitting.respond(reply).value();
    assertFalse(sitting.respond(reply).ok());
    assertFalse(sitting.step(sitting.voter::commit, OTHER).ok());
    assertTrue(sitting.finish(sitting.sendResponse(response).value()).ok());
    assertFalse(sitting.step(sitting.voter::commit, OTHER).ok());
  }

  /** A sealer may repeat E, so only her new key stands between her and the old masks. */
  @Test
  void aReplayedDeliveryDoesNotOpenUnderHerNextKey() {
    Sitting sitting = new Sitting(NONE);
    List<UnwrapKey> keys = UnwrapKey.draw(2, Entropy.secure());
    MaskJob job = new MaskJob(1, SEALER, sitting.name.id(), keys.getFirst().wrapKey());
    Map<Integer, byte[]> notes = Map.of(3, Sitting.note(3, job, mask -> mask));
    assertEquals(
        Set.of(3),
        sitting
            .step(sitting.voter::unwrap, new Voter.Wrapped(keys.get(0), notes))
            .value()
            .keySet());
    assertEquals(
        Map.of(),
        sitting.step(sitting.voter::unwrap, new Voter.Wrapped(keys.get(1), notes)).value());
  }

  @Test
  void anotherSessionsMasksFillNoSlot() {
    Sitting sitting = new Sitting(NONE);
    sitting.masks.putAll(new Sitting(NONE).masks);
    assertEquals(7, sitting.takeMasks().size());
    assertEquals(7, sitting.session.missing().size());
  }

  /**
   * Plays a sealer that answers her commit with a ballot of its own, on her slots and veil.
   *
   * @param fitCom whether zc4 is for her first check, and not for her second
   */
  private static Step<byte[]> substitute(Set<Integer> absent, boolean[] answers, boolean fitCom) {
    Sitting sitting = new Sitting(1, absent, new Random(5));
    var _ = sitting.commit();
    Commitment hers = sitting.session.peek(Commitment.class);
    Random again = new Random(5);
    EscrowChoices choices = EscrowChoices.draw(SHAPE, !absent.isEmpty(), again);
    League league = new League(sitting);
    league.proven = Sharing.bits(answers);
    league.shared = league.proven;
    league.veil = choices.veil();
    League.Draft draft = league.draft();
    assertArrayEquals(answers, ELECTION.read(draft.entry()));
    EscrowBallot ballot = draft.ballot();
    Weights weights = draft.weights();
    SlotRoles roles = league.roles;

    // Its nonces for her checks are zero, and O' leads her to its O.
    Sums o = new Sums();
    Iterator<Point> its = Sitting.points(ballot.proof().o()).iterator();
    LinkScalars minusHers =
        new LinkScalars(
            Lanes.times(Scalar.ONE.negate(), choices.o()), Scalar.random(again).negate());
    weights.link(MANIFEST, roles, minusHers, () -> o.next().add(its.next()));
    byte[] zero = Point.IDENTITY.encode();
    List<byte[]> pair = List.of(Point.encodeAll(o.evaluate()));
    var _ =
        sitting
            .respond(
                new EscrowCommitReply(
                    ballot.shares(),
                    ballot.first(),
                    zero,
                    pair,
                    Collections.nCopies(pair.size(), zero)))
            .value();

    Shares added =
        new Shares(
            Sharing.minus(ballot.shares().written(), hers.contribution().written()), List.of());
    Mask hidden =
        Lanes.fold(
            roles.fresh(),
            weights.w(),
            j ->
                sitting
                    .wholeMask(j)
                    .minus(hers.mask(j))
                    .minus(new Mask(added.masked(roles, j), Scalar.ZERO)));
    LinkScalars witness =
        draft
            .shares()
            .witness(weights)
            .plus(Scalar.ONE.negate(), hers.contribution().witness(weights));
    Scalar c = choices.c();
    LinkScalars check =
        new LinkScalars(
            Lanes.times(c, fitCom ? hidden.values() : witness.list()),
            c.multiply(witness.single()));
    EscrowProof proof = ballot.proof();
    return sitting.finish(
        new EscrowSealReply(
            proof.responses(), c.multiply(hidden.blinding()), proof.link(), check, ballot.seal()));
  }

  private static List<String> blamed(List<Blame> blame) {
    return blame.stream().map(each -> each.role() + " " + each.authority()).toList();
  }

  @Test
  void anOpenReplyWithTheIdentityOrABadPointIsBlamedOnTheSealer() {
    Sitting sitting = new Sitting(NONE);
    OpenReply honest = sitting.opened.reply();
    List<byte[]> blinders = new ArrayList<>(honest.blinders());
    blinders.set(3, Scalar.ONE.encode()); // No point's encoding is odd.
    for (OpenReply reply :
        List.of(
            new OpenReply(Point.IDENTITY.encode(), honest.blinders(), honest.seedHashes()),
            new OpenReply(honest.session(), blinders, honest.seedHashes()))) {
      VoterSession session = sitting.voter.begin(ELECTION.key(1), SEALER);
      assertTrue(
          sitting
              .voter
              .open(List.of(new Voter.In<>(session, Unwrapped.open(1, SEALER))))
              .getFirst()
              .ok());
      Step<byte[]> step =
          sitting.voter.takeOpen(List.of(new Voter.In<>(session, reply.encode()))).getFirst();
      assertEquals(List.of("SEALER 2"), blamed(step.blame()));
    }
  }

  @ParameterizedTest
  @MethodSource("org.quorate.protocol.escrow.Sitting#outages")
  void aWrongMaskIsCaughtThoughTheSealerCoversForIt(Set<Integer> absent) {
    Sitting sitting = new Sitting(absent);
    sitting.masks.put(3, Sitting.shifted(sitting.mask(3), 0, Scalar.ONE));
    EscrowCommit c = EscrowCommit.decode(SHAPE, Sitting.body(sitting.commit()));
    // The sealer acts as if her residue were the true one.
    Sums residue = new Sums();
    Scalar kappa = HiddenMasks.kappa(MANIFEST, sitting.name, c.challengeHash()).get(2);
    residue.next().add(Point.decode(c.residue())).add(kappa, SHAPE.generators().g.getFirst());
    EscrowCommit covered =
        new EscrowCommit(
            c.slots(),
            c.veilHash(),
            c.shares(),
            residue.evaluate()[0].encode(),
            c.first(),
            c.challengeHash());
    CommitReply reply =
        sitting.sendCommit(sitting.request(CastingRequest.Step.COMMIT, covered.encode())).value();
    assertInstanceOf(EscrowCommitReply.class, reply);
    SealReply seal = sitting.sendResponse(sitting.respond(reply).value()).value();
    assertEquals(List.of("SEALER 2"), blamed(sitting.finish(seal).blame()));
  }
}
