package org.quorate.authority.counting;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.lab.fixture.memory.Federation;

class WithdrawalsTest {
  private static Optional<String> after(int... revoked) {
    BitSet set = new BitSet();
    IntStream.of(revoked).forEach(set::set);
    return Withdrawals.ofMost(Federation.REGIONS, set);
  }

  @Test
  void mostOfASectionOrOfAWeightNeedTheOperatorsWord() {
    assertEquals(Optional.empty(), after(0, 1, 4, 7, 10, 12));
    assertEquals(Optional.of("2 of 3 members in the section South"), after(7, 9));
    assertEquals(Optional.of("2 of 3 members of weight 5"), after(4, 6));
    assertEquals(Optional.of("8 of 14 members"), after(0, 1, 2, 3, 4, 5, 6, 7));
  }
}
