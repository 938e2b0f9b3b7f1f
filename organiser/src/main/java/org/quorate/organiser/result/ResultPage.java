package org.quorate.organiser.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.quorate.election.SafeText.html;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Breakdown;
import org.quorate.audit.PaperResult;
import org.quorate.audit.SectionTurnout;
import org.quorate.client.reading.Proceedings;
import org.quorate.client.site.HtmlTemplate;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.result.ElectionResult.Authority;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionCount.Decision;
import org.quorate.protocol.entries.Amendment;

/** The result for members, in one language: one HTML file, with no script and nothing to fetch. */
final class ResultPage {
  /** A question with more candidates than this may run over a page's end. */
  private static final int ROWS_KEPT_TOGETHER = 12;

  private final ElectionResult result;
  private final String language;
  private final ResultWords words;

  /** The language is one of the election's. It is empty if the election names none. */
  ResultPage(ElectionResult result, String language) throws IOException {
    this.result = result;
    this.language = language;
    this.words = new ResultWords(language, ZoneId.of(result.timeZone()));
  }

  /** With no {@code site}, the page cannot say where the record is. */
  String text(String style, @Nullable URI site) throws IOException {
    String title = inLanguage(result.title(), result.translations());
    Map<String, String> slots = new HashMap<>();
    words.all().forEach((key, text) -> slots.put(key, html(text)));
    slots.put("title", html(title));
    slots.put("style", style);
    slots.put("heading", signed(title));
    slots.put("account", html(account()));
    slots.put("turnout", html(turnout() + weights() + paperNote()));
    slots.put("sections", channels() + sections());
    slots.put(
        "questions",
        result.questions().stream().map(q -> question(q, q.count(), true)).collect(joining()));
    slots.put("authorities", result.authorities().stream().map(this::authority).collect(joining()));
    slots.put(
        "declaration", html(words.text("report.declare", Map.of("ballots", result.ballots()))));
    Map<String, ?> needed =
        Map.of("threshold", result.threshold(), "authorities", result.authorities().size());
    slots.put("counting", html(words.text("report.counting", needed)));
    slots.put(
        "registrars",
        html(words.text(result.registrars() == 2 ? "report.registrars" : "report.registrar")));
    slots.put("election", result.election());
    slots.put("record", site == null ? "RECORD" : html(within(site, "record/")));
    slots.put(
        "links",
        site == null
            ? ""
            : link(site, "record/checkpoint", "audit.head")
                + link(site, "receipt.html", "check.title"));
    slots.put("closeSize", words.number(result.closeSize()));
    slots.put("closeRoot", html(result.closeRoot()));
    try (InputStream in = ResultPage.class.getResourceAsStream("result.html")) {
      return HtmlTemplate.fill(new String(Objects.requireNonNull(in).readAllBytes(), UTF_8), slots);
    }
  }

