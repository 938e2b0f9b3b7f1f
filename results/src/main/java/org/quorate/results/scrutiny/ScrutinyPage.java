package org.quorate.results.scrutiny;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.results.scrutiny.Scrutiny.Spell;
import org.quorate.voter.site.HtmlFile;

/**
 * A {@link Scrutiny} in English, as a page to print and as text. Both are functions of it alone.
 */
public final class ScrutinyPage {
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

  /** The figures in the file have them all. */
  private static final int MOST_ROWS = 200;

  /** With the 3 s that the desk takes to notice, it is as long as a member's request may take. */
  private static final Duration STALL = Duration.ofSeconds(5);

  private record Part(String heading, String source, String note, List<Row> rows) {}

  private record Row(String label, String value) {}

  private final Scrutiny report;
  private final ZoneId zone;

  public ScrutinyPage(Scrutiny report) {
    this.report = report;
    zone = ZoneId.of(report.proven().timeZone());
  }

  String html() {
    return HtmlFile.template(ScrutinyPage.class, "report")
        .execute(
            Map.of(
                "title", report.proven().title(),
                "election", report.proven().election(),
                "made", time(report.made()),
                "zone", zone.getId(),
                "parts", parts().stream().map(ScrutinyPage::model).toList()));
  }

  private static Map<String, Object> model(Part part) {
    return Map.of(
        "heading", part.heading,
        "source", part.source,
        "note", part.note,
        "rows",
            part.rows.stream().map(row -> Map.of("label", row.label, "value", row.value)).toList());
  }

  public String text() {
    List<String> lines =
        new ArrayList<>(List.of(report.proven().title() + " (times in " + zone + ")"));
    for (Part part : parts()) {
      lines.add("");
      lines.add("%s [%s]".formatted(part.heading, part.source));
      part.rows.forEach(row -> lines.add("  " + row.label + ": " + row.value));
      if (!part.note.isEmpty()) {
        lines.add("  (" + part.note + ")");
      }
    }
    return lines.stream().map(SafeText::spelled).collect(joining("\n"));
  }

  private List<Part> parts() {
    Scrutiny.Proven proven = report.proven();
    Scrutiny.DesksWord desk = report.desk();
    List<Part> parts = new ArrayList<>(List.of(vote(proven)));
    proven.questions().forEach(question -> parts.add(question(question, proven.isWeighted())));
    parts.add(
        proven(
            "Changes to the roll",
            "",
            List.of(
                count("Codes replaced", proven.amendments().replaced()),
                count("Late members added", proven.amendments().added()),
                count("Members revoked", proven.amendments().revoked()))));
    parts.add(
        said(
            "Codes",
            "A mail that the server took may still not have arrived. A letter was made, and may not have been posted.",
            List.of(
                count("Codes mailed", desk.codes().mailed()),
                count("Mails that failed, reminders included", desk.codes().failed()),
                count("Mails whose fate is not known", desk.codes().unknown()),
                count("Letters made", desk.codes().letters()),
                count("First codes with neither a mail nor a letter", desk.codes().neither()))));
    parts.add(outages(desk.stopped()));
    parts.add(
        spells(
            "When no node answered the desk",
            "All were down, or the desk was cut off from them.",
            desk.unseen()));
    parts.add(
        spells(
            "When the desk was not watching",
            "It knows nothing of these times.",
            desk.unwatched()));
    parts.add(delays(desk.longestWaits()));
    return parts;
  }

  private Part vote(Scrutiny.Proven proven) {
    List<Row> rows = new ArrayList<>();
    rows.add(new Row("Opened", time(proven.opens())));
    rows.add(new Row("Deadline as first set", time(proven.closes())));
    if (proven.deadline().isAfter(proven.closes())) {
      rows.add(new Row("Deadline as extended", time(proven.deadline())));
    }
    Instant ended = proven.endedAt();
    if (ended != null && ended.isBefore(proven.deadline())) {
      rows.add(new Row("Closed early by the officer", time(ended)));
    }
    rows.add(count("Members at the close", proven.members()));
    rows.add(count("Ballots", proven.ballots()));
    if (proven.quorum() > 0) {
      rows.add(count("Ballots needed for the quorum", proven.quorum()));
    }
    if (proven.isWeighted()) {
      rows.add(count("Their weight", proven.weight()));
    }
    if (proven.quorumWeight() > 0) {
      rows.add(count("Weight needed for the quorum", proven.quorumWeight()));
    }
    rows.add(new Row("The log's root at the close", proven.closeRoot()));
    return proven("The vote", "", rows);
  }

