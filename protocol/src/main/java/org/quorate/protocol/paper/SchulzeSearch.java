package org.quorate.protocol.paper;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import org.quorate.protocol.definition.Pairwise;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionCount.Decision;

/**
 * Finds stand-ins for Schulze's rule, which has no formula for them, by branch and bound. Each pair
 * has a range of totals. It splits one range at a time, and goes back when the bounds on the
 * strongest paths rule a decision out. So it misses no table. Its seeds are no secret.
 */
final class SchulzeSearch {
  private enum Ending {
    FOUND,
    NONE,
    OUT_OF_STEPS
  }

  private static final int FIRST_STEPS = 200;

  private final QuestionCount online;
  private final List<Decision> decisions;
  private final long weight;
  private final long voting;
  private final int options;
  private final Random random;

  /** The most that may prefer a to b. The rest prefer b, so this bounds both from both sides. */
  private final long[][] most;

  /** How often each pair has been a dead end. Those are split first. */
  private final long[][] failures;

  private long stepsLeft;
  private long guesses;

  private SchulzeSearch(QuestionCount online, List<Decision> decisions, long weight) {
    this.online = online;
    this.decisions = decisions;
    this.weight = weight;
    voting = online.voting() + weight;
    options = decisions.size();
    most = new long[options][options];
    failures = new long[options][options];
    random = new Random(weight);
  }

  /**
   * Empty only if the turns run out, or no table of at most this weight gives the decisions. An
   * early choice can hide a dead end, so the weights take turns to start again, with ever more
   * steps. Each turn begins with a guess.
   */
  static Optional<PaperVotes> find(
      QuestionCount online, long cast, List<Decision> decisions, long turns) {
    Queue<SchulzeSearch> open = new ArrayDeque<>();
    for (long weight = cast; weight >= Math.max(1, cast - 1); weight--) {
      open.add(new SchulzeSearch(online, decisions, weight));
    }
    for (long turn = 0; turn < turns && !open.isEmpty(); turn++) {
      SchulzeSearch search = open.remove();
      boolean evens = search.guesses++ % 2 == 0 && decisions.contains(Decision.TIED);
      Optional<PaperVotes> guess =
          new SchulzeWalk(online, decisions, search.weight, turn, evens).run();
      if (guess.isPresent()) {
        return guess;
      }
      Ending ending = search.start(FIRST_STEPS + turn / 10);
      if (ending == Ending.FOUND) {
        return Optional.of(search.votes());
      }
      if (ending == Ending.OUT_OF_STEPS) {
        open.add(search);
      }
    }
    return Optional.empty();
  }

  private Ending start(long steps) {
    stepsLeft = steps;
    for (int a = 0; a < options; a++) {
      List<Long> row = online.table().get(a);
      Arrays.setAll(most[a], b -> row.get(b) + weight);
    }
    return mayDecide() ? split() : Ending.NONE;
  }

  private Ending split() {
    int pair = nextPair();
    if (pair < 0) {
      return Ending.FOUND;
    }
    if (stepsLeft-- == 0) {
      return Ending.OUT_OF_STEPS;
    }
    int a = pair / options;
    int b = pair % options;
    long cut = anyCut(a, b);
    Ending above = within(b, a, voting - cut);
    return above == Ending.NONE ? within(a, b, cut - 1) : above;
  }

  private Ending within(int a, int b, long bound) {
    long before = most[a][b];
    most[a][b] = bound;
    Ending ending = Ending.NONE;
    if (mayDecide()) {
      ending = split();
    } else {
      failures[a][b]++;
    }
    if (ending == Ending.NONE) {
      most[a][b] = before;
    }
    return ending;
  }

  /** A pair whose total is still open, as its cell's number, or -1. */
  private int nextPair() {
    int best = -1;
    double highest = -1;
    for (int a = 0; a < options; a++) {
      for (int b = 0; b < options; b++) {
        double urgency = (1 + failures[a][b]) * random.nextDouble();
        if (a != b && least(a, b) < most[a][b] && urgency > highest) {
          highest = urgency;
          best = a * options + b;
        }
      }
    }
    return best;
  }

  /**
   * Where the upper part of its range begins. A tie needs a level pair, or two of the very same
   * strength.
   */
  private long anyCut(int a, int b) {
    long[] cuts =
        LongStream.concat(
                LongStream.of(voting / 2), Arrays.stream(most).flatMapToLong(Arrays::stream))
            .flatMap(bound -> LongStream.of(bound, bound + 1, voting - bound, voting - bound + 1))
            .filter(cut -> cut > least(a, b) && cut <= most[a][b])
            .toArray();
    return switch (random.nextInt(5)) {
      case 0 -> (least(a, b) + most[a][b] + 1) / 2;
      case 1, 2 -> most[a][b];
      default -> cuts[random.nextInt(cuts.length)];
    };
  }

  /** False if no table within the ranges gives the decisions. With one table left, it is exact. */
  private boolean mayDecide() {
    long[][] high = Pairwise.strongestPaths(options, (a, b) -> link(most[a][b]));
    long[][] low = Pairwise.strongestPaths(options, (a, b) -> link(least(a, b)));
    int places = online.rule().choose();
    for (int a = 0; a < options; a++) {
      int mayBeat = 0;
      int mayLose = 0;
      int mustBeat = 0;
      int mustLose = 0;
      for (int b = 0; b < options; b++) {
        if (a == b) {
          continue;
        }
        int lead = rank(a) - rank(b);
        boolean beats = high[a][b] > low[b][a];
        boolean loses = low[b][a] > high[a][b];
        // Beating is transitive. So none beats an option with a better decision, and each of the
        // elected beats each that lost.
        if ((lead > 0 && loses) || (lead == 2 && !beats)) {
          return false;
        }
        mayBeat += beats && lead >= 0 ? 1 : 0;
        mayLose += high[b][a] > low[a][b] && lead <= 0 ? 1 : 0;
        mustBeat += low[a][b] > high[b][a] ? 1 : 0;
        mustLose += loses ? 1 : 0;
      }
      boolean isPossible =
          switch (decisions.get(a)) {
            case CARRIED -> mayBeat >= options - places;
            case TIED -> mustBeat < options - places && mustLose < places;
            default -> mayLose >= places;
          };
      if (!isPossible) {
        return false;
      }
    }
    return true;
  }

  private int rank(int option) {
    return switch (decisions.get(option)) {
      case CARRIED -> 2;
      case TIED -> 1;
      default -> 0;
    };
  }

  private long least(int a, int b) {
    return voting - most[b][a];
  }

  private long link(long preferring) {
    return preferring > voting - preferring ? preferring : 0;
  }

  private PaperVotes votes() {
    PairTable paper = new PairTable(options, weight);
    for (int a = 0; a < options; a++) {
      for (int b = 0; b < a; b++) {
        paper.set(a, b, most[a][b] - online.table().get(a).get(b));
      }
    }
    return paper.votes(online.rule());
  }
}
