package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Waiting.Kind;

final class LineProofTest {
  private int signed;
  private final LineProof<Integer> proof = new LineProof<>(4, _ -> ++signed);
  private final List<List<Integer>> shown = new ArrayList<>();

  private record Member(boolean isOver, List<List<Integer>> shown)
      implements LineProof.Doubter<Integer> {
    @Override
    public void show(List<Integer> statements) {
      shown.add(statements);
    }
  }

  @Test
  void itSignsAtOnceThenEachSecondAndOnlyWhileMembersWait() {
    proof.tick(_ -> false, 0);
    assertEquals(Map.of(), proof.own());
    proof.tick(Kind.POSTS::equals, 50);
    proof.tick(Kind.POSTS::equals, 1_000);
    assertEquals(Map.of(Kind.POSTS, 1), proof.own());
    proof.tick(Kind.POSTS::equals, 1_050);
    assertEquals(Map.of(Kind.POSTS, 2), proof.own());
    proof.tick(_ -> false, 2_050);
    assertEquals(Map.of(), proof.own());
  }

  @Test
  void aLongHeldRequestIsShownThreeStatementsOfItsKindOnce() {
    proof.hold(Kind.OPENS, new Member(false, shown), 0);
    proof.hold(Kind.OPENS, new Member(true, shown), 0);
    proof.hold(Kind.POSTS, new Member(false, shown), 0);
    IntStream.rangeClosed(2, 5).forEach(j -> proof.hear(j, Kind.OPENS, j, j));
    proof.tick(_ -> false, CastingLimits.LONG_HOLD - 1);
    assertEquals(List.of(), shown);
    proof.tick(_ -> false, CastingLimits.LONG_HOLD);
    proof.tick(_ -> false, 2L * CastingLimits.LONG_HOLD);
    assertEquals(List.of(List.of(5, 4, 3)), shown);
  }

  @Test
  void tooFewOrStaleStatementsAreNoProof() {
    IntStream.of(2, 3, 3).forEach(j -> proof.hear(j, Kind.OPENS, j, 0));
    assertEquals(List.of(), proof.proof(Kind.OPENS, 0));
    proof.hear(4, Kind.OPENS, 4, 1);
    assertEquals(3, proof.proof(Kind.OPENS, LineProof.SHOWN_FOR - 1).size());
    assertEquals(List.of(), proof.proof(Kind.OPENS, LineProof.SHOWN_FOR));
  }

  @Test
  void anAuthorityCannotMakeItCheckMoreThanTwiceASecond() {
    assertTrue(proof.takesTurn(2, Kind.OPENS, 0));
    assertFalse(proof.takesTurn(2, Kind.OPENS, 499));
    assertTrue(proof.takesTurn(3, Kind.OPENS, 499));
    assertTrue(proof.takesTurn(2, Kind.OPENS, 500));
  }
}
