package org.quorate.operations;

import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.ClusterStatus.Part;
import org.quorate.operations.Outlook.Service;
import org.quorate.protocol.definition.Definition;

/** A cluster's status for a terminal, with a line for each process. */
public final class StatusTable {
  private StatusTable() {}

  public static String of(Definition definition, ClusterStatus status) {
    return of(definition, status, Instant.now());
  }

  static String of(Definition definition, ClusterStatus status, Instant now) {
    List<String> lines = new ArrayList<>();
    lines.add(definition.title());
    lines.add(phase(definition, status));
    status.laterDeadlines().forEach(later -> lines.add(later.text(definition)));
    lines.add(
        status.size() == 0
            ? "Turnout unknown: no replica has answered with a log"
            : "Turnout " + DisplayText.turnout(status.ballots(), status.members()));
    StatusLines.summary(status.outlook().line()).ifPresent(lines::add);
    lines.addAll(outlook(definition, status, now));
    lines.add("");
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("node", "name", "part", "address", "state", "behind", "note"));
    for (Node node : status.authorities()) {
      addRows(rows, "authority", node, status.opened().contains(node.number()) ? "opened" : "");
    }
    for (Node node : status.replicas()) {
      addRows(rows, "replica", node, node.number() == status.leader() ? "leader" : "");
    }
    lines.addAll(align(rows));
    if (!status.problems().isEmpty() || !status.claims().isEmpty()) {
      lines.add("");
      lines.addAll(status.claims());
      lines.addAll(status.problems());
    }
    if (status.problems().stream().anyMatch(problem -> problem.endsWith(StatusLines.ADVICE))) {
      lines.add("For that, see `quorate election extend --help`.");
    }
    return lines.stream().map(SafeText::spelled).collect(joining("\n"));
  }

  private static List<String> outlook(Definition definition, ClusterStatus status, Instant now) {
    Outlook outlook = status.outlook();
    List<String> lines = new ArrayList<>();
    if (outlook.service() == Service.COUNTED || outlook.service() == Service.UNSEEN) {
      return lines;
    }
    lines.add(margin("Authorities", outlook.authorities(), status.authorities()));
    lines.add(margin("Replicas", outlook.replicas(), status.replicas()));
    if (outlook.onLastMargin() && status.problems().isEmpty()) {
      lines.add("No margin is left: one more failure stops the election.");
    }
    if (outlook.service() == Service.ENDED) {
      return lines;
    }
    switch (outlook.line().ending()) {
      case BEFORE_DEADLINE, IN_GRACE ->
          lines.add(
              "Those who wait now will be served before the grace period ends."
                  + (outlook.line().wouldOutlast(now, status.deadline(), definition.grace())
                      ? " If members keep coming this fast, the last will not be."
                      : ""));
      case AFTER_GRACE -> lines.add("The line will not be gone before the grace period ends.");
      case NO_LINE, STANDS_STILL -> {}
    }
    if (outlook.shutsOutBrowsers()) {
      lines.add("No member can vote in a browser, unless the page reaches the nodes by a relay.");
    }
    Map<String, Set<String>> refused = new TreeMap<>();
    Stream.concat(status.authorities().stream(), status.replicas().stream())
        .forEach(
            node ->
                outlook
                    .browsers()
                    .refusalOf(node)
                    .ifPresent(
                        why ->
                            refused
                                .computeIfAbsent(why, _ -> new LinkedHashSet<>())
                                .add(node.name())));
    refused.forEach(
        (why, names) ->
            lines.add("Browsers refuse %s: %s.".formatted(String.join(", ", names), why)));
    return lines;
  }

  private static String margin(String kind, Margin margin, List<Node> nodes) {
    String names =
        margin.failed().stream().map(n -> nodes.get(n - 1).name()).collect(joining(", "));
    return "%s: %d working, %d needed. %s%s"
        .formatted(
            kind,
            margin.working(),
            margin.needed(),
            margin.spare() < 0
                ? -margin.spare() + " must come back."
                : margin.spare() == 0 ? "None can fail." : margin.spare() + " more can fail.",
            names.isEmpty() ? "" : " Ring " + names + ".");
  }

  private static String phase(Definition d, ClusterStatus status) {
    return switch (status.phase()) {
      case NOT_OPEN -> "Opens " + Zones.startText(d.opens(), d.zone());
      case OPEN -> "Open until " + DisplayText.time(status.deadline(), d.zone());
      case CLOSING ->
          "Closing: the board closes from "
              + DisplayText.time(status.deadline().plus(d.grace()), d.zone());
      case CLOSED ->
          status.size() == 0
              ? "Closed"
              : "Closed: %d of %d authorities have opened, and the result needs %d right openings"
                  .formatted(status.opened().size(), d.authorities().size(), d.threshold());
    };
  }

  private static void addRows(List<List<String>> rows, String kind, Node node, String note) {
    for (Part part : node.parts()) {
      Long behind = part.behind();
      LineStatus line = part.line();
      rows.add(
          List.of(
              kind + " " + node.number(),
              node.name(),
              part.role(),
              part.address(),
              part.state().label(),
              behind == null ? "-" : DisplayText.count(behind),
              Stream.of(
                      note,
                      Objects.requireNonNullElse(part.cause(), ""),
                      line == null ? "" : StatusLines.note(line))
                  .filter(text -> !text.isEmpty())
                  .collect(joining("; "))));
    }
  }

  private static List<String> align(List<List<String>> rows) {
    String format =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(1))
            .mapToObj(width -> "%-" + width + "s")
            .collect(joining("  "));
    return rows.stream().map(row -> format.formatted(row.toArray()).stripTrailing()).toList();
  }
}
