package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.client.member.Observer;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.roll.StandbyProofs;

/** The same in an election of version 2, and what only its tables can cause. */
class StandbyBoothTest extends BoothTest {
  @Override
  int version() {
    return 2;
  }

  @ParameterizedTest
  @ValueSource(ints = {Parties.WRONG_ENTRY, Parties.UNDECODABLE_ENTRY})
  void aWrongTableEntryLeadsToAClearSlot(int member) {
    cluster.conduct = Cluster.without(Set.of(2, 3));
    byte[] ballot = cast(member).ballot();
    assertEquals(Set.of(2), slots(ballot, Slot.Kind.CLEAR));
    assertEquals(Set.of(3), slots(ballot, Slot.Kind.STANDBY));
  }

  @Test
  void anotherMembersTableEntryMakesNoSlotClear() {
    byte[] others =
        new StandbyProofs(0, parties.folder.standbyProofs(1, Set.of(3)).items()).encode();
    cluster.conduct =
        (call, honest) ->
            call.is("/open") && call.node() == 1
                ? meddle(honest, real -> new Delivery(real.openReply(), real.notes(), others))
                : Cluster.without(Set.of(3)).answer(call, honest);
    cluster.awaitSilent(Set.of(3));
    byte[] ballot = receipt(arriveAt(1, 0, Duration.ofMillis(250), Observer.NONE));
    assertEquals(Set.of(3), slots(ballot, Slot.Kind.STANDBY));
    assertEquals(1, count("lies_caught"));
  }
}
