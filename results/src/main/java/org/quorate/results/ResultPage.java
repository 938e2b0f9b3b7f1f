package org.quorate.results;

import static java.util.stream.Collectors.joining;

import com.samskivert.mustache.Template;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Breakdown;
import org.quorate.audit.PaperResult;
import org.quorate.boardclient.reading.Proceedings;
import org.quorate.protocol.entries.Amendment;
import org.quorate.results.ElectionResult.Authority;
import org.quorate.voter.site.HtmlFile;
import org.quorate.voter.site.ResultWords;

/** The result for members, in one language: one HTML file, with no script and nothing to fetch. */
final class ResultPage {
  private static final Template PAGE = HtmlFile.template(ResultPage.class, "result");

  private static final int TITLE_CHARS_IN_THE_MARGIN = 80;

  /** Some of the ballots, whose figures decide nothing. */
  record Part(String heading, String about, List<QuestionTables.Table> tables) {}

  record Line(String name, String says) {}

  private final ElectionResult result;
  private final String language;
  private final ResultWords words;
  private final QuestionTables tables;

  /** The language is one of the election's. It is empty if the election names none. */
  ResultPage(ElectionResult result, String language) throws IOException {
    this.result = result;
    this.language = language;
    words = new ResultWords(language, ZoneId.of(result.timeZone()));
    tables = new QuestionTables(result, language, words);
  }

  /** With no {@code site}, the page cannot say where the record is. */
  String text(String style, @Nullable URI site) {
    String title = tables.inLanguage(result.title(), result.translations());
    Map<String, Object> model = new HashMap<>(words.all());
    model.put("title", title);
    model.put("marginTitle", inCss(title));
    model.put("language", language);
    model.put("style", style);
    model.put("account", account());
    model.put("turnout", turnout() + weights() + paperNote());
    model.put("totals", result.questions().stream().map(tables::total).toList());
    model.put("declaration", words.text("report.declare", Map.of("ballots", result.ballots())));
    model.put("channels", channels());
    Breakdown all = result.breakdown();
    boolean hasSections = all != null && all.sections().size() > 1;
    model.put("hasSections", hasSections);
    if (all != null && hasSections) {
      model.put(
          "sections",
          all.sections().stream()
              .map(s -> new Line(s.name(), turnoutOf(s.ballots(), s.members(), 0)))
              .toList());
      model.put("groups", groups(all));
    }
    model.put(
        "secrecy",
        words.text(all != null && all.weighted() ? "result.secrecy.weighted" : "result.secrecy"));
    model.put("authorities", result.authorities().stream().map(this::authority).toList());
    Map<String, ?> needed =
        Map.of("threshold", result.threshold(), "authorities", result.authorities().size());
    model.put("counting", words.text("report.counting", needed));
    model.put(
        "registrars",
        words.text(result.registrars() == 2 ? "report.registrars" : "report.registrar"));
    model.put("election", result.election());
    model.put("record", site == null ? "RECORD" : within(site, "record/"));
    model.put(
        "links",
        site == null
            ? List.of()
            : List.of(
                new Line(words.text("audit.head"), within(site, "record/checkpoint")),
                new Line(words.text("check.title"), within(site, "receipt.html"))));
    model.put("closeSize", words.number(result.closeSize()));
    model.put("closeRoot", result.closeRoot());
    return PAGE.execute(model);
  }

  /** Every character by its number, so that none can end a style sheet's string. */
  private static String inCss(String title) {
    boolean isLong = title.codePointCount(0, title.length()) > TITLE_CHARS_IN_THE_MARGIN;
    return title
            .codePoints()
            .limit(TITLE_CHARS_IN_THE_MARGIN)
            .mapToObj(c -> "\\" + Integer.toHexString(c))
            .collect(joining())
        + (isLong ? "…" : "");
  }

  /** The site may be given as its folder, with or without a slash, or as one of its pages. */
  private static String within(URI site, String file) {
    return site.toString().replaceFirst("(/|/[^/?]*\\.html)?(\\?.*)?$", "") + "/" + file;
  }

  /** When voting opened, how it ended, and any changes to the roll. */
  private String account() {
    List<String> sentences = new ArrayList<>();
    sentences.add(words.text("report.opened", Map.of("opens", words.opening(result.opens()))));
    Instant endedAt = result.endedAt();
    Map<String, String> times =
        Map.of(
            "time", words.closing(Objects.requireNonNullElse(endedAt, result.deadline())),
            "scheduled", words.closing(result.closes()),
            "closes", words.closing(result.deadline()));
    boolean extended = result.deadline().isAfter(result.closes());
    if (result.endedBy() == Proceedings.EndedBy.DEADLINE) {
      sentences.add(words.text(extended ? "ended.extended" : "ended.scheduled", times));
    } else {
      String timed =
          endedAt != null && endedAt.isBefore(result.deadline()) ? "report.early" : "ended.officer";
      sentences.add(words.text(endedAt == null ? "ended.officer.untimed" : timed, times));
      sentences.add(words.text(extended ? "ended.moved" : "ended.due", times));
    }
    Amendment.Counts roll = result.amendments();
    if (!roll.equals(Amendment.Counts.NONE)) {
      sentences.add(
          words.text(
              "report.amended",
              Map.of(
                  "replaced", roll.replaced(), "added", roll.added(), "revoked", roll.revoked())));
    }
    return String.join(" ", sentences);
  }

