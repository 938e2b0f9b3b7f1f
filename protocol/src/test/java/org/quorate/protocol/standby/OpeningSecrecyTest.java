package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.standby.sums.StandbyOpening;

/** What the tally shows to somebody who has the members' codes, and no authority's key. */
class OpeningSecrecyTest {
  private static final int AWAY = 4;

  @Test
  @KnownBug(id = "B99", failsWith = "another member's code gives her fresh mask")
  void anAuthorityThatGaveOneFreshMaskDoesNotGiveItAway() {
    Rehearsal election = Fixtures.ELECTION;
    Manifest manifest = election.manifest();
    boolean[] answers = manifest.parameters().layout().unmarked();
    List<byte[]> ballots = new ArrayList<>(List.of(election.ballot(0, answers)));
    ballots.addAll(election.ballots(1, List.of(answers), Set.of(AWAY)));
    StandbyOpening opening =
        StandbyOpening.decode(manifest, election.openings(ballots, 4, new byte[32]).get(AWAY - 1));

    Mask standby = standbyMask(election, 1, ballots.get(1));
    Mask rest =
        new Mask(opening.masks(), opening.blinding()).plus(standby.times(Scalar.ONE.negate()));

    StandbyBallot hers = StandbyBallot.decode(manifest.parameters(), ballots.get(0));
    byte[] serial = FreshSlot.of(hers.slots(), AWAY).serial();
    assertNotEquals(
        Mask.fresh(manifest, election.secrets(AWAY), hers.name(), serial).values(),
        rest.values(),
        "another member's code gives her fresh mask");
  }

  @Test
  @KnownBug(id = "B133", failsWith = "her code gives the mask of her standby share")
  void herCodeDoesNotGiveHerStandbyShare() {
    Rehearsal election = Fixtures.ELECTION;
    Manifest manifest = election.manifest();
    boolean[] answers = manifest.parameters().layout().unmarked();
    List<byte[]> ballots = election.ballots(0, List.of(answers), Set.of(AWAY));
    // The opening of one ballot is that ballot's mask.
    StandbyOpening real =
        StandbyOpening.decode(manifest, election.openings(ballots, 3, new byte[32]).get(AWAY - 1));
    assertNotEquals(
        real.masks(),
        standbyMask(election, 0, ballots.getFirst()).values(),
        "her code gives the mask of her standby share");
  }

  /** From her code and the record alone. */
  private static Mask standbyMask(Rehearsal election, int member, byte[] entry) {
    Manifest manifest = election.manifest();
    StandbyBallot ballot = StandbyBallot.decode(manifest.parameters(), entry);
    Point shared = manifest.standbyKey(AWAY).multiply(election.key(member).signing().scalar());
    return StandbyMasks.at(
        StandbyMasks.pads(manifest.definitionHash(), manifest.parameters(), member, AWAY, shared),
        Pads.x(manifest, ballot.name(), ballot.slots()));
  }
}
