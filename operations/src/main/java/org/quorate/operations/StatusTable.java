package org.quorate.operations;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.ClusterStatus.Part;
import org.quorate.protocol.definition.Definition;

/** A cluster's status for a terminal, with a line for each process. */
public final class StatusTable {
  private StatusTable() {}

  public static String of(Definition definition, ClusterStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add(definition.title());
    lines.add(phase(definition, status));
    status.laterDeadlines().forEach(later -> lines.add(later.text(definition)));
    lines.add(
        status.size() == 0
            ? "Turnout unknown: no replica has answered with a log"
            : "Turnout " + DisplayText.turnout(status.ballots(), status.members()));
    new StatusLines(status.authorities()).summary().ifPresent(lines::add);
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
    return lines.stream().map(SafeText::spelled).collect(joining("\n"));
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
