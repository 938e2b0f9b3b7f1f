package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.escrow.Sitting.ANSWERS;
import static org.quorate.protocol.escrow.Sitting.ELECTION;
import static org.quorate.protocol.escrow.Sitting.MANIFEST;
import static org.quorate.protocol.escrow.Sitting.NONE;
import static org.quorate.protocol.escrow.Sitting.SHAPE;
import static org.quorate.protocol.escrow.Sitting.THREE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.group.Entropy;
import org.quorate.group.FixedBase;
import org.quorate.group.Half;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.CommitReply;

/** What a session's messages and the record keep from those who see them. */
class EscrowHidingTest {
  private static final int LANES = SHAPE.lanes();

  /** One u for two lanes would show the difference of their shares. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eachLaneHasItsOwnRandomnessFromHerAndFromTheSealer(int kits) {
    Set<Point> seen = new HashSet<>(Set.of(Point.IDENTITY));
    for (int session = 0; session < 2; session++) {
      Sitting sitting = new Sitting(THREE);
      sitting.sealer.prepareKits(kits);
      byte[] commit = sitting.commit();
      List<Point> hers =
          EscrowCommit.decode(SHAPE, Sitting.body(commit)).shares().ciphertexts().stream()
              .map(half -> Half.decode(half).twice())
              .toList();
      List<Point> both =
          Sitting.points(
              ((EscrowCommitReply) sitting.sendCommit(commit).value()).shares().ciphertexts());
      for (int lane = 0; lane < LANES; lane++) {
        assertTrue(seen.add(hers.get(lane)));
        assertTrue(seen.add(both.get(lane).subtract(hers.get(lane))));
      }
    }
  }

  @Test
  void sheLearnsNeitherAWholeMaskNorAShareOfHerBallot() {
    Sitting sitting = new Sitting(NONE);
    byte[] commit = sitting.commit();
    Shares hers = EscrowCommit.decode(SHAPE, Sitting.body(commit)).shares();
    Shares posted = ((EscrowCommitReply) sitting.sendCommit(commit).value()).shares();
    SlotRoles roles = new League(sitting).roles;
    for (int j : roles.fresh()) {
      List<Scalar> herShare = Sharing.minus(hers.masked(roles, j), sitting.mask(j).mask());
      List<Scalar> share = Sharing.minus(posted.masked(roles, j), sitting.wholeMask(j).values());
      assertTrue(Collections.disjoint(herShare, share));
      assertTrue(Collections.disjoint(sitting.mask(j).mask(), sitting.wholeMask(j).values()));
    }
  }

  @Test
  void allSevenAuthoritiesReadHerAnswersOnlyOnceSheShowsTheVeil() {
    Sitting sitting = new Sitting(NONE);
    byte[] commit = sitting.commit();
    CommitReply reply = sitting.sendCommit(commit).value();
    Shares shares = ((EscrowCommitReply) reply).shares();
    SlotRoles roles = new League(sitting).roles;
    Map<Integer, List<Scalar>> unmasked = new TreeMap<>();
    roles
        .fresh()
        .forEach(
            j ->
                unmasked.put(
                    j, Sharing.minus(shares.masked(roles, j), sitting.wholeMask(j).values())));
    List<Scalar> veiled = SHAPE.sharing().at(0, unmasked);
    assertTrue(veiled.stream().allMatch(lane -> lane.toBigInteger().bitLength() > 128));

    byte[] response = sitting.respond(reply).value();
    byte[] entry = sitting.finish(sitting.sendResponse(response).value()).value();
    Veil veil = EscrowBallot.decode(MANIFEST.parameters(), entry).veil();
    assertEquals(
        SHAPE.pack(Sharing.bits(ANSWERS)),
        Sharing.minus(veiled, veil.offset(MANIFEST, sitting.name).values()));
    assertFalse(holds(List.of(commit, response), veil.seed()));
  }

  /** Without tau, z2~ and their own rho_j would let them test each guess against Z~. */
  @Test
  void norCanTheyTestAGuessAgainstHerProof() {
    Sitting sitting = new Sitting(NONE);
    byte[] request = sitting.commit();
    EscrowCommit commit = EscrowCommit.decode(SHAPE, Sitting.body(request));
    EscrowCommitReply reply = (EscrowCommitReply) sitting.sendCommit(request).value();
    Responses hers =
        EscrowResponse.decode(SHAPE, false, Sitting.body(sitting.respond(reply).value()))
            .proof()
            .responses();
    Weights weights =
        Weights.of(
            MANIFEST,
            sitting.name,
            commit.slots(),
            commit.veilHash(),
            reply.shares(),
            reply.first());
    Scalar e = EscrowProof.e(weights.digest(), List.of());
    Scalar zeta = hers.z2();
    for (int j : sitting.masks.keySet()) {
      zeta = e.multiply(weights.w(j)).multiplyAdd(sitting.mask(j).rho(), zeta);
    }
    Sums sums = new Sums();
    SHAPE
        .generators()
        .com(
            sums.next(),
            SHAPE.pack(Lanes.multiplyAdd(e.negate(), Sharing.bits(ANSWERS), hers.f())),
            zeta);
    assertNotEquals(Point.decode(commit.first().getLast()), sums.evaluate()[0]);
  }

  /**
   * B99. Authority 4 gave one fresh mask, and was absent for the only other ballot. Its opening
   * gives M B + ex Eph. Either term alone would give its share of the first ballot.
   */
  @Test
  void anAuthorityThatGaveOneFreshMaskDoesNotGiveItAway() {
    Sitting served = new Sitting(0, NONE, Entropy.secure());
    Sitting missed = new Sitting(1, Set.of(4), new Random(3));
    List<byte[]> ballots = List.of(served.ballot(), missed.ballot());
    List<byte[]> record = new ArrayList<>(ballots);
    record.addAll(ELECTION.openings(ballots, 4, new byte[Sizes.HASH]));
    VerifiedEscrowBallot escrowed = (VerifiedEscrowBallot) ELECTION.verified(ballots.get(1));
    Scalar key = ELECTION.secrets(4).escrow(MANIFEST.definitionHash(), 4);
    EscrowChoices hers = EscrowChoices.draw(SHAPE, true, new Random(3));
    Scalar code = ELECTION.key(1).signing().scalar();
    for (int lane = 0; lane < LANES; lane++) {
      Scalar mask = served.wholeMask(4).values().get(lane);
      Point pad = escrowed.eph().get(lane).multiply(key);
      assertFalse(holds(record, mask.encode()));
      assertFalse(holds(record, FixedBase.BASE.multiply(mask).encode()));
      assertFalse(holds(record, pad.encode()));
      assertNotEquals(pad, MANIFEST.escrowKey(4).multiply(code));
      // Nor does the other member know it, since the sealer added to her u.
      assertNotEquals(pad, MANIFEST.escrowKey(4).multiply(hers.ephemeral().get(lane)));
    }
  }

  private static boolean holds(List<byte[]> messages, byte[] value) {
    HexFormat hex = HexFormat.of();
    return messages.stream()
        .anyMatch(message -> hex.formatHex(message).contains(hex.formatHex(value)));
  }
}