  /** The address is shown too, since the page may be printed. */
  private String link(URI site, String file, String label) {
    String address = html(within(site, file));
    return "<dt>%s</dt><dd><a href=\"%s\">%s</a></dd>\n"
        .formatted(html(words.text(label)), address, address);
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
  private String channels() {
    PaperResult paper = result.paper();
    if (paper == null) {
      return "";
    }
    String signed =
        words.text("paper.unverified", Map.of("time", words.opening(paper.signedAt())))
            + (paper.deputyAppointedBy().isEmpty() ? "" : " " + words.text("paper.deputy"));
    return part(
            words.text("result.online"),
            ballots(result.ballots() - paper.ballots()),
            paper.online())
        + part(words.text("result.paper"), ballots(paper.ballots()) + " " + signed, paper.paper());
  }

  private String ballots(long count) {
    return words.text("result.ballots", Map.of("ballots", count));
  }

  /** Some of the ballots' figures, which decide nothing. */
  private String part(String heading, String about, List<Breakdown.Figures> figures) {
    StringBuilder part =
        new StringBuilder(
            "<h2><bdi>%s</bdi></h2>\n<p>%s</p>\n".formatted(html(heading), html(about)));
    for (Breakdown.Figures own : figures) {
      QuestionResult total = result.questions().get(own.number() - 1);
      part.append(question(total, own.count(total.count().rule()), false));
    }
    return part.toString();
  }

  /** Each section's turnout, and then each group's votes. */
  private String sections() {
    Breakdown all = result.breakdown();
    if (all == null || all.sections().size() == 1) {
      return "";
    }
    StringBuilder page =
        new StringBuilder(
            "<h2>%s</h2>\n<table>\n<tbody>\n".formatted(html(words.text("result.sections"))));
    for (SectionTurnout s : all.sections()) {
      page.append(
          "<tr><th scope=\"row\"><bdi>%s</bdi></th><td>%s</td></tr>\n"
              .formatted(html(s.name()), html(turnoutOf(s.ballots(), s.members(), 0))));
    }
    page.append("</tbody>\n</table>\n");
    for (Breakdown.Opened group : all.groups()) {
      String about =
          turnoutOf(group.ballots(), group.members(), 0)
              + (all.weighted()
                  ? " " + words.text("result.weighted", Map.of("cast", group.weight()))
                  : "")
              + (group.sections().size() > 1
                  ? " " + words.text("result.merged", Map.of("minimum", all.minimumGroup()))
                  : "");
      String channel =
          group.channel() == null ? "" : " – " + words.text("result." + group.channel());
      page.append(part(String.join(" + ", group.sections()) + channel, about, group.questions()));
    }
    return page.toString();
  }

  private String turnoutOf(long ballots, long members, long quorum) {
    return "%s (%s)."
        .formatted(
            words.text("status.ballots", Map.of("ballots", ballots, "members", members)),
            words.turnout(ballots, members, quorum));
  }

  /**
   * A table, whose head a browser repeats on each page. A name and its votes share a row. Only the
   * whole election's count {@code decides}.
   */
  private String question(QuestionResult q, QuestionCount count, boolean decides) {
    List<QuestionResult.Option> options = q.options();
    StringBuilder rows = new StringBuilder();
    List<String> notes = new ArrayList<>();
    if (options == null) {
      rows.append(row(count, 0, html(words.text("questions.yes")), ""));
      rows.append(row(count, 1, html(words.text("questions.no")), ""));
    } else {
      for (int o : count.byVotes()) {
        String name = signed(inLanguage(options.get(o).text(), options.get(o).translations()));
        rows.append(row(count, o, name, decides ? decision(count, o) : ""));
      }
    }
    if (decides) {
      notes.add(words.rule(count.rule()));
      if (count.rule().method() == CountingMethod.SCHULZE) {
        notes.add(words.text("result.paths"));
      }
      if (q.sections() != null) {
        notes.add(words.text("result.some", Map.of("cast", count.cast())));
      }
      PaperResult paper = result.paper();
      if (paper != null && paper.withheld().contains(q.number())) {
        notes.addFirst(words.text("paper.withheld", Map.of("minimum", paper.minimumGroup())));
      }
    }
    if (q.mayAbstain()) {
      notes.add(words.text("result.abstained", Map.of("count", count.abstain())));
    }
    if (count.spoilt() > 0) {
      notes.add(words.text("result.spoilt", Map.of("count", count.spoilt())));
    }
    return """
        <section class="%s">
        <table class="votes">
        <thead><tr><td colspan="3"><div><h3>%d. %s</h3>%s</div></td></tr></thead>
        <tbody>
        %s</tbody>
        </table>
        <p class="note">%s</p>%s
        </section>
        """
        .formatted(
            count.votes().size() > ROWS_KEPT_TOGETHER ? "question" : "question whole",
            q.number(),
            signed(inLanguage(q.text(), q.translations())),
            decides && options == null ? decision(count, 0) : "",
            rows,
            html(String.join(" ", notes)),
            options == null || count.table().isEmpty() ? "" : table(options, count));
  }

  /** The pairwise table, or how often each score was given. */
  private String table(List<QuestionResult.Option> options, QuestionCount count) {
    boolean ranked = count.rule().method().isRanked();
    StringBuilder table =
        new StringBuilder(
            "\n<table class=\"grid whole\">\n<caption>%s</caption>\n<tr><td></td>"
                .formatted(html(words.text(ranked ? "result.pairwise" : "result.scores"))));
    IntFunction<String> label = c -> ranked ? "(" + (c + 1) + ")" : words.number(c);
    int columns = count.table().getFirst().size();
    for (int c = 0; c < columns; c++) {
      table.append("<th scope=\"col\">%s</th>".formatted(label.apply(c)));
    }
    for (int o = 0; o < options.size(); o++) {
      String name = signed(inLanguage(options.get(o).text(), options.get(o).translations()));
      table.append(
          "</tr>\n<tr><th scope=\"row\">%s%s</th>"
              .formatted(ranked ? "(" + (o + 1) + ") " : "", name));
      for (int c = 0; c < columns; c++) {
        table.append(
            "<td data-column=\"%s\">%s</td>"
                .formatted(
                    label.apply(c),
                    ranked && c == o ? "–" : words.number(count.table().get(o).get(c))));
      }
    }
    return table + "</tr>\n</table>";
  }

  /** The bar is in SVG, which browsers print even with backgrounds off. */
  private String row(QuestionCount count, int index, String name, String decision) {
    long votes = count.votes().get(index);
    String share =
        switch (count.rule().method()) {
          case VOTES ->
              count.voting() == 0
                  ? ""
                  : words.share(votes, count.voting(), count.rule().majority());
          case SCORE, BORDA, SCHULZE -> "";
        };
    String figure =
        switch (count.rule().method()) {
          case VOTES -> words.number(votes);
          case SCORE, BORDA -> html(words.text("result.points", Map.of("count", votes)));
          case SCHULZE -> html(words.text("result.beats", Map.of("count", votes)));
        };
    return """
        <tr><th scope="row">%s<svg aria-hidden="true"><rect width="100%%" height="100%%"/><rect class="votes" width="%s%%" height="100%%"/></svg></th>\
        <td class="figure"><span>%s</span> <span class="note">%s</span></td><td class="decision">%s</td></tr>
        """
        .formatted(name, DisplayText.percent(votes, count.mostPossible()), figure, share, decision);
  }

  private String decision(QuestionCount count, int index) {
    boolean won = count.decisions().get(index) == Decision.CARRIED;
    return "<strong class=\"%s\">%s</strong>"
        .formatted(won ? "won" : "other", html(words.text("result." + count.decisionWord(index))));
  }

  private String authority(Authority a) {
    String part =
        words.text(a.used() ? "report.used" : a.opened() ? "report.unused" : "report.unopened");
    if (a.excluded()) {
      String positions = a.evidence().stream().map(Object::toString).collect(joining(", "));
      part =
          words.text("report.excluded", Map.of("positions", positions))
              + (a.used() ? " " + words.text("report.usedAfterAll") : "");
    }
    return "<tr><th scope=\"row\">%d. <bdi>%s</bdi></th><td>%s</td></tr>\n"
        .formatted(a.number(), html(a.name()), html(part));
  }

  private String inLanguage(String first, @Nullable Map<String, String> translations) {
    return translations == null ? first : translations.getOrDefault(language, first);
  }

  /** A text of the definition, marked with its language and kept to its own direction. */
  private String signed(String text) {
    String lang = language.isEmpty() ? "" : " lang=\"" + html(language) + "\"";
    return "<bdi" + lang + ">" + html(text) + "</bdi>";
  }
}
