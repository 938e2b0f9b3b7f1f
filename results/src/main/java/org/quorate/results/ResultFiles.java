package org.quorate.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Breakdown;
import org.quorate.audit.BreakdownText;
import org.quorate.audit.PaperResult;
import org.quorate.audit.SectionTurnout;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import org.quorate.memberlist.Csv;
import org.quorate.protocol.definition.QuestionCount;
import tools.jackson.core.JacksonException;

/** A result for programs, for spreadsheets, for print and for a terminal. */
public final class ResultFiles {
  private static final String JSON = "result.json";

  private ResultFiles() {}

  /** It replaces only the files of this election's result. */
  public static List<Path> write(ElectionResult result, Path dir) throws IOException {
    return write(result, "", null, dir);
  }

  /** The same, with the CSS of the organiser's logo and colour, and links to the voting site. */
  public static List<Path> write(ElectionResult result, String style, @Nullable URI site, Path dir)
      throws IOException {
    String json = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(result) + "\n";
    Map<Path, byte[]> files = new LinkedHashMap<>();
    files.put(dir.resolve(JSON), json.getBytes(UTF_8));
    files.put(dir.resolve("result.csv"), csv(result));
    Breakdown breakdown = result.breakdown();
    if (breakdown != null) {
      files.put(
          dir.resolve("sections.csv"), BreakdownSheets.sections(breakdown, result.paper() != null));
      files.put(
          dir.resolve("groups.csv"),
          BreakdownSheets.groups(breakdown, result.questions(), result.paper() != null));
    }
    files.put(dir.resolve("result.html"), page(result, result.language(), style, site));
    Map<String, String> others = Objects.requireNonNullElse(result.translations(), Map.of());
    for (String language : others.keySet()) {
      files.put(dir.resolve("result." + language + ".html"), page(result, language, style, site));
    }
    Optional<Path> inTheWay = files.keySet().stream().filter(Files::exists).findFirst();
    if (inTheWay.isPresent() && !isOf(result.election(), dir.resolve(JSON))) {
      throw new IllegalArgumentException(
          inTheWay.get() + " is not part of this election's result. Choose another folder.");
    }
    for (var file : files.entrySet()) {
      PendingFile.replace(file.getKey(), file.getValue());
    }
    return List.copyOf(files.keySet());
  }

  private static boolean isOf(String election, Path json) {
    try {
      return Json.MAPPER.readTree(json).path("election").asString("").equals(election);
    } catch (JacksonException absentOrAnotherKind) {
      return false;
    }
  }

  private static byte[] page(
      ElectionResult result, String language, String style, @Nullable URI site) throws IOException {
    return new ResultPage(result, language).text(style, site).getBytes(UTF_8);
  }

  public static String text(ElectionResult result) {
    List<String> lines = new ArrayList<>();
    lines.add(result.title());
    lines.add("Election id " + result.election());
    lines.addAll(result.notes());
    lines.add(
        "Turnout " + DisplayText.turnout(result.ballots(), result.members(), result.quorum()));
    lines.addAll(BreakdownText.quorum(result.ballots(), result.quorum()));
    lines.addAll(
        BreakdownText.lines(
            result.questions().stream().map(QuestionResult::text).toList(),
            result.questions().stream().map(QuestionResult::count).toList(),
            result.breakdown(),
            result.paper(),
            result.few()));
    result.authorities().stream()
        .filter(ElectionResult.Authority::excluded)
        .forEach(
            a ->
                lines.add(
                    "Excluded for a wrong opening: authority %d (%s)"
                        .formatted(a.number(), a.name())));
    return lines.stream().map(SafeText::spelled).collect(joining("\n"));
  }

  /**
   * A figure of those who were asked the question: {@code ofAll}, unless only some sections were.
   */
  private static long amongAsked(
      QuestionResult q, ElectionResult result, ToLongFunction<SectionTurnout> figure, long ofAll) {
    List<String> asked = q.sections();
    Breakdown breakdown = result.breakdown();
    return asked == null || breakdown == null
        ? ofAll
        : breakdown.sections().stream()
            .filter(s -> asked.contains(s.name()))
            .mapToLong(figure)
            .sum();
  }

  /** A row for each motion and each option. An option's votes stand under yes. */
  private static byte[] csv(ElectionResult result) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    List<String> headings =
        new ArrayList<>(
            List.of(
                "number",
                "question",
                "yes",
                "no",
                "ballots",
                "members",
                "abstain",
                "decision",
                "majority",
                "option",
                "ended_by",
                "ended_at"));
    PaperResult paper = result.paper();
    if (paper != null) {
      headings.addAll(
          List.of("online_yes", "online_no", "paper_yes", "paper_no", "paper", "spoilt"));
    }
    Csv csv = new Csv(bytes, Csv.Reader.SPREADSHEET, headings.toArray(String[]::new));
    for (QuestionResult q : result.questions()) {
      QuestionCount count = q.count();
      boolean motion = !count.rule().hasOptions();
      long ballots = amongAsked(q, result, SectionTurnout::ballots, result.ballots());
      long members = amongAsked(q, result, SectionTurnout::members, result.members());
      for (int row = 0; row < count.decisions().size(); row++) {
        List<Object> cells =
            new ArrayList<>(
                List.of(
                    q.number(),
                    q.text(),
                    count.votes().get(row),
                    motion ? count.votes().get(1) : "",
                    ballots,
                    members,
                    q.abstain(),
                    count.decisions().get(row),
                    Objects.<Object>requireNonNullElse(q.method(), q.majority()),
                    motion ? "" : count.rule().options().get(row),
                    result.endedBy().name().toLowerCase(Locale.ROOT),
                    Objects.<Object>requireNonNullElse(result.endedAt(), "")));
        if (paper != null) {
          cells.addAll(yesAndNo(paper.online(), q, row));
          cells.addAll(yesAndNo(paper.paper(), q, row));
          cells.addAll(
              paper.withheld().contains(q.number())
                  ? List.of("withheld", "")
                  : List.of("not verified", q.spoilt()));
        }
        csv.row(cells.toArray());
      }
    }
    csv.flush();
    return bytes.toByteArray();
  }

  private static List<Object> yesAndNo(List<Breakdown.Figures> all, QuestionResult q, int row) {
    return all.stream()
        .filter(own -> own.number() == q.number())
        .map(
            own ->
                List.<Object>of(
                    own.votes().get(row), q.options() == null ? own.votes().get(1) : ""))
        .findFirst()
        .orElse(List.of("", ""));
  }
}
