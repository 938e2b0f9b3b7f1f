package org.quorate.protocol.escrow.sums;

import static org.quorate.protocol.escrow.sums.CountedElection.ROOT;
import static org.quorate.protocol.escrow.sums.CountedElection.SIZE;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.quorate.group.Group;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.protocol.tally.Hint;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.protocol.tally.Teller;

/**
 * Times all of one counter's arithmetic between the close and the result: its own opening, the
 * check of four, and the search. A few heavy ballots stand for the whole turnout, since the work at
 * the close depends only on the weight cast and on the groups.
 *
 * <p>Arguments: the total weight, the number of sections, and the search's threads.
 */
public final class TallyBenchmark {
  private static final int QUESTIONS = 18;
  private static final int LEAST_BALLOTS = 64;
  private static final int RUNS = 7;

  private TallyBenchmark() {}

  public static void main(String[] args) {
    Sections sections = sections(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
    int threads = Integer.parseInt(args[2]);
    Group.warmUp();
    var parameters = Rehearsal.standard(BallotLayout.plain(QUESTIONS), sections);
    CountedElection election = new CountedElection(parameters);
    CountFinder prepared = new CountFinder(parameters, threads);
    long began = System.nanoTime();
    prepared.prepare(() -> false);
    System.out.println("weight " + sections.totalWeight() + ", table " + since(began));
    for (int run = 0; run < RUNS; run++) {
      election.clear();
      for (int member = 0; member < parameters.voters(); member++) {
        election.cast(member, member % 8 == 0 ? Set.of(1, 5, 6) : Set.of());
      }
      System.out.println("with the table     " + time(election, prepared, Hint.NONE));
    }
    CountFinder bare = new CountFinder(parameters, threads);
    System.out.println("with no table      " + time(election, bare, Hint.NONE));
    List<List<Long>> claimed =
        IntStream.range(0, sections.sections().size())
            .mapToObj(own -> election.expected(section -> section == own))
            .toList();
    System.out.println("with a right hint  " + time(election, bare, () -> claimed));
  }

  private static String time(CountedElection election, CountFinder finder, Hint hint) {
    List<byte[]> entries = new ArrayList<>();
    for (int j = 2; j <= 4; j++) {
      AuthoritySecrets other = election.election.secrets(j);
      election.openings(j).forEach(part -> entries.add(part.sign(election.manifest, other)));
    }
    PublicSums sums = election.sums();
    AuthoritySecrets secrets = election.election.secrets(1);
    PrivateSums own = election.scheme.privateSums(1, secrets);
    own.add(election.ballots);

    long began = System.nanoTime();
    own.open(sums, SIZE, ROOT).forEach(part -> entries.add(part.sign(election.manifest, secrets)));
    String opened = since(began);
    Teller teller = new Teller(sums.finish(), SIZE, ROOT);
    List<Opening> openings = entries.stream().map(election.scheme::opening).toList();
    CountedElection.logged(openings).forEach(teller::take);
    String checked = since(began);
    List<Long> yes = teller.tally(finder, hint).yes();
    String counted = since(began);
    if (!election.expected().equals(yes)) {
      throw new IllegalStateException("the counts are wrong");
    }
    return "opened at " + opened + ", checked at " + checked + ", counted at " + counted;
  }

  /** Each band has one member, and the k-th heaviest about 1/k of the first one's weight. */
  private static Sections sections(int totalWeight, int count) {
    int ballots = Math.max(LEAST_BALLOTS, count);
    double sum = IntStream.rangeClosed(1, ballots).mapToDouble(k -> 1.0 / k).sum();
    return new Sections(
        1,
        List.of(QUESTIONS),
        IntStream.range(0, count).mapToObj(s -> new Sections.Section("S" + s, List.of(0))).toList(),
        IntStream.range(0, ballots)
            .mapToObj(
                b -> {
                  int weight = (int) Math.ceil(totalWeight / sum / (ballots - b));
                  return new Sections.Band(b * count / ballots, weight, 1, 0, false);
                })
            .toList(),
        0);
  }

  private static String since(long began) {
    return String.format(Locale.ROOT, "%.2f s", (System.nanoTime() - began) / 1e9);
  }
}
