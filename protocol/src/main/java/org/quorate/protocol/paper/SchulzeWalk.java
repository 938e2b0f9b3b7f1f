package org.quorate.protocol.paper;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.quorate.protocol.definition.Pairwise;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionCount.Decision;

/**
 * One guess for a {@link SchulzeSearch}, which is nearly always right. It starts from papers that
 * favour the elected, and changes one pair at a time. Its seed is no secret.
 *
 * <p>Many ties need many links of the very same strength, which single changes seldom hit. So a
 * walk that <em>evens</em> judges each table with those links cut down to that strength.
 */
final class SchulzeWalk {
  private static final List<Decision> WORST_FIRST =
      List.of(Decision.LOST, Decision.TIED, Decision.CARRIED);

  private static final int STEPS_FOR_A_CELL = 50;

  /** One in so many steps that lose a unit of distance is kept, to get out of a dead end. */
  private static final double ODDS_OF_A_STEP_BACK = 3;

  private final QuestionCount online;
  private final List<Decision> decisions;
  private final long weight;
  private final int options;
  private final boolean evens;
  private final PairTable paper;
  private final Random random;

  SchulzeWalk(
      QuestionCount online, List<Decision> decisions, long weight, long seed, boolean evens) {
    this.online = online;
    this.decisions = decisions;
    this.weight = weight;
    this.evens = evens;
    options = decisions.size();
    paper = new PairTable(options, weight);
    random = new Random(seed);
    for (int a = 0; a < options; a++) {
      for (int b = 0; b < a; b++) {
        int lead = WORST_FIRST.indexOf(decisions.get(a)) - WORST_FIRST.indexOf(decisions.get(b));
        if (isEvened(a, b)) {
          lead = logged(a, b) > logged(b, a) ? 1 : -1;
        }
        setTotal(a, b, (1 + Integer.signum(lead)) * voting() / 2);
      }
    }
  }

  /** Where it ends, if that gives the decisions. */
  Optional<PaperVotes> run() {
    int distance = distance();
    for (int left = STEPS_FOR_A_CELL * options * options; left > 0 && distance > 0; left--) {
      int a = random.nextInt(options);
      int b = otherThan(a);
      long before = paper.get(a, b);
      setTotal(a, b, anyTotal(a, b));
      int now = paper.get(a, b) == before ? distance : distance();
      if (random.nextDouble() < StrictMath.pow(ODDS_OF_A_STEP_BACK, distance - now)) {
        distance = now;
      } else {
        paper.set(a, b, before);
      }
    }
    return distance == 0 ? Optional.of(judged().votes(online.rule())) : Optional.empty();
  }

  /** A tie needs a level pair, or two of the very same strength. */
  private long anyTotal(int a, int b) {
    int other = random.nextInt(options);
    return switch (random.nextInt(5)) {
      case 0 -> voting();
      case 1 -> voting() / 2;
      case 2 -> logged(a, b) + random.nextLong(weight + 1);
      default -> total(other, otherThan(other));
    };
  }

  private boolean isEvened(int a, int b) {
    return evens && decisions.get(a) == Decision.TIED && decisions.get(b) == Decision.TIED;
  }

  /** No link between two tied options is stronger than the path back, if the papers allow that. */
  private PairTable judged() {
    if (!evens) {
      return paper;
    }
    long[][] path = paths(paper);
    PairTable evened = new PairTable(options, weight);
    for (int a = 0; a < options; a++) {
      for (int b = 0; b < options; b++) {
        if (a != b && 2 * total(a, b) >= voting()) {
          long most = isEvened(a, b) ? Math.max(path[b][a], (voting() + 1) / 2) : voting();
          evened.set(a, b, Math.min(total(a, b), most) - logged(a, b));
        }
      }
    }
    return evened;
  }

  private long[][] paths(PairTable table) {
    return Pairwise.strongestPaths(
        options,
        (a, b) -> {
          long total = logged(a, b) + table.get(a, b);
          return 2 * total > voting() ? total : 0;
        });
  }

  /** How many wins and defeats the options are from their decisions. */
  private int distance() {
    long[][] path = paths(judged());
    int places = online.rule().choose();
    int distance = 0;
    for (int a = 0; a < options; a++) {
      int toWin = options - places;
      int toLose = places;
      for (int b = 0; b < options; b++) {
        toWin -= path[a][b] > path[b][a] ? 1 : 0;
        toLose -= path[b][a] > path[a][b] ? 1 : 0;
      }
      distance +=
          switch (decisions.get(a)) {
            case CARRIED -> Math.max(0, toWin);
            case TIED -> Math.max(0, 1 - Math.min(toWin, toLose));
            default -> Math.max(0, toLose);
          };
    }
    return distance;
  }

  private int otherThan(int option) {
    return (option + random.nextInt(1, options)) % options;
  }

  private long voting() {
    return online.voting() + weight;
  }

  private long logged(int a, int b) {
    return online.table().get(a).get(b);
  }

  private long total(int a, int b) {
    return logged(a, b) + paper.get(a, b);
  }

  private void setTotal(int a, int b, long wanted) {
    paper.set(a, b, wanted - logged(a, b));
  }
}
