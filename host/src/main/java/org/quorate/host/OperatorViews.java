package org.quorate.host;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.VoteRequest;
import org.quorate.host.VoteFolder.State;

/** What the {@link OperatorPage} shows. Every path of it begins with {@code root}. */
record OperatorViews(StandingService service, String root, Function<VoteRequest, String> summary) {
  static final String STRANGERS =
      "<!doctype html><html lang=en><title>Quorate</title><p>This link is not the current one. Run <code>quorate host page</code> for it.";

  static final String STYLE =
      """
      :root { color-scheme: light dark; --accent: light-dark(#17508f, #9cc4f5); --line: #8886; }
      body { max-width: 62rem; margin: 0 auto; padding: 0 1.25rem 3rem; font: 1rem/1.5 system-ui, sans-serif; }
      header { display: flex; flex-wrap: wrap; gap: .25rem 1.5rem; padding: .75rem 0; border-bottom: 1px solid var(--line); }
      h1 { font-size: 1.6rem; } h2 { margin-top: 2rem; font-size: 1.2rem; } h3 { margin: .75rem 0 0; font-size: 1rem; }
      h1, h3, p, td a { overflow-wrap: anywhere; }
      a { color: var(--accent); }
      section { margin: 1rem 0; padding: 0 1rem 1rem; border: 1px solid var(--line); border-radius: .3rem; }
      table { width: 100%; border-collapse: collapse; }
      th, td { padding: .4rem .75rem .4rem 0; border-bottom: 1px solid var(--line); text-align: start; vertical-align: top; }
      pre, code { white-space: pre-wrap; overflow-wrap: anywhere; font-size: .85rem; }
      label { display: block; margin: .75rem 0; }
      input:not([type=checkbox]), textarea { display: block; box-sizing: border-box; width: 100%; padding: .4rem; font: inherit; }
      input[type=number] { width: 10rem; }
      button { margin: .25rem .5rem .25rem 0; padding: .45rem 1rem; border: 1px solid var(--accent); border-radius: .3rem; background: var(--accent); color: Canvas; font: inherit; cursor: pointer; }
      button.plain { background: none; color: var(--accent); }
      summary { color: var(--accent); cursor: pointer; }
      .news, .problem { padding: .5rem 1rem; border-inline-start: .3rem solid #2b8a4b; background: #2b8a4b22; }
      .problem { border-color: #c2452d; background: #c2452d22; }
      @media (max-width: 40rem) { .wide { display: none; } }
      """;

  /** What came of a form. */
  record News(boolean isProblem, List<String> lines) {
    static final News NONE = new News(false, List.of());

    static News of(Exception refusal) {
      return new News(
          true, Objects.toString(refusal.getMessage(), refusal.toString()).lines().toList());
    }
  }

  private HostFolder folder() {
    return service.folder();
  }

  private String frame(String title, News news, Html body) {
    return Html.of(
            """
            <!doctype html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <title>%1$s - %2$s</title>
            <link rel="stylesheet" href="%3$sstyle.css">
            <header><strong>%2$s</strong><a href="%3$s">Votes</a><a href="%3$srules">Organisers and rules</a></header>
            <main><h1>%1$s</h1>%4$s%5$s</main>
            """,
            title, folder().self().name(), root, paragraphs(news), body)
        .markup();
  }

  private static Html paragraphs(News news) {
    String kind = news.isProblem() ? "problem" : "news";
    return Html.all(
        news.lines().stream()
            .filter(line -> !line.isEmpty())
            .map(line -> line.substring(0, 1).toUpperCase(Locale.ROOT) + line.substring(1))
            .map(line -> Html.of("<p class=\"%s\">%s</p>", kind, line))
            .toList());
  }

  String only(News news) {
    return frame("Not shown", news, Html.NONE);
  }

  private record Row(boolean isOver, Instant closes, Html html) {}

  String overview(News news) throws IOException {
    List<Html> waiting = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    for (VoteFolder vote : folder().votes()) {
      try {
        waiting.add(waitingIn(vote, true));
        rows.add(new Row(!vote.state().isLive(), vote.closes(), row(vote)));
      } catch (IOException | IllegalArgumentException e) {
        Html row =
            Html.of(
                "<tr><td>%s%s<td>Damaged<td><td class=\"wide\">",
                vote.shortId(), paragraphs(News.of(e)));
        rows.add(new Row(false, Instant.MIN, row));
      }
    }
    waiting.removeIf(html -> html.markup().isBlank());
    rows.sort(Comparator.comparing(Row::isOver).thenComparing(Row::closes));
    return frame(
        "Votes",
        news,
        Html.of(
            "<h2>Waiting for you</h2>%s<h2>All votes</h2>%s",
            waiting.isEmpty() ? Html.of("<p>Nothing.</p>") : Html.all(waiting),
            rows.isEmpty()
                ? Html.of("<p>No organiser has asked for one yet.</p>")
                : Html.of(
                    "<table><tr><th>Vote<th>State<th>Closes<th class=\"wide\">Members%s</table>",
                    Html.all(rows.stream().map(Row::html).toList()))));
  }

