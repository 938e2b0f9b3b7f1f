package org.quorate.organiser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.organiser.ElectionResult.Authority;
import org.quorate.protocol.Majority;
import org.quorate.protocol.QuestionCount;

/** The printable report: one HTML file, with no script and nothing to fetch. */
final class ResultPage {
  private static final Pattern SLOT = Pattern.compile("\\{\\{(\\w+)}}");

  private ResultPage() {}

  static String html(ElectionResult result) throws IOException {
    ZoneId zone = ZoneId.of(result.timeZone());
    Map<String, String> slots =
        Map.ofEntries(
            Map.entry("title", SafeText.html(result.title())),
            Map.entry("opens", Zones.startText(result.opens(), zone)),
            Map.entry("notes", SafeText.html(String.join(" ", result.notes()))),
            Map.entry("closes", DisplayText.time(result.closes(), zone)),
            Map.entry("turnout", DisplayText.turnout(result.ballots(), result.members())),
            Map.entry(
                "quorum",
                result.quorum() == 0
                    ? ""
                    : DisplayText.quorum(result.ballots(), result.quorum()) + "."),
            Map.entry("turnoutBar", bar(result.ballots(), result.members(), "absent", "")),
            Map.entry(
                "questions",
                result.questions().stream()
                    .map(q -> question(q, q.count(result.ballots())))
                    .collect(joining())),
            Map.entry("threshold", result.threshold() + " of the " + result.authorities().size()),
            Map.entry(
                "authorities",
                result.authorities().stream().map(ResultPage::authority).collect(joining())),
            Map.entry("election", result.election()),
            Map.entry("closeSize", DisplayText.count(result.closeSize())),
            Map.entry("closeRoot", SafeText.html(result.closeRoot())));
    try (InputStream in = ResultPage.class.getResourceAsStream("result.html")) {
      String template = new String(Objects.requireNonNull(in).readAllBytes(), UTF_8);
      // One pass, so that braces in a question's text are never taken for a slot.
      return SLOT.matcher(template)
          .replaceAll(
              slot -> Matcher.quoteReplacement(Objects.requireNonNull(slots.get(slot.group(1)))));
    }
  }

  private static String question(QuestionResult q, QuestionCount count) {
    StringBuilder html = new StringBuilder("<li>\n").append(words(q.text(), q.translations()));
    List<QuestionResult.Option> options = q.options();
    if (options == null) {
      html.append(row(count, 0, "Yes", share("No", count, 1)));
    } else {
      for (int o = 0; o < options.size(); o++) {
        String name = words(options.get(o).text(), options.get(o).translations());
        html.append("<div class=\"option\">" + name + row(count, o, "Votes", "") + "</div>\n");
      }
    }
    String abstained = q.mayAbstain() ? "Abstained: " + DisplayText.count(q.abstain()) + ". " : "";
    return html
        + "<p class=\"note\">%sRule: %s.</p>\n</li>\n".formatted(abstained, count.rule().summary());
  }

  private static String words(String text, @Nullable Map<String, String> translations) {
    StringBuilder html = new StringBuilder("<p dir=\"auto\">" + SafeText.html(text) + "</p>\n");
    if (translations != null) {
      translations.forEach(
          (language, other) ->
              html.append(
                  "<p class=\"note\" lang=\"%s\" dir=\"auto\">%s</p>\n"
                      .formatted(SafeText.html(language), SafeText.html(other))));
    }
    return html.toString();
  }

  /** The bar, votes and decision of a motion or an option. */
  private static String row(QuestionCount count, int index, String label, String against) {
    Majority majority = count.rule().majority();
    String at = DisplayText.percent(majority.numerator(), majority.denominator());
    String rest = count.voting() == 0 || against.isEmpty() ? "absent" : "no";
    return "%s\n<p class=\"counts\">%s <strong class=\"decision\">%s</strong> %s</p>\n"
        .formatted(
            bar(
                count.votes().get(index),
                count.voting(),
                rest,
                "<line x1=\"%s%%\" x2=\"%s%%\" y2=\"100%%\"/>".formatted(at, at)),
            share(label, count, index),
            count.decisions().get(index),
            against);
  }

  private static String share(String label, QuestionCount count, int index) {
    long votes = count.votes().get(index);
    return "<span>%s %s (%s%%)</span>"
        .formatted(
            label,
            DisplayText.count(votes),
            DisplayText.percent(votes, count.voting(), count.rule().majority()));
  }

  /** Drawn in SVG, which browsers print even with backgrounds off. The figures are beside it. */
  private static String bar(long part, long whole, String restClass, String marks) {
    return "<svg aria-hidden=\"true\"><rect class=\"%s\" width=\"100%%\" height=\"100%%\"/><rect class=\"yes\" width=\"%s%%\" height=\"100%%\"/>%s</svg>"
        .formatted(restClass, DisplayText.percent(part, whole), marks);
  }

  private static String authority(Authority a) {
    String part = a.used() ? "Used" : "Not used";
    if (a.excluded()) {
      String positions = a.evidence().stream().map(Object::toString).collect(joining(", "));
      part =
          "<strong>Excluded</strong>: signed a wrong opening, at log position "
              + positions
              + (a.used() ? ". Its right opening was used." : "");
    }
    return "<tr><td>%d</td><td dir=\"auto\">%s</td><td>%s</td></tr>\n"
        .formatted(a.number(), SafeText.html(a.name()), part);
  }
}
