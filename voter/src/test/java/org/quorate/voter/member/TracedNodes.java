package org.quorate.voter.member;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;

/** The nodes of a {@link Trace}. Each seed gives them its own mix of faults. */
final class TracedNodes {
  private static final byte[] NONE = {};

  private enum Fault {
    SILENCE,
    SLOWNESS,
    LINE,
    MISSING_MASKS,
    LIES,
    REFUSALS
  }

  private final Trace trace;
  private final Random dice;

  /** Bit i is set if the nodes have the i-th fault. */
  private final int faults;

  TracedNodes(Trace trace, Random dice, int faults) {

    this.trace = trace;
    this.dice = dice;
    this.faults = faults;
  }

  void serve(Ask ask) {
    boolean held = ask.question instanceof Ask.Open || ask.question instanceof Ask.Post;
    if (has(Fault.SILENCE, ask.question instanceof Ask.Hello ? 60 : 15)) {
      if (dice.nextBoolean()) {
        trace.whileLive(ask, 30, () -> trace.answer(ask, new Answer.Failed()));
      }
    } else if (held && has(Fault.LINE, 25)) {
      int quote = dice.nextBoolean() ? Beat.NOT_MOVING : dice.nextInt(40_000);
      Beat beat = new Beat(Beat.Cause.CROWD, quote, dice.nextInt(70_000));
      begin(ask);
      trace.whileLive(ask, 30, () -> trace.answer(ask, new Answer.ComeBack(beat)));
    } else if (has(Fault.LINE, held ? 80 : 10)) {
      int wait = dice.nextInt(dice.nextBoolean() ? 10_000 : 90_000);
      int quote = List.of(Beat.NOT_MOVING, wait, wait, wait / 10).get(dice.nextInt(4));
      begin(ask);
      hold(ask, 0, wait, new Beat(List.of(Beat.Cause.values()).get(dice.nextInt(6)), quote));
    } else {
      int wait = has(Fault.SLOWNESS, 50) ? dice.nextInt(1500) : 40;
      trace.whileLive(ask, wait, () -> trace.answer(ask, answer(ask)));
    }
  }

  /** Most servers beat at once, and show some other authorities' word, in time or not. */
  private void begin(Ask ask) {
    if (dice.nextInt(4) > 0) {
      trace.whileLive(
          ask, dice.nextBoolean() ? 10 : dice.nextInt(400), () -> trace.beat(ask, Beat.WORKING));
      int wait = dice.nextBoolean() ? 20 : dice.nextInt(700);
      trace.whileLive(ask, wait, () -> trace.vouch(ask, some(60)));
    }
  }

  private void hold(Ask ask, int beats, int left, Beat beat) {
    int gap = CastingLimits.beatGap(beats) + (has(Fault.SLOWNESS, 20) ? dice.nextInt(6000) : 0);
    trace.whileLive(
        ask,
        gap,
        () -> {
          if (left <= 0) {
            trace.answer(ask, answer(ask));
          } else if (!has(Fault.SILENCE, 5)) {
            trace.beat(ask, beat);
            int quote = beat.isMoving() ? Math.max(0, beat.quote() - gap) : Beat.NOT_MOVING;
            hold(ask, beats + 1, left - gap, new Beat(beat.cause(), quote));
          }
        });
  }

  private Answer answer(Ask ask) {
    if (has(Fault.REFUSALS, 3)) {
      return dice.nextBoolean()
          ? new Answer.Refused(new Verdict.Closed(1))
          : new Answer.Settled(new Verdict.AlreadyVoted(1, NONE, NONE));
    }
    return switch (ask.question) {
      case Ask.Hello _ -> greeting(ask.to.number());
      case Ask.Open _ when has(Fault.REFUSALS, 40) -> new Answer.Unrecognised();
      case Ask.Open open -> delivered(ask.to.number(), open.without());

      case Ask.Fetch _ when has(Fault.REFUSALS, 80) -> new Answer.Failed();
      case Ask.Fetch fetch -> masks(fetch.wanted(), Set.of(), List.of());
      case Ask.Commit _ when has(Fault.LIES, 30) -> new Answer.WrongMasks(some(20));
      case Ask.Commit _ -> new Answer.Committed();
      case Ask.Respond _ -> has(Fault.LIES, 30) ? new Answer.SealerLied() : new Answer.Sealed(NONE);
      default -> boardsWord(ask.question instanceof Ask.Post);
    };
  }

  private Answer boardsWord(boolean post) {
    if (has(Fault.SILENCE, 75)) {
      return dice.nextInt(3) == 0 ? new Answer.Busy() : new Answer.Failed();
    }
    if (has(Fault.REFUSALS, 85) || has(Fault.LIES, 50)) {
      return new Answer.Refused(
          post && dice.nextBoolean() ? new Verdict.Invalid("") : new Verdict.Closed(1));
    }
    return post ? new Answer.Settled(new Verdict.Receipt(1, NONE, NONE)) : new Answer.NoBallot();
  }

  private Answer greeting(int sealer) {
    if (dice.nextInt(8) == 0) {
      trace.addServer();
    }
    long time = has(Fault.LIES, 50) ? dice.nextInt(2_000_000) : trace.now();
    return new Answer.Greeted(
        new Ticket(sealer, time, NONE), sorted(some(25)), has(Fault.LINE, 30));
  }

  private Answer delivered(int sealer, Set<Integer> without) {
    Set<Integer> authors = has(Fault.MISSING_MASKS, 80) ? some(65) : some(100);
    if (!has(Fault.LIES, 10)) {
      authors.removeAll(without);
      authors.add(sealer);
    }
    Map<Integer, List<Integer>> reports = new HashMap<>();
    Set<Integer> liars = new HashSet<>();
    Set<Integer> unopened = new HashSet<>();
    int naming = has(Fault.SLOWNESS, 40) ? 80 : 0;
    int witnessing = dice.nextBoolean() ? 90 : 0;
    for (int author : sorted(authors)) {
      if (has(Fault.LIES, 5)) {
        liars.add(author);
      } else if (has(Fault.MISSING_MASKS, author == sealer ? 3 : 30)) {
        unopened.add(author);
      } else {
        Set<Integer> named = some(witnessing);
        named.removeAll(authors);
        named.addAll(dice.nextInt(100) < naming ? List.of(sealer) : List.of());
        reports.put(author, sorted(named));
      }
    }
    return new Answer.Masks(reports, liars, unopened, Set.of());
  }

  private Answer masks(Set<Integer> authors, Set<Integer> standby, List<Integer> silent) {
    Map<Integer, List<Integer>> reports = new HashMap<>();
    Set<Integer> liars = new HashSet<>();
    int lost = authors.size() > trace.sizes().maxAbsent() ? 3 : 70;
    for (int author : sorted(authors)) {
      if (has(Fault.LIES, 5)) {
        liars.add(author);
      } else if (!has(Fault.MISSING_MASKS, lost)) {
        reports.put(author, silent);
      }
    }
    return new Answer.Masks(reports, liars, Set.of(), standby);
  }

  private Set<Integer> some(int percent) {
    return IntStream.rangeClosed(1, trace.sizes().authorities())
        .filter(_ -> dice.nextInt(100) < percent)
        .boxed()
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static List<Integer> sorted(Set<Integer> numbers) {
    return numbers.stream().sorted().toList();
  }

  private boolean has(Fault fault, int percent) {
    return (faults >> List.of(Fault.values()).indexOf(fault)) % 2 == 1
        && dice.nextInt(100) < percent;
  }
}