  private Html row(VoteFolder vote) throws IOException {
    return Html.of(
        "<tr><td>%s%s<td>%s<td>%s<td class=\"wide\">%s",
        link(vote),
        paragraphs(new News(true, vote.troubles())),
        state(vote),
        time(vote, vote.closes()),
        DisplayText.count(vote.request().sketch().members()));
  }

  private Html link(VoteFolder vote) throws IOException {
    return Html.of("<a href=\"%s%s\">%s</a>", root, vote.shortId(), title(vote));
  }

  private static String title(VoteFolder vote) throws IOException {
    return SafeText.spelled(vote.request().sketch().title());
  }

  private static String time(VoteFolder vote, Instant time) throws IOException {
    return DisplayText.time(time, vote.request().sketch().zone());
  }

  private String state(VoteFolder vote) throws IOException {
    return switch (vote.state()) {
      case ASKED -> "Waits for you";
      case DECLINED -> "Declined";
      case SETTING_UP -> "Being set up";
      case RUNNING ->
          service
              .live(vote)
              .map(it -> it.isAwake() ? "Running" : it.isInLine() ? "Waiting to wake" : "Asleep")
              .orElse("Not running");
      case COUNTED -> "Counted";
      case ERASED -> "Secrets erased";
      case ABANDONED -> "Never set up";
      case WITHDRAWN -> "Withdrawn";
    };
  }

  /** She agrees to a vote only on its own page, which shows all that she agrees to. */
  private Html waitingIn(VoteFolder vote, boolean isInList) throws IOException {
    VoteRequest request = vote.request();
    Html heading = Html.of("<h3>%s</h3>", link(vote)).when(isInList);
    List<Html> parts = new ArrayList<>();
    if (isInList && vote.state() == State.ASKED) {
      parts.add(
          Html.of(
              "<section>%s<p>%s asks you to host this vote of %s members.</p><a href=\"%s%s\">Read it and decide</a></section>",
              heading,
              request.organiser().name(),
              DisplayText.count(request.sketch().members()),
              root,
              vote.shortId()));
    }
    var later = vote.extension().waiting(service.now()).orElse(null);
    if (later != null) {
      parts.add(
          Html.of(
              """
              <section>%s<p>%s asks to move the close from %s to <strong>%s</strong>.</p>%s
              <p>It takes effect once %s authorities approve. You cannot take your approval back. If a partner does not answer, this page then takes about 40 s to load.</p>
              <form method="post" action="%s%s"><input type="hidden" name="closes" value="%s">
              <button name="do" value="extend">Approve the later close</button><button name="do" value="refuse" class="plain">Decline</button></form></section>
              """,
              heading,
              request.organiser().name(),
              time(vote, vote.closes()),
              time(vote, later.closes()),
              Html.of("<p>The reason given: <q>%s</q></p>", later.reason())
                  .when(!later.reason().isEmpty()),
              request.sketch().threshold(),
              root,
              vote.shortId(),
              later.closes().toEpochMilli()));
    }
    if (vote.ending().isOverdue(service.now())) {
      parts.add(
          Html.of(
              "<section>%s<p>It has no result, and its day of erasing has passed. Its secrets are kept, since the count needs them. Ask %s why, and erase them if it will never be counted.</p></section>",
              heading, request.organiser().name()));
    }
    return Html.all(parts);
  }

  String vote(News news, VoteFolder vote) throws IOException {
    VoteRequest request = vote.request();
    State state = vote.state();
    List<Organisation> unknown = folder().unknownIn(request);
    return frame(
        title(vote),
        news,
        Html.of(
            """
            <p><strong>%s.</strong> Asked for by %s, as vote <code>%s</code>. It takes %s MB here.</p>
            <p>It closes on %s. Its day of erasing is %s.</p>
            %s%s<h2>What was asked for</h2><pre>%s</pre>%s%s
            """,
            state(vote),
            request.organiser().name(),
            vote.shortId(),
            DisplayText.count(Math.ceilDiv(vote.bytes(), 1_000_000)),
            time(vote, vote.closes()),
            time(vote, vote.ending().day()),
            paragraphs(new News(true, vote.troubles())),
            waitingIn(vote, false),
            summary.apply(request),
            Html.of(
                    "<p class=\"problem\">No rule of yours lists these lines. Anyone can make one with any name, so compare each with that organisation.</p><pre>%s</pre>",
                    unknown.stream().map(Organisation::line).collect(Collectors.joining("\n\n")))
                .when(state == State.ASKED && !unknown.isEmpty()),
            Html.of(
                "<form method=\"post\" action=\"%s%s\">%s</form>",
                root, vote.shortId(), buttons(vote))));
  }

