package org.quorate.authority.closing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.protocol.definition.Sections;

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

  /** B1040. Only the South's ten heavy members hide each other on its own question. */
  @Test
  void soDoMostOfOneWeightOnOneQuestion() {
    Sections sections =
        new Sections(
            10,
            List.of(2, 1),
            List.of(
                new Sections.Section("North", List.of(0)),
                new Sections.Section("South", List.of(0, 1))),
            List.of(
                new Sections.Band(0, 100, 10, 0, false),
                new Sections.Band(1, 1, 40, 0, false),
                new Sections.Band(1, 100, 10, 0, false)),
            0);
    BitSet revoked = new BitSet();
    revoked.set(50, 55);
    assertEquals(Optional.empty(), Withdrawals.ofMost(sections, revoked));
    revoked.set(55);
    assertEquals(
        Optional.of("6 of 10 members of weight 100 who have question 3"),
        Withdrawals.ofMost(sections, revoked));
  }
}
