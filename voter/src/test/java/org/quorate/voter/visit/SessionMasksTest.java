package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.voter.visit.PlayedNodes.AUTHORITIES;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.line.CastingLimits;

/** Liars want honest shares in escrow: with their own, four would give her answers. */
@Tag("simulator")
final class SessionMasksTest {
  /** Her visit, which begins at sealer 1. */
  private static final class Play {
    final PlayedVisit her;

    /** Whether this carrier brings her no good note of that author's. */
    BiPredicate<Integer, Integer> lacks = (_, _) -> false;

    IntFunction<List<Integer>> names = _ -> List.of();
    IntPredicate ignoresHer = _ -> false;
    boolean spoils;

    Play(int seed) {
      her = new PlayedVisit(seed);
      her.receiver = this::receive;
    }

    List<Integer> escrowed() {
      her.inOrderFrom(1).castAtOnce();
      her.awaitBy(() -> her.madeAt >= 0, 60_000, "her ballot");
      return her.escrowed;
    }

    private void receive(Try request) {
      if (request.ask instanceof Ask.Open open) {
        deliver(request, j -> !open.without().contains(j));
      } else if (request.ask instanceof Ask.Fetch fetch) {
        deliver(request, fetch.wanted()::contains);
      } else {
        her.nodes.receive(request);
      }
    }

    private void deliver(Try request, IntPredicate wanted) {
      Map<Integer, List<Integer>> reports = new HashMap<>();
      Set<Integer> unopened = new HashSet<>();
      for (int j : AUTHORITIES.stream().filter(wanted::test).toList()) {
        if (!lacks.test(request.to.number(), j)) {
          reports.put(j, names.apply(j));
        } else if (spoils) {
          unopened.add(j);
        }
      }
      if (!ignoresHer.test(request.to.number())) {
        her.answer(request, new Answer.Masks(reports, Set.of(), unopened));
      }
    }
  }

  private final Play play = new Play(1);

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void liarsWhoConfirmEachOtherPutNoSlotInEscrow(int liars, boolean spoils) {
    List<Integer> victims = AUTHORITIES.subList(liars, 4);
    play.lacks = (carrier, j) -> carrier <= liars && victims.contains(j);
    play.names = author -> author <= liars ? victims : List.of();
    play.spoils = spoils;
    assertEquals(List.of(), play.escrowed());
    assertTrue(play.her.count(Ask.Fetch.class) <= liars);
  }

  @Test
  void whateverThreeLiarsDoSheCommitsWithEveryHonestMask() {
    for (int seed = 0; seed < 2_000; seed++) {
      SplittableRandom dice = new SplittableRandom(seed);
      double silence = dice.nextDouble();
      double withholding = dice.nextDouble();
      Play one = new Play(seed);
      one.lacks = (carrier, j) -> Math.min(carrier, j) <= 3 && dice.nextDouble() < withholding;
      one.names =
          author ->
              AUTHORITIES.stream()
                  .filter(j -> Math.min(author, j) <= 3 && dice.nextBoolean())
                  .toList();
      one.ignoresHer = j -> j <= 3 && dice.nextDouble() < silence;
      one.spoils = dice.nextBoolean();
      List<Integer> escrowed = one.escrowed();
      assertTrue(AUTHORITIES.subList(0, 3).containsAll(escrowed), "seed " + seed + ": " + escrowed);
    }
  }

  @Test
  void fourNotesThatNameTheAbsentSpareHerEveryHelper() {
    play.lacks = (_, j) -> j > 4;
    play.names = _ -> List.of(5, 6, 7);
    assertEquals(List.of(5, 6, 7), play.escrowed());
    assertEquals(0, play.her.count(Ask.Fetch.class));
  }

  @Test
  void beforeAnyNoteNamesThemThreeHelpersAreEnough() {
    play.lacks = (_, j) -> j > 4;
    play.ignoresHer = j -> j > 4;
    assertEquals(List.of(5, 6, 7), play.escrowed());
    assertEquals(3, play.her.count(Ask.Fetch.class));
  }