  private static Part question(Scrutiny.Question question, boolean isWeighted) {
    List<Row> rows = new ArrayList<>();
    for (Scrutiny.Line line : question.lines()) {
      String decision = line.decision().isEmpty() ? "" : " (" + line.decision() + ")";
      rows.add(new Row(line.answer(), DisplayText.count(line.votes()) + decision));
    }
    Long margin = question.margin();
    rows.add(
        new Row(
            "Margin: the "
                + (isWeighted ? "least weight of" : "fewest")
                + " further ballots that could change this",
            margin == null ? "not defined" : DisplayText.count(margin)));
    return proven(question.text(), isWeighted ? "These figures are weights." : "", rows);
  }

  private Part outages(List<Spell> all) {
    List<Spell> lasting = all.stream().filter(one -> one.length().compareTo(STALL) >= 0).toList();
    Part part =
        spells(
            "When members could not vote",
            "Too few nodes worked together. Each time may be up to 5 s late. Nobody can count the members who gave up.",
            lasting);
    part.rows.add(
        count("Stalls of under 5 s, which a voting page waits out", all.size() - lasting.size()));
    return part;
  }

  private Part delays(List<Scrutiny.Wait> worst) {
    List<Row> rows = new ArrayList<>();
    for (Scrutiny.Wait one : worst) {
      String estimate = length(Duration.ofMillis(one.longestMs()));
      rows.add(
          new Row(
              between(one.spell()),
              "lasted %s, estimated wait %s".formatted(length(one.spell().length()), estimate)));
    }
    return said(
        "The worst delays",
        "No server sees the whole of a member's wait, so this report cannot say how long anyone waited. "
            + "A member may have waited less than the estimate, or all through a delay and longer. "
            + "The estimate is the middle authority's greatest forecast for the wait at home, in its line and for a receipt."
            + (report.version() > 1 ? " An outage counts as a wait of its own length." : ""),
        rows.isEmpty() ? List.of(new Row("Estimates of 5 s or more", "none")) : rows);
  }

  private Part spells(String heading, String note, List<Spell> all) {
    List<Row> rows = new ArrayList<>();
    all.stream()
        .limit(MOST_ROWS)
        .forEach(one -> rows.add(new Row(between(one), length(one.length()))));
    if (all.size() > MOST_ROWS) {
      rows.add(count("Later spells, not listed", all.size() - MOST_ROWS));
    }
    Duration total = all.stream().map(Spell::length).reduce(Duration.ZERO, Duration::plus);
    rows.add(new Row("In all", all.isEmpty() ? "none" : length(total)));
    return said(heading, note, rows);
  }

  private static Part proven(String heading, String note, List<Row> rows) {
    return new Part(heading, "proven by the public record", note, rows);
  }

  private static Part said(String heading, String note, List<Row> rows) {
    return new Part(heading, "the desk's word", note, rows);
  }

  private static Row count(String label, long number) {
    return new Row(label, DisplayText.count(number));
  }

  private String between(Spell spell) {
    return time(spell.from()) + " to " + time(spell.to());
  }

  private String time(Instant at) {
    return TIME.format(Zones.at(at, zone));
  }

  private static String length(Duration span) {
    long seconds = Math.ceilDiv(span.toMillis(), 1000);
    return (seconds < 3600 ? "" : seconds / 3600 + " h ")
        + (seconds < 60 ? "" : seconds / 60 % 60 + " min ")
        + seconds % 60
        + " s";
  }
}
