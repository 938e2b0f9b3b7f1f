package org.quorate.operations;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.election.DisplayText;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.ClusterStatus.Part;
import org.quorate.operations.ClusterStatus.Phase;
import org.quorate.operations.LineForecast.Ending;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.lights.Light;

/**
 * What the servers' lines of members mean for the election. A member who waits long tries other
 * authorities, so the wait is that of the middle one. A few liars then cannot call for an
 * extension.
 */
record StatusLines(List<Node> authorities) {
  /** A line that has only just formed has not moved yet either. */
  private static final Duration STANDS_STILL_AFTER = Duration.ofSeconds(5);

  /** A shorter wait for a handshake comes and goes with no crowd. */
  private static final long PORT_LINE_MS = 2_000;

  static final String ADVICE = " Extend the vote now.";

  private static Stream<LineStatus> lines(Node authority) {
    return authority.parts().stream().map(Part::line).filter(Objects::nonNull);
  }

  private static long members(LineStatus line) {
    return Math.max(0, line.waiting());
  }

  /** Long.MAX_VALUE if the line stands still. */
  private static long waitMs(LineStatus line) {
    if (line.quotedWaitMs() >= 0) {
      return Math.min(line.quotedWaitMs(), Light.LONGEST);
    }
    return line.longestWaitMs() < STANDS_STILL_AFTER.toMillis()
        ? Math.max(0, line.longestWaitMs())
        : Long.MAX_VALUE;
  }

  private long members() {
    return authorities.stream().flatMap(StatusLines::lines).mapToLong(StatusLines::members).sum();
  }

  /**
   * Without one, a wait at home is only how far an outage has held the lights back. Members at a
   * standing service's port belong to no vote yet, so they show only in the quoted wait.
   */
  private boolean hasAnyLine() {
    return authorities.stream()
        .flatMap(StatusLines::lines)
        .anyMatch(
            line ->
                members(line) > 0 || line.quotedWaitMs() - line.longestWaitMs() >= PORT_LINE_MS);
  }

  /** The longest line of each authority that answered, and of those the middle one. */
  private Optional<LineStatus> typical() {
    Comparator<LineStatus> byWait = Comparator.comparingLong(StatusLines::waitMs);
    List<LineStatus> longest =
        authorities.stream().flatMap(a -> lines(a).max(byWait).stream()).sorted(byWait).toList();
    return longest.stream().skip(longest.size() / 2).findFirst();
  }

  /** Whether most of the other authorities that answered find this one silent. */
  boolean mostFindSilent(int authority) {
    return mostSay(authority, lines -> lines.allMatch(line -> line.silent().contains(authority)));
  }

  /** Whether most of the other authorities that answered hear this one. */
  boolean mostHear(int authority) {
    return mostSay(
        authority,
        lines ->
            lines.anyMatch(
                line ->
                    !line.silent().contains(authority) && !line.unreached().contains(authority)));
  }

  private boolean mostSay(int authority, Predicate<Stream<LineStatus>> says) {
    List<Boolean> reports =
        authorities.stream()
            .filter(a -> a.number() != authority && lines(a).findAny().isPresent())
            .map(a -> says.test(lines(a)))
            .toList();
    return 2 * reports.stream().filter(report -> report).count() > reports.size();
  }

  /** Whether so many find it silent that members pass it over, as they do by the lights. */
  boolean isOut(int authority, Definition definition) {
    return authorities.stream()
            .filter(a -> a.number() != authority && lines(a).findAny().isPresent())
            .filter(a -> lines(a).allMatch(line -> line.silent().contains(authority)))
            .count()
        >= definition.threshold();
  }