  private String turnout() {
    String turnout = turnoutOf(result.ballots(), result.members(), result.quorum());
    String key = result.ballots() >= result.quorum() ? "result.quorate" : "result.inquorate";
    return result.quorum() == 0
        ? turnout
        : turnout + " " + words.text(key, Map.of("quorum", result.quorum()));
  }

  private String weights() {
    Breakdown all = result.breakdown();
    if (all == null) {
      return "";
    }
    Map<String, ?> values = Map.of("cast", all.weight(), "quorum", all.quorumWeight());
    String quorum =
        all.weight() >= all.quorumWeight() ? "result.quorate.weight" : "result.inquorate.weight";
    return (all.weighted() ? " " + words.text("result.weighted", values) : "")
        + (all.quorumWeight() > 0 ? " " + words.text(quorum, values) : "");
  }

  private String paperNote() {
    PaperResult paper = result.paper();
    return paper == null
        ? ""
        : " "
            + words.text(
                "paper.total",
                Map.of("online", result.ballots() - paper.ballots(), "paper", paper.ballots()));
  }

  /** The online ballots' figures, and then the paper ballots'. */
  private List<Part> channels() {
    PaperResult paper = result.paper();
    if (paper == null) {
      return List.of();
    }
    List<String> about = new ArrayList<>(List.of(ballots(paper.ballots())));
    about.add(words.text("paper.unverified", Map.of("time", words.opening(paper.signedAt()))));
    if (!paper.deputyAppointedBy().isEmpty()) {
      about.add(words.text("paper.deputy"));
    }
    if (!paper.withheld().isEmpty()) {
      String numbers = paper.withheld().stream().map(Object::toString).collect(joining(", "));
      about.add(words.text("paper.missing", Map.of("numbers", numbers)));
    }
    String online = channel(Breakdown.ONLINE);
    String onPaper = channel(Breakdown.ON_PAPER);
    return List.of(
        new Part(
            online,
            ballots(result.ballots() - paper.ballots()),
            tables.part(online, paper.online(), result.few().online())),
        new Part(
            onPaper,
            String.join(" ", about),
            tables.part(onPaper, paper.paper(), result.few().paper())));
  }

  private String channel(String name) {
    return words.text(name.equals(Breakdown.ON_PAPER) ? "report.paper" : "result.online");
  }

  private String ballots(long count) {
    return words.text("result.ballots", Map.of("ballots", count));
  }

  private List<Part> groups(Breakdown all) {
    List<Part> parts = new ArrayList<>();
    for (Breakdown.Opened group : all.groups()) {
      List<String> names = group.sections();
      String about =
          turnoutOf(group.ballots(), group.members(), 0)
              + (all.weighted()
                  ? " " + words.text("result.weighted", Map.of("cast", group.weight()))
                  : "")
              + (names.size() > 1
                  ? " " + words.text("result.merged", Map.of("minimum", all.minimumGroup()))
                  : "");
      String channel = group.channel() == null ? "" : " – " + channel(group.channel());
      String whose = QuestionTables.inHead(names) + channel;
      // The figures of a group that has every ballot are the totals.
      List<Breakdown.Figures> figures =
          group.ballots() == result.ballots() ? List.of() : group.questions();
      parts.add(
          new Part(
              String.join(" + ", names) + channel,
              about,
              tables.part(whose, figures, result.few().inGroup(parts.size()))));
    }
    return parts;
  }

  private String turnoutOf(long ballots, long members, long quorum) {
    return "%s (%s)."
        .formatted(
            words.text("status.ballots", Map.of("ballots", ballots, "members", members)),
            words.turnout(ballots, members, quorum));
  }

  private Line authority(Authority a) {
    String part =
        words.text(a.used() ? "report.used" : a.opened() ? "report.unused" : "report.unopened");
    if (a.excluded()) {
      String positions = a.evidence().stream().map(Object::toString).collect(joining(", "));
      part =
          words.text("report.excluded", Map.of("positions", positions))
              + (a.used() ? " " + words.text("report.usedAfterAll") : "");
    }
    return new Line(a.name(), part);
  }
}