  @Test
  void herOwnLinksSilenceLeavesNoMaskOut() {
    play.lacks = (carrier, j) -> carrier == 1 && j == 7;
    play.ignoresHer = j -> j > 1 && play.her.time < 40_000;
    assertEquals(List.of(), play.escrowed());
  }

  @Test
  void withTooFewGoodNotesSheOpensAgainThereWithoutTheFailedOnes() {
    deliver(Set.of(), Set.of(6, 7), 1, 2, 3);
    assertOpensAt(1, Set.of(6, 7));
  }

  @Test
  void onceFourHaveFailedSheLeavesAndOnlyTheProvenLieFollowsHer() {
    deliver(Set.of(7), Set.of(4, 5, 6), 1, 2, 3);
    assertOpensAt(2, Set.of(7));
  }

  @Test
  void sheLeavesASealerThatBringsTooFewAndNoneThatFailed() {
    deliver(Set.of(), Set.of(), 1, 2, 3);
    assertOpensAt(2, Set.of());
  }

  @Test
  void sheLeavesASealerWhoseOwnNoteIsMissing() {
    deliver(Set.of(), Set.of(), 2, 3, 4, 5, 6, 7);
    assertOpensAt(2, Set.of());
  }

  @Test
  void sheLeavesASealerThatBringsAProvenLiarsNoteAgain() {
    deliver(Set.of(), Set.of(), 1, 2, 3, 4, 5, 6, 7);
    play.her.answer(play.her.last(), new Answer.WrongMasks(Set.of(7)));
    assertOpensAt(1, Set.of(7));
    deliver(Set.of(), Set.of(), 1, 2, 3, 4, 5, 6, 7);
    assertOpensAt(2, Set.of(7));
  }

  @Test
  void whenEveryHelperHasFailedSheGoesToASealerWhoseMaskSheHad() {
    deliver(Set.of(), Set.of(), 1, 5, 6, 7);
    play.her.pass(60_000);
    List<Try> later = play.her.sent.stream().skip(1).map(PlayedVisit.Sent::request).toList();
    List<Try> fetches = later.stream().takeWhile(one -> one.ask instanceof Ask.Fetch).toList();
    assertEquals(
        AUTHORITIES.subList(1, 7), fetches.stream().map(one -> one.to.number()).sorted().toList());
    Try next = later.get(fetches.size());
    assertInstanceOf(Ask.Open.class, next.ask);
    assertTrue(Set.of(1, 5, 6, 7).contains(next.to.number()), "she went to " + next.to);
  }

  @Test
  void runningOutOfHelpersCostsHerNoTry() {
    PlayedVisit her = play.her;
    deliver(Set.of(), Set.of(), 1, 2, 3, 4);
    her.awaitBy(() -> her.count(Ask.Open.class) > 1, 600_000, "another open");
    assertTrue(her.count(Ask.Fetch.class) > 0);
    for (int i = 1; i < her.sent.size(); i++) {
      long gap = her.sent.get(i).at() - her.sent.get(i - 1).at();
      assertTrue(gap <= CastingLimits.LONGEST_CONNECTION_GAP, gap + " ms with no try");
    }
  }

  private void deliver(Set<Integer> liars, Set<Integer> unopened, int... good) {
    PlayedVisit her = play.her;
    if (her.sent.isEmpty()) {
      her.receiver = _ -> {};
      her.inOrderFrom(1).castAtOnce();
      her.pass(100);
    }
    Map<Integer, List<Integer>> reports = new HashMap<>();
    IntStream.of(good).forEach(j -> reports.put(j, List.of()));
    her.answer(her.last(), new Answer.Masks(reports, liars, unopened));
  }

  private void assertOpensAt(int sealer, Set<Integer> without) {
    Try last = play.her.last();
    assertEquals(sealer, last.to.number());
    assertEquals(without, assertInstanceOf(Ask.Open.class, last.ask).without());
  }
}
