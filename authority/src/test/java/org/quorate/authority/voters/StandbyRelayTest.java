package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.authority.Attempt;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.roll.StandbyProofs;

/** The same in an election of version 2, and its witnesses and helpers. */
class StandbyRelayTest extends RelayTest {
  @Override
  int version() {
    return 2;
  }

  @Test
  void aStalledAuthorityHoldsUpVotersOnlyUntilTheirNotesNameIt() {
    cluster.conduct = (call, honest) -> call.isTo(Set.of(4)) ? Cluster.silent() : honest.get();
    Attempt voter = attempt(4);
    byte[] reply = open(voter);
    Map<Integer, MaskNote> notes = voter.takeOpen(reply);

    assertEquals(Set.of(1, 2, 3, 5, 6, 7), notes.keySet());
    assertTrue(notes.values().stream().filter(note -> note.silent().contains(4)).count() >= 4);
    voter.goWithout(StandbyProofs.decode(delivery(reply).standby()));
    assertEquals(Set.of(4), slots(voter.finishWith(notes), Slot.Kind.STANDBY));
  }

  @Test
  void anAuthorityThatOnlyThisSealerCannotReachIsFetchedByAHelperForTheSameSession() {
    cluster.conduct =
        (call, honest) -> call.from() == 1 && call.isTo(Set.of(6)) ? Cluster.dead() : honest.get();
    Attempt voter = attempt(3);
    byte[] reply = open(voter);
    Map<Integer, MaskNote> notes = voter.takeOpen(reply);
    assertFalse(notes.containsKey(6));
    assertEquals(0, delivery(reply).standby().length);

    notes.putAll(voter.takeFetched(post(2, "/mask", voter.fetchRequest(2, List.of(6))).body()));
    assertAllFresh(voter.finishWith(notes));
  }

  @ParameterizedTest
  @EnumSource
  void theTrialOrderFindsACrudeLiarBeforeAnyMemberDoes(BadNote bad) {
    cluster.conduct = bad.from(5, cluster);
    cluster.doChores();
    cluster.awaitSilent(Set.of(5));

    Attempt voter = attempt(3);
    byte[] reply = open(voter);
    Map<Integer, MaskNote> notes = voter.takeOpen(reply);
    voter.goWithout(StandbyProofs.decode(delivery(reply).standby()));
    assertEquals(Set.of(5), slots(voter.finishWith(notes), Slot.Kind.STANDBY));
  }
}
