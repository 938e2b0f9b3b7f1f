package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.authority.Attempt;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.roll.StandbyProofs;
import org.quorate.protocol.standby.FirstMove;
import org.quorate.protocol.standby.StandbyCommitReply;

/** The same in an election of version 2, and its rules for standby slots and fetches. */
class StandbySessionTest extends SessionTest {
  @Override
  int version() {
    return 2;
  }

  @Test
  void sheCannotPutASlotOnStandbyOnceSheHasReadHerMasks() {
    Attempt voter = attempt(3);
    Map<Integer, MaskNote> notes = voter.takeOpen(open(voter));
    notes.remove(5);
    voter.goWithout(parties.folder.standbyProofs(3, List.of(5)));
    assertEquals(422, status("/commit", voter.commitRequest(notes)));
  }

  @Test
  void theSlotsThatHerOpenDidNotWantAreOnStandbyWhateverSheFetches() {
    List<Integer> wanted = List.of(1, 2, 3, 4, 6, 7);
    Attempt fickle = attempt(3);
    var notes =
        fickle.takeOpen(fickle.ask("/open", fickle.openRequest(fickle.order(wanted), null)));
    notes.putAll(fickle.takeFetched(post(5, "/mask", fickle.fetchRequest(5, List.of(5))).body()));
    assertEquals(422, status("/commit", fickle.commitRequest(notes)));

    Attempt voter = attempt(3);
    byte[] opened = voter.ask("/open", voter.openRequest(voter.order(wanted), null));
    Map<Integer, MaskNote> six = voter.takeOpen(opened);
    voter.goWithout(StandbyProofs.decode(delivery(opened).standby()));
    assertEquals(Set.of(5), slots(voter.finishWith(six), Slot.Kind.STANDBY));
  }

  @Test
  void noMaskIsHandedOutTwice() {
    Attempt voter = attempt(3);
    voter.takeOpen(open(voter));
    byte[] request = voter.fetchRequest(1, List.of(2));
    MaskReply first = mask(voter.takeFetched(voter.ask("/mask", request)), 2);
    MaskReply second = mask(voter.takeFetched(voter.ask("/mask", request)), 2);
    assertFalse(Arrays.equals(first.serial(), second.serial()));
    assertTrue(Collections.disjoint(first.mask(), second.mask()));
  }

  @Test
  void aHotCredentialIsHeldToItsRateWhileOthersVote() {
    Attempt hot = attempt(9);
    hot.takeOpen(open(hot));
    byte[] request = hot.fetchRequest(2, List.of(2));
    var flood = IntStream.range(0, 1000).mapToObj(_ -> send(2, "/mask", request)).toList();
    Attempt honest = attempt(3);
    honest.finishFrom(open(honest));

    Map<Integer, Long> statuses = statuses(flood);
    assertEquals(Set.of(200, 429), statuses.keySet());
    assertEquals(REQUEST_BURST, statuses.get(200));
    cluster.pass(Duration.ofSeconds(1));
    assertEquals(200, post(2, "/mask", request).status());
  }

  @Override
  CommitReply commitReply(byte[] bytes) {
    return StandbyCommitReply.decode(bytes);
  }

  @Override
  CommitReply withOtherChallenge(CommitReply reply) {
    StandbyCommitReply real = (StandbyCommitReply) reply;
    FirstMove other =
        new FirstMove(Point.BASE.encode(), real.first().x(), real.first().y(), real.first().z());
    return new StandbyCommitReply(other, real.n());
  }
}
