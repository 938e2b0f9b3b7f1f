package org.quorate.organiser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.election.SafeText;
import org.quorate.organiser.ElectionResult.Authority;
import org.quorate.organiser.ElectionResult.Question;

/** The printable report: one HTML file, with no script and nothing to fetch. */
final class ResultPage {
  private static final Pattern SLOT = Pattern.compile("\\{\\{(\\w+)}}");

  private ResultPage() {}

  static String html(ElectionResult result) throws IOException {
    ZoneId zone = ZoneId.of(result.timeZone());
    Map<String, String> slots =
        Map.ofEntries(
            Map.entry("title", SafeText.html(result.title())),
            Map.entry("opens", Text.time(result.opens(), zone)),
            Map.entry("closes", Text.time(result.closes(), zone)),
            Map.entry("turnout", Text.turnout(result.ballots(), result.members())),
            Map.entry("turnoutBar", bar(result.ballots(), result.members(), "absent", "")),
            Map.entry(
                "questions",
                result.questions().stream().map(ResultPage::question).collect(joining())),
            Map.entry("threshold", result.threshold() + " of the " + result.authorities().size()),
            Map.entry(
                "authorities",
                result.authorities().stream().map(ResultPage::authority).collect(joining())),
            Map.entry("election", result.election()),
            Map.entry("closeSize", Text.count(result.closeSize())),
            Map.entry("closeRoot", SafeText.html(result.closeRoot())));
    try (InputStream in = ResultPage.class.getResourceAsStream("result.html")) {
      String template = new String(Objects.requireNonNull(in).readAllBytes(), UTF_8);
      // One pass, so that braces in a question's text are never taken for a slot.
      return SLOT.matcher(template)
          .replaceAll(
              slot -> Matcher.quoteReplacement(Objects.requireNonNull(slots.get(slot.group(1)))));
    }
  }

  private static String question(Question q) {
    long ballots = q.yes() + q.no();
    String half = "<line x1=\"50%\" x2=\"50%\" y2=\"100%\"/>";
    return """
        <li>
          <p dir="auto">%s</p>
          %s
          <p class="counts"><span class="%s">Yes %s (%s%%)</span> %s <span class="%s">No %s (%s%%)</span></p>
        </li>
        """
        .formatted(
            SafeText.html(q.text()),
            bar(q.yes(), ballots, ballots == 0 ? "absent" : "no", half),
            q.yes() > q.no() ? "more" : "",
            Text.count(q.yes()),
            Text.percent(q.yes(), ballots),
            q.yes() == q.no() ? "<span>tied</span>" : "",
            q.no() > q.yes() ? "more" : "",
            Text.count(q.no()),
            Text.percent(q.no(), ballots));
  }

  /** Drawn in SVG, which browsers print even with backgrounds off. The figures are beside it. */
  private static String bar(long part, long whole, String restClass, String marks) {
    return "<svg aria-hidden=\"true\"><rect class=\"%s\" width=\"100%%\" height=\"100%%\"/><rect class=\"yes\" width=\"%s%%\" height=\"100%%\"/>%s</svg>"
        .formatted(restClass, Text.percent(part, whole), marks);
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
