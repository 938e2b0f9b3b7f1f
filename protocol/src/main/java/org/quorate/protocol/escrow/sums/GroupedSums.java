package org.quorate.protocol.escrow.sums;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Lane;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.protocol.tally.FinalSums;
import org.quorate.protocol.tally.GroupCount;
import org.quorate.protocol.tally.Hint;
import org.quorate.protocol.tally.Opening;

/** The public sums at the close, with the sections merged into groups and those put in parts. */
final class GroupedSums implements FinalSums {
  /** The cells of one search share a table, and each takes about a kilobyte while it lasts. */
  private static final int PARTS_IN_A_SEARCH = 16;

  private final Manifest manifest;
  private final Parameters parameters;
  private final Map<Integer, List<PackedSlotSums>> bands;
  private final long ballots;
  private final List<SectionGroup> groups;
  private final List<List<SectionGroup>> parts;

  GroupedSums(Manifest manifest, ByBand<List<PackedSlotSums>> sums) {
    this.manifest = manifest;
    parameters = manifest.parameters();
    bands = Map.copyOf(sums.sums());
    ballots = sums.totalBallots();
    groups = SectionGroup.all(parameters, sums.ballots());
    parts = SectionGroup.inParts(groups);
  }

  @Override
  public Parameters parameters() {
    return parameters;
  }

  @Override
  public long ballots() {
    return ballots;
  }

  @Override
  public int parts() {
    return parts.size();
  }

  List<SectionGroup> groupsOf(int part) {
    return parts.get(part);
  }

  /** This authority's sums in each group of a part. */
  List<GroupSums> of(int authority, int part) {
    return parts.get(part).stream()
        .map(
            group ->
                GroupSums.of(
                    parameters,
                    group,
                    band -> requireNonNull(bands.get(band)).get(authority - 1).unpack()))
        .toList();
  }

  @Override
  public boolean isOpenedBy(Opening any) {
    if (!(any instanceof EscrowOpening opening)
        || opening.part() >= parts.size()
        || opening.packed().size() != cells(opening.part())) {
      return false;
    }
    OpeningStatement.Heading heading =
        new OpeningStatement.Heading(
            opening.authority(), opening.closeSize(), opening.closeRoot(), opening.part());
    List<GroupSums> sums = of(opening.authority(), opening.part());
    return new OpeningStatement(manifest, heading, sums, opening.open())
        .isProvenBy(opening.proof());
  }

  @Override
  public Optional<List<GroupCount>> count(
      List<List<Opening>> right, CountFinder finder, Hint hint) {
    return count(right, finder, hint, PARTS_IN_A_SEARCH);
  }

  Optional<List<GroupCount>> count(
      List<List<Opening>> right, CountFinder finder, Hint hint, int atOnce) {
    List<List<Long>> claimed = hint.claimed();
    List<List<Long>> byCell = new ArrayList<>();
    for (int from = 0; from < parts.size(); from += atOnce) {
      var found =
          finder.find(
              IntStream.range(from, Math.min(parts.size(), from + atOnce))
                  .mapToObj(part -> opened(part, right.get(part), claimed))
                  .flatMap(List::stream)
                  .toList());
      if (found.isEmpty()) {
        return Optional.empty();
      }
      byCell.addAll(found.get());
    }
    return Optional.of(byGroup(byCell));
  }

  private List<CountFinder.Cell> opened(int part, List<Opening> right, List<List<Long>> claimed) {
    Iterator<Point> totals = totals(right).iterator();
    List<CountFinder.Cell> cells = new ArrayList<>();
    int first = parts.subList(0, part).stream().mapToInt(List::size).sum();
    for (int g = first; g < first + parts.get(part).size(); g++) {
      List<Long> own = g < claimed.size() ? claimed.get(g) : List.of();
      for (Lane lane : groups.get(g).lanes()) {
        int end = lane.firstAnswer() + lane.answers();
        cells.add(
            new CountFinder.Cell(
                totals.next(),
                lane,
                groups.get(g).turnout().cast().get(lane.paper()),
                end <= own.size() ? own.subList(lane.firstAnswer(), end) : List.of()));
      }
    }
    return cells;
  }

  private int cells(int part) {
    return parts.get(part).stream().mapToInt(group -> group.lanes().size()).sum();
  }

  /** Total_l for each cell of a part, from t right openings of it. */
  private static List<Point> totals(List<Opening> right) {
    List<Scalar> lagrange = Sharing.lagrange(right.stream().map(Opening::authority).toList(), 0);
    List<List<Point>> opened = right.stream().map(one -> ((EscrowOpening) one).open()).toList();
    List<Point> totals = new ArrayList<>();
    for (int cell = 0; cell < opened.getFirst().size(); cell++) {
      MultiScalar total = new MultiScalar();
      for (int k = 0; k < opened.size(); k++) {
        total.add(lagrange.get(k), opened.get(k).get(cell));
      }
      totals.add(total.evaluate());
    }
    return totals;
  }

  private List<GroupCount> byGroup(List<List<Long>> byCell) {
    Iterator<List<Long>> cells = byCell.iterator();
    List<GroupCount> counts = new ArrayList<>();
    for (SectionGroup group : groups) {
      List<Long> yes = new ArrayList<>(Collections.nCopies(parameters.answers(), 0L));
      for (Lane lane : group.lanes()) {
        Collections.copy(yes.subList(lane.firstAnswer(), yes.size()), cells.next());
      }
      counts.add(new GroupCount(group.sections(), group.turnout(), yes));
    }
    return List.copyOf(counts);
  }
}
