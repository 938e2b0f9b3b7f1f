package org.quorate.client.member;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;
import org.quorate.protocol.line.Ticket;

/** Her sealer brings four masks. With its own share, the three in escrow would give her answers. */
final class WithheldMasksTest {
  private final ScriptedWorld world = new ScriptedWorld();
  private final BallotMaker maker = world.maker(new Standing(), 0);
  private final int own = world.open(maker);
  private final List<Integer> present = after(1, 2, 3);
  private final List<Integer> absent = after(4, 5, 6);

  @Test
  void herSealersWordAloneDoesNotPutThreeSlotsInEscrow() {
    deliver(absent.subList(0, 2), Set.of());
    assertInstanceOf(Ask.Hello.class, world.asks.getLast().question);
    assertTrue(present.contains(world.asks.getLast().to.number()), "she turns to a live one");
  }

  @Test
  void norDoNotesThatItHasSpoiled() {
    deliver(List.of(), Set.copyOf(absent));
    assertFalse(hasCommitted());
  }

  @Test
  void norDoesItsWordASecondTime() {
    for (int time = 0; time < 3; time++) {
      deliver(List.of(), Set.of());
      assertFalse(hasCommitted());
      while (!(world.asks.getLast().question instanceof Ask.Hello)
          || world.asks.getLast().to.number() != own) {
        assertTrue(world.now() < 600_000, "she never came back to it");
        world.pass(50, maker);
      }
      greet();
    }
  }

  @Test
  void anotherAuthoritysNoteDoes() {
    deliver(absent, Set.of());
    assertTrue(hasCommitted());
  }

  @Test
  void soDoesASecondSealer() {
    deliver(List.of(), Set.of());
    greet();
    deliver(List.of(), Set.of());
    assertTrue(hasCommitted());
  }

  @Test
  @KnownBug(id = "B1271", failsWith = "two slots in escrow")
  void twoLiarsCannotPutTwoSlotsInEscrow() {
    world.answer(
        maker, ScriptedWorld.notes(after(0, 1, 2, 3, 4).stream().mapToInt(j -> j).toArray()));
    assertFalse(hasCommitted(), "two slots in escrow");
  }

  private void greet() {
    world.answer(maker, new Answer.Greeted(new Ticket(own, 0, new byte[0]), List.of()));
  }

  private void deliver(List<Integer> namedByAnother, Set<Integer> unopened) {
    Map<Integer, List<Integer>> reports = new HashMap<>(Map.of(own, absent));
    present.forEach(j -> reports.put(j, List.of()));
    reports.put(present.getFirst(), namedByAnother);
    if (world.asks.getLast().to.number() != own) {
      reports.put(own, List.of());
    }
    world.answer(maker, new Answer.Masks(reports, Set.of(), unopened, Set.of()));
  }

  private boolean hasCommitted() {
    return world.asks.stream().anyMatch(ask -> ask.question instanceof Ask.Commit);
  }

  private List<Integer> after(int... steps) {
    return IntStream.of(steps).mapToObj(step -> (own + step - 1) % 7 + 1).toList();
  }
}
