package org.quorate.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Quorum arithmetic. The protocol itself is tested by the sequencer module's simulator. */
class MembershipTest {
  @Test
  void anyTwoQuorumsShareAnHonestReplicaAndTheHonestMakeOne() {
    for (int size = 1; size <= 10; size++) {
      Membership members = new Membership(size);
      int[] quorums =
          IntStream.range(0, 1 << size).filter(set -> members.isQuorum(replicas(set))).toArray();
      for (int one : quorums) {
        assertTrue(
            IntStream.of(quorums).allMatch(two -> Integer.bitCount(one & two) > members.faults()));
      }
      assertTrue(members.isQuorum(replicas((1 << (size - members.faults())) - 1)));
    }
  }

  @Test
  void repeatsAndStrangersSpoilAQuorum() {
    Membership members = new Membership(4);
    assertFalse(members.isQuorum(List.of(1, 2, 2)));
    assertFalse(members.isQuorum(List.of(1, 2, 0)));
    assertFalse(members.isQuorum(List.of(1, 2, 67)));
  }

  @Test
  void leadersRotateFromReplicaOne() {
    assertEquals(
        List.of(1, 2, 3, 4, 1),
        LongStream.rangeClosed(1, 5).mapToObj(new Membership(4)::leader).toList());
  }

  private static List<Integer> replicas(int set) {
    return IntStream.rangeClosed(1, 10).filter(r -> (set >> (r - 1) & 1) == 1).boxed().toList();
  }
}
