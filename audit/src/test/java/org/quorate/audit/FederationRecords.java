package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.quorate.audit.SpoiledRecords.Verdict;
import org.quorate.group.Point;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.escrow.sums.EscrowOpening;
import org.quorate.protocol.tally.Opening;

/** The {@link SpoiledRecords} of elections with sections. */
final class FederationRecords {
  /** Everybody marks the first box of each of her questions, and member 4 none. */
  private static final List<Long> YES = List.of(13L, 13L, 0L, 9L, 0L, 0L, 5L, 3L);

  private FederationRecords() {}

  static void write(Path out, Map<String, Verdict> verdicts) throws IOException {
    regions(out, verdicts);
    societies(out, verdicts);
  }

  private static void regions(Path out, Map<String, Verdict> verdicts) throws IOException {
    TestElection test =
        election(out.resolve(".secrets/regions"), Federation.LAYOUT, Federation.REGIONS);
    // Member 3 loses her code, and votes with spare 14.
    List<byte[]> entries = new ArrayList<>(List.of(test.election.amendment(3, 14)));
    for (int voter : Federation.VOTERS) {
      int member = voter == 3 ? 14 : voter;
      BallotLayout layout = test.manifest.parameters().shape(member).layout();
      List<Integer> boxes = member == 4 ? List.of() : List.of(0);
      boolean[] answers = layout.mark(layout.rules().stream().map(_ -> boxes).toList());
      entries.add(test.ballot(member, answers, member % 2 == 0 ? Set.of(1, 6) : Set.of()));
    }
    int ballots = Federation.VOTERS.size();
    List<byte[]> whole = test.wholeLog(entries);
    test.write(out.resolve("sections-valid"), whole);
    verdicts.put("sections-valid", new Verdict(true, null, ballots, YES, List.of()));

    int first = entries.size() + 2;
    EscrowOpening right = (EscrowOpening) test.openings(whole.subList(0, first)).getFirst();
    int secondGroup = test.manifest.parameters().shapes().getFirst().lanes();
    whole.set(first, test.sign(moved(right, secondGroup)));
    test.write(out.resolve("sections-vote-moved"), whole);
    verdicts.put("sections-vote-moved", new Verdict(true, null, ballots, YES, List.of(1)));

    // A member of another band gets spare 14 instead, and her ballot counts as that spare's.
    int absent =
        IntStream.range(4, 14).filter(i -> !Federation.VOTERS.contains(i)).max().orElseThrow();
    entries.set(0, test.election.amendment(absent, 14));
    test.write(out.resolve("sections-member-moved"), test.wholeLog(entries));
    verdicts.put("sections-member-moved", new Verdict(true, null, ballots, YES, List.of()));
  }

  /** So many that each authority opens in two parts. */
  private static void societies(Path out, Map<String, Verdict> verdicts) throws IOException {
    int count = 60;
    TestElection test =
        election(
            out.resolve(".secrets/societies"),
            BallotLayout.plain(TestElection.QUESTIONS),
            Federation.societies(count, 1, TestElection.QUESTIONS));
    List<byte[]> whole = test.wholeLog(test.ballots(0, count, 3));
    int fourOpened = count + 2 + 4 * 2;
    test.write(out.resolve("sections-two-parts"), whole.subList(0, fourOpened));
    verdicts.put(
        "sections-two-parts", new Verdict(true, null, count, TestElection.yes(count), List.of()));
    test.write(out.resolve("sections-part-missing"), whole.subList(0, fourOpened - 1));
    verdicts.put("sections-part-missing", new Verdict(true, null, count, null, List.of()));
  }

  private static TestElection election(Path folder, BallotLayout layout, Sections sections)
      throws IOException {
    return new TestElection(
        LocalElection.offline(TestElection.AUTHORITIES, 4)
            .version(3)
            .questions(layout.rules().size())
            .rules(layout.rules())
            .sections(sections)
            .answersPerLane(1)
            .create(folder));
  }

  /** One vote goes from the first cell to another. */
  private static Opening moved(EscrowOpening o, int to) {
    List<Point> open = new ArrayList<>(o.open());
    open.set(0, open.getFirst().subtract(Point.BASE));
    open.set(to, open.get(to).add(Point.BASE));
    return new EscrowOpening(o.authority(), o.closeSize(), o.closeRoot(), 0, open, o.proof());
  }
}
