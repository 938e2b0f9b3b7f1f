package org.quorate.protocol.standby;

import static org.quorate.protocol.standby.Fixtures.ELECTION;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.Mask;

/**
 * A voter and a sealer in league, who prove whatever they like. Every signature on their ballots is
 * valid, so only the three equations stand in their way.
 */
final class Cheat {

  private Cheat() {}

  /**
   * Follows the honest prover's formulas.
   *
   * @param proven the digits in the bit proof
   * @param shared the digits that are shared
   * @param bend changes the shares before they are fixed
   */
  static StandbyBallot prove(
      int member, List<Scalar> proven, List<Scalar> shared, UnaryOperator<List<Scalar>> bend) {
    return prove(ELECTION, member, proven, shared, bend);
  }

  static StandbyBallot prove(
      Rehearsal election,
      int member,
      List<Scalar> proven,
      List<Scalar> shared,
      UnaryOperator<List<Scalar>> bend) {
    Manifest manifest = election.manifest();
    Attempt attempt = new Attempt(election, member);
    SessionName name = attempt.opened.session().name();
    List<Slot> slots = new ArrayList<>();
    List<Scalar> masks = new ArrayList<>();
    List<Scalar> blindings = new ArrayList<>();
    for (int j = 1; j <= manifest.parameters().authorities(); j++) {
      FreshSlot slot = attempt.mask(j).slot();
      Mask mask = Mask.fresh(manifest, election.secrets(j), name, slot.serial());
      slots.add(slot);
      masks.addAll(mask.values());
      blindings.add(mask.blinding());
    }
    Choices choices = Choices.draw(manifest.parameters(), new Random(member));
    List<Scalar> a = choices.a();
    List<Scalar> y =
        Sharing.plus(
            bend.apply(
                manifest.sharing().share(manifest.sharing().pack(shared), choices.coefficients())),
            masks);
    List<Scalar> cross = new ArrayList<>();
    for (int q = 0; q < a.size(); q++) {
      cross.add(a.get(q).multiply(Scalar.ONE.subtract(proven.get(q).add(proven.get(q)))));
    }
    Generators bases = manifest.generators();
    Sums sums = new Sums();
    bases.bind(sums.next(), y, choices.tau());
    bases.blind(bases.digits(sums.next(), proven, cross), choices.xi());
    List<Scalar> minusSquares = a.stream().map(x -> x.square().negate()).toList();
    bases.blind(bases.digits(sums.next(), a, minusSquares), choices.eta());
    bases.com(sums.next(), manifest.sharing().pack(a), choices.zeta());
    FirstMove first = FirstMove.of(List.of(sums.evaluate()));
    Challenge challenge = Challenge.of(manifest, name, slots, first);
    Scalar e = challenge.e();
    Responses responses =
        new Responses(
            Sharing.plus(
                proven.stream()
                    .limit(manifest.parameters().layout().sent())
                    .map(e::multiply)
                    .toList(),
                a),
            choices.xi().multiplyAdd(e, choices.eta()),
            choices.zeta().subtract(e.multiply(challenge.weigh(blindings))));
    return new StandbyBallot(
        member, name.sealer(), name.id(), slots, first, y, choices.tau(), responses, new byte[0]);
  }

  /** Seals and signs any ballot. */
  static byte[] entry(StandbyBallot b) {
    return entry(ELECTION, b);
  }

  static byte[] entry(Rehearsal election, StandbyBallot b) {
    Manifest manifest = election.manifest();
    byte[] seal =
        election
            .secrets(b.sealer())
            .sign(Label.SEAL, Challenge.of(manifest, b).sealStatement(manifest, b.responses()));
    return new StandbyBallot(
            b.member(),
            b.sealer(),
            b.session(),
            b.slots(),
            b.first(),
            b.shares(),
            b.tau(),
            b.responses(),
            seal)
        .sign(manifest, election.key(b.member()));
  }
}
