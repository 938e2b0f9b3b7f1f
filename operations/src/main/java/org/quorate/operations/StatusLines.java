package org.quorate.operations;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.election.DisplayText;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.ClusterStatus.Part;
import org.quorate.operations.ClusterStatus.Phase;
import org.quorate.protocol.definition.Definition;

/**
 * What the servers' lines of members mean for the election. A member who waits long tries other
 * authorities, so the wait is that of the middle one. A few liars then cannot call for an
 * extension.
 */
record StatusLines(List<Node> authorities) {
  /** A line that has only just formed has not moved yet either. */
  private static final Duration STANDS_STILL_AFTER = Duration.ofSeconds(5);

  private static final String ADVICE =
      " Agree on a later close now: see `quorate election extend --help`.";

  private static Stream<LineStatus> lines(Node authority) {
    return authority.parts().stream().map(Part::line).filter(Objects::nonNull);
  }

  private static long members(LineStatus line) {
    return Math.max(0, line.waiting());
  }

  /** Long.MAX_VALUE if the line stands still. */
  private static long waitMs(LineStatus line) {
    if (members(line) == 0) {
      return 0;
    }
    return line.quotedWaitMs() >= 0
        ? line.quotedWaitMs()
        : line.longestWaitMs() < STANDS_STILL_AFTER.toMillis() ? 0 : Long.MAX_VALUE;
  }

  long members() {
    return authorities.stream().flatMap(StatusLines::lines).mapToLong(StatusLines::members).sum();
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
    return mostSay(authority, true);
  }

  /** Whether most of the other authorities that answered hear this one. */
  boolean mostHear(int authority) {
    return mostSay(authority, false);
  }

  private boolean mostSay(int authority, boolean silent) {
    List<Boolean> reports =
        authorities.stream()
            .filter(a -> a.number() != authority && lines(a).findAny().isPresent())
            .map(a -> lines(a).allMatch(line -> line.silent().contains(authority)))
            .toList();
    return 2 * reports.stream().filter(report -> report == silent).count() > reports.size();
  }

  /** Says so if the members who wait will not all be served in time. */
  Optional<String> problem(Definition definition, Phase phase, Instant deadline, Instant now) {
    if (phase != Phase.OPEN && phase != Phase.CLOSING) {
      return Optional.empty();
    }
    // The grace period serves only those who reached a server before the deadline.
    Instant end = phase == Phase.OPEN ? deadline : deadline.plus(definition.grace());
    return typical()
        .filter(line -> waitMs(line) > Math.max(0, Duration.between(now, end).toMillis()))
        .map(
            line ->
                waitMs(line) == Long.MAX_VALUE
                    ? "The line of members is not moving: %s. Unless that is mended soon, it will outlast the deadline.%s"
                        .formatted(shortage(line), ADVICE)
                    : "The line of members will outlast the deadline: the wait is about %s, and %s are left.%s"
                        .formatted(
                            length(waitMs(line)),
                            length(Duration.between(now, end).toMillis()),
                            ADVICE));
  }

  /** For the head of the table, if anyone waits. */
  Optional<String> summary() {
    long wait = typical().map(StatusLines::waitMs).orElse(0L);
    return members() == 0
        ? Optional.empty()
        : Optional.of(
            "Members waiting: "
                + DisplayText.count(members())
                + (wait == 0 || wait == Long.MAX_VALUE
                    ? ""
                    : ". One who comes now waits about " + length(wait)));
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
