package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.line.Ticket;

/** Liars want honest shares in escrow: with their own, four would give her answers. */
final class WithheldMasksTest {
  private static final List<Integer> ALL = List.of(1, 2, 3, 4, 5, 6, 7);

  /** Her visit, which begins at sealer 1. */
  private static final class Play {
    final ScriptedWorld world = new ScriptedWorld();
    final BallotMaker maker = world.maker(new Standing(OptionalInt.of(1)), 0);
    final Map<Integer, Set<Integer>> freshBySession = new HashMap<>();

    /** Whether this carrier brings her no good note of that author's. */
    BiPredicate<Integer, Integer> lacks = (_, _) -> false;

    IntFunction<List<Integer>> names = _ -> List.of();
    IntPredicate ignoresHer = _ -> false;
    boolean spoils;

    /** The slots that her commit puts in escrow. */
    List<Integer> escrowed() {
      maker.cast(new boolean[] {true});
      for (int next = 0; ; next++) {
        world.pass(0, maker);
        while (next == world.asks.size()) {
          assertTrue(world.now() < 60_000, "no commit after " + next + " requests");
          world.pass(50, maker);
        }
        Ask ask = world.asks.get(next);
        if (ask.question instanceof Ask.Commit commit) {
          Set<Integer> fresh = freshBySession.getOrDefault(commit.session(), Set.of());
          return ALL.stream().filter(j -> !fresh.contains(j)).toList();
        }
        if (!ignoresHer.test(ask.to.number())) {
          maker.answered(ask, answer(ask.to.number(), ask.question));
        }
      }
    }

    long fetches() {
      return world.asks.stream().filter(ask -> ask.question instanceof Ask.Fetch).count();
    }

    private Answer answer(int carrier, Ask.Question question) {
      return switch (question) {
        case Ask.Open open -> notes(carrier, open.session(), j -> !open.without().contains(j));
        case Ask.Fetch fetch -> notes(carrier, fetch.session(), fetch.wanted()::contains);
        default -> new Answer.Greeted(new Ticket(carrier, 0, new byte[0]), List.of());
      };
    }

    private Answer notes(int carrier, int session, IntPredicate wanted) {
      Map<Integer, List<Integer>> reports = new HashMap<>();
      Set<Integer> unopened = new HashSet<>();
      for (int j : ALL.stream().filter(wanted::test).toList()) {
        if (!lacks.test(carrier, j)) {
          reports.put(j, names.apply(j));
        } else if (spoils) {
          unopened.add(j);
        }
      }
      freshBySession.computeIfAbsent(session, _ -> new HashSet<>()).addAll(reports.keySet());
      return new Answer.Masks(reports, Set.of(), unopened, Set.of());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void liarsWhoConfirmEachOtherPutNoSlotInEscrow(int liars, boolean spoils) {
    List<Integer> victims = ALL.subList(liars, 4);
    Play play = new Play();
    play.lacks = (carrier, j) -> carrier <= liars && victims.contains(j);
    play.names = author -> author <= liars ? victims : List.of();
    play.spoils = spoils;
    assertEquals(List.of(), play.escrowed());
    assertTrue(play.fetches() <= liars, play.fetches() + " fetches");
  }

  @Test
  void whateverThreeLiarsDoSheCommitsWithEveryHonestMask() {
    for (int seed = 0; seed < 2_000; seed++) {
      SplittableRandom dice = new SplittableRandom(seed);
      double silence = dice.nextDouble();
      double withholding = dice.nextDouble();
      Play play = new Play();
      play.lacks = (carrier, j) -> Math.min(carrier, j) <= 3 && dice.nextDouble() < withholding;
      play.names =
          author ->
              ALL.stream().filter(j -> Math.min(author, j) <= 3 && dice.nextBoolean()).toList();
      play.ignoresHer = j -> j <= 3 && dice.nextDouble() < silence;
      play.spoils = dice.nextBoolean();
      List<Integer> escrowed = play.escrowed();
      assertTrue(ALL.subList(0, 3).containsAll(escrowed), "seed " + seed + ": " + escrowed);
    }
  }

  @Test
  void fourNotesThatNameTheAbsentSpareHerEveryHelper() {
    Play play = new Play();
    play.lacks = (_, j) -> j > 4;
    play.names = _ -> List.of(5, 6, 7);
    assertEquals(List.of(5, 6, 7), play.escrowed());
    assertEquals(0, play.fetches());
  }

  @Test
  void beforeAnyNoteNamesThemThreeHelpersAreEnough() {
    Play play = new Play();
    play.lacks = (_, j) -> j > 4;
    play.ignoresHer = j -> j > 4;
    assertEquals(List.of(5, 6, 7), play.escrowed());
    assertEquals(3, play.fetches());
  }
}