  LineForecast forecast(Definition definition, Instant deadline, Instant now) {
    LineStatus line = typical().orElse(LineStatus.NONE);
    // In a crowd, one server's line is often empty for a moment while thousands wait at home.
    long wait = hasAnyLine() ? waitMs(line) : 0;
    boolean standsStill = wait == Long.MAX_VALUE;
    long clearsIn = standsStill ? -1 : LineStatus.timeToServe(wait, line.load().growth());
    long left = Duration.between(now, deadline).toMillis();
    Ending ending;
    if (standsStill || wait == 0) {
      ending = standsStill ? Ending.STANDS_STILL : Ending.NO_LINE;
    } else if (clearsIn <= left) {
      ending = Ending.BEFORE_DEADLINE;
    } else {
      ending =
          clearsIn <= left + definition.grace().toMillis() ? Ending.IN_GRACE : Ending.AFTER_GRACE;
    }
    return new LineForecast(
        ending,
        members(),
        standsStill ? Math.clamp(line.longestWaitMs(), 0, Light.LONGEST) : wait,
        clearsIn,
        line.load().growth(),
        middle(LineStatus.Load::busy),
        middle(LineStatus.Load::receiptMs));
  }

  /** The mean of each authority's servers, and of those the middle one. */
  private int middle(ToIntFunction<LineStatus.Load> figure) {
    double[] means =
        authorities.stream()
            .flatMapToDouble(
                a -> lines(a).map(LineStatus::load).mapToInt(figure).average().stream())
            .sorted()
            .toArray();
    return means.length == 0 ? 0 : (int) Math.round(means[means.length / 2]);
  }

  /** Says so if the members who wait will not all be served in time. */
  Optional<String> problem(
      Definition definition, Phase phase, LineForecast line, Instant deadline, Instant now) {
    // The grace period serves only those whom a server knows to have come before the deadline.
    Ending late = phase == Phase.OPEN ? Ending.IN_GRACE : Ending.AFTER_GRACE;
    if ((phase != Phase.OPEN && phase != Phase.CLOSING) || line.ending().compareTo(late) < 0) {
      return Optional.empty();
    }
    Instant end = phase == Phase.OPEN ? deadline : deadline.plus(definition.grace());
    return Optional.of(
        line.ending() == Ending.STANDS_STILL
            ? "The line of members is not moving: %s. Unless that is mended soon, it will outlast the deadline.%s"
                .formatted(shortage(typical().orElseThrow()), ADVICE)
            : "The line of members will outlast the deadline: the wait is about %s, and %s are left.%s"
                .formatted(
                    length(line.clearsInMs()),
                    length(Duration.between(now, end).toMillis()),
                    ADVICE));
  }

  /** For the head of the table, if anyone waits. */
  static Optional<String> summary(LineForecast line) {
    return line.waiting() == 0
        ? Optional.empty()
        : Optional.of(
            "Members waiting: "
                + DisplayText.count(line.waiting())
                + (line.clearsInMs() <= 0
                    ? ""
                    : ". One who comes now waits about " + length(line.clearsInMs())));
  }

  /** For one server's row. */
  static String note(LineStatus line) {
    List<String> parts = new ArrayList<>();
    if (members(line) > 0) {
      parts.add(DisplayText.count(members(line)) + " waiting");
      parts.add("longest " + length(line.longestWaitMs()));
      parts.add(line.quotedWaitMs() < 0 ? "not moving" : "next " + length(line.quotedWaitMs()));
      parts.add(shortage(line));
    }
    if (line.shortOfSockets()) {
      parts.add("short of sockets");
    }
    if (!line.silent().isEmpty()) {
      parts.add(
          "finds silent: "
              + line.silent().stream().limit(32).map(String::valueOf).collect(joining(" ")));
    }
    return String.join(", ", parts);
  }

  private static String shortage(LineStatus line) {
    return switch (line.shortOf()) {
      case "cpu" -> "short of CPU";
      case "authorities" -> "masks are not coming from the authorities";
      case "board" -> "receipts are not coming from the board";
      default -> "cause unknown";
    };
  }

  private static String length(long millis) {
    long seconds = Math.ceilDiv(Math.max(0, millis), 1000);
    return seconds < 120 ? seconds + " s" : DisplayText.count(Math.ceilDiv(seconds, 60)) + " min";
  }
}