  private static Html buttons(VoteFolder vote) throws IOException {
    return switch (vote.state()) {
      case ASKED ->
          Html.of(
              "<button name=\"do\" value=\"agree\">Agree to host it</button><button name=\"do\" value=\"decline\" class=\"plain\">Decline</button>");
      case SETTING_UP, RUNNING ->
          grave(
              "erase",
              "Erase its secrets now",
              "It has no result here, and my authority will never help to count it");
      case COUNTED -> grave("erase", "Erase its secrets now", "The result is published");
      case ERASED, ABANDONED ->
          grave(
              "delete",
              "Delete this vote",
              vote.mayBeUncounted()
                  ? "This host knows of no result. I have checked that no count needs my replica's copy of the ballots"
                  : "My replica need no longer serve its record or receipts");
      case DECLINED, WITHDRAWN -> Html.NONE;
    };
  }

  private static Html grave(String action, String button, String consent) {
    return Html.of(
        "<details><summary>%2$s</summary><label><input type=\"checkbox\" name=\"sure\" required> %3$s</label><button name=\"do\" value=\"%1$s\">%2$s</button></details>",
        action, button, consent);
  }

  /** {@code typed} is a form that was refused, or is empty. */
  String rules(News news, Map<String, String> typed) throws IOException {
    List<Html> allowed = new ArrayList<>();
    for (Permission one : folder().permissions()) {
      allowed.add(
          Html.of(
              "<section><h3>%s</h3><p>%s</p><details><summary>Change</summary>%s</details></section>",
              one.organiser().name(), one.describe(), form(fields(one), true)));
    }
    Map<String, String> usual =
        Map.of(
            "members", "" + Permission.MOST_MEMBERS,
            "votes", "" + Permission.MOST_VOTES,
            "days", "" + Permission.MOST_DAYS,
            "disk", "" + Permission.MOST_DISK_MB);
    return frame(
        "Organisers and rules",
        news,
        Html.of(
            "<p>Your own line, for organisers and partners:</p><pre>%s</pre>%s<h2>Allow an organiser to ask</h2>%s",
            folder().self().line(),
            Html.all(allowed),
            form(typed.isEmpty() ? usual : typed, false)));
  }

  private static Map<String, String> fields(Permission permission) {
    Map<String, String> fields = new HashMap<>();
    fields.put("organiser", permission.organiser().line());
    fields.put("members", "" + permission.mostMembers());
    fields.put("votes", "" + permission.mostVotes());
    fields.put("days", "" + permission.mostDays());
    fields.put("disk", "" + permission.mostDiskMb());
    permission
        .rule()
        .ifPresent(
            rule -> {
              fields.put("threshold", "" + rule.leastThreshold());
              fields.put(
                  "partners",
                  String.join("\n", rule.partners().stream().map(Organisation::line).toList()));
            });
    return fields;
  }

  private Html form(Map<String, String> fields, boolean isAllowed) {
    Function<String, String> value = name -> fields.getOrDefault(name, "");
    return Html.of(
        """
        <form method="post" action="%srules">
        <label>Her line <input name="organiser" value="%s" required></label>
        <label>Partners' lines, one on each line. A vote among them then starts without asking you. Take each line from that partner, and never from the organiser. Leave this empty to decide on each vote.
        <textarea name="partners" rows="4" wrap="off">%s</textarea></label>
        <label>Least threshold: so many authorities together could read ballots. If empty, a majority of you and the partners.
        <input type="number" min="1" name="threshold" value="%s"></label>
        <label>Most members in one vote, with spare codes <input type="number" min="1" name="members" value="%s" required></label>
        <label>Most votes at once <input type="number" min="1" name="votes" value="%s" required></label>
        <label>Most days from a request to erasing <input type="number" min="1" name="days" value="%s" required></label>
        <label>Most MB of disk for one vote <input type="number" min="1" name="disk" value="%s" required></label>
        <button name="do" value="allow">Save</button>%s</form>
        """,
        root,
        value.apply("organiser"),
        value.apply("partners"),
        value.apply("threshold"),
        value.apply("members"),
        value.apply("votes"),
        value.apply("days"),
        value.apply("disk"),
        Html.of(
                "<button name=\"do\" value=\"forbid\" class=\"plain\">Take no more calls from her</button>")
            .when(isAllowed));
  }
}
