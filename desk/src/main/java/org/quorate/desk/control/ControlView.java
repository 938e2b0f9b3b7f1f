package org.quorate.desk.control;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.election.DisplayText;
import org.quorate.election.Zones;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.LineForecast;
import org.quorate.operations.Margin;
import org.quorate.operations.Outlook;
import org.quorate.operations.Outlook.Service;
import org.quorate.protocol.definition.Definition;
import org.quorate.setup.HostCalls;

/** Puts what a {@link ControlRoom} knows into words and shapes, for one view of its page. */
public final class ControlView {
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm");
  private static final DateTimeFormatter CLOCK = DateTimeFormatter.ofPattern("HH:mm:ss");

  /** The charts' ranges, in minutes. With 0 they go back to the first look. */
  private static final List<Integer> RANGES = List.of(10, 120, 0);

  /** The rate that is printed is over this many ms, and so is the least range. */
  private static final long LATELY = 10_000;

  private final ControlRoom room;
  private final Definition definition;
  private final Locale language;
  private final UnaryOperator<String> words;
  private final Instant now;

  public ControlView(ControlRoom room, Locale language, UnaryOperator<String> words) {
    this.room = room;
    this.language = language;
    this.words = words;
    definition = room.manifest.definition();
    now = room.clock.instant();
  }

  /** The lines that say how the election is doing, each with its tone. */
  public List<Map<String, String>> headlines() {
    ClusterStatus status = room.status().orElse(null);
    if (status == null) {
      return List.of(line("warning", say("asking_nodes")));
    }
    Outlook outlook = status.outlook();
    if (outlook.service() == Service.COUNTED || room.hasResult()) {
      return List.of(line("news", say("service_counted")));
    }
    boolean isVoting = outlook.service() == Service.VOTING;
    List<Map<String, String>> lines = new ArrayList<>();
    if (outlook.shutsOutBrowsers()) {
      lines.add(line("problem", say("browsers_shut_out")));
    } else {
      boolean isEarly = isVoting && status.phase() == ClusterStatus.Phase.NOT_OPEN;
      boolean isWell = isVoting || outlook.service() == Service.ENDED;
      lines.add(
          line(
              isWell ? "news" : "problem",
              say(isEarly ? "service_ready" : "service_" + outlook.service().label())));
    }
    if (outlook.service() == Service.UNSEEN) {
      return lines;
    }
    lines.add(margin("authorities", outlook.authorities(), status.authorities()));
    lines.add(margin("replicas", outlook.replicas(), status.replicas()));
    if (isVoting) {
      lines.add(forecast(outlook.line(), status.deadline()));
    }
    return lines;
  }

  private Map<String, String> margin(String kind, Margin margin, List<Node> nodes) {
    String counts = say("margin_" + kind, margin.working(), nodes.size());
    String spare =
        margin.spare() == 0
            ? say("margin_none")
            : say(margin.spare() < 0 ? "margin_short" : "margin_spare", Math.abs(margin.spare()));
    String names =
        margin.failed().stream().map(n -> nodes.get(n - 1).name()).collect(joining(", "));
    return line(
        margin.usedUp() ? "problem" : names.isEmpty() ? "news" : "warning",
        counts + " " + spare + (names.isEmpty() ? "" : " " + say("ring", names)));
  }

  private Map<String, String> forecast(LineForecast line, Instant deadline) {
    String text = say("line_" + line.ending().label(), length(line.clearsInMs()));
    long waited = room.history.latestWait();
    boolean wouldOutlast = line.wouldOutlast(now, deadline, definition.grace());
    return switch (line.ending()) {
      case NO_LINE ->
          line.waiting() == 0 && waited < History.LONG_WAIT
              ? line("news", text)
              : line(
                  waited < History.LONG_WAIT ? "news" : "warning",
                  say("line_waited", length(waited)));
      case BEFORE_DEADLINE, IN_GRACE ->
          wouldOutlast
              ? line("problem", text + " " + say("line_would_outlast"))
              : line(line.clearsInMs() < LATELY ? "news" : "warning", text);
      case AFTER_GRACE, STANDS_STILL -> line("problem", text);
    };
  }

  private static Map<String, String> line(String tone, String text) {
    return Map.of("tone", tone, "text", text);
  }

  /** {@code range} is one of the charts' ranges, or anything else for the usual one. */
  public Map<String, Object> model(String range) {
    int minutes =
        RANGES.stream()
            .filter(one -> one.toString().equals(range))
            .findFirst()
            .orElse(room.hasResult() ? 0 : RANGES.getFirst());
    Map<String, Object> model = new HashMap<>();
    model.put("headlines", headlines());
    model.put("updated", CLOCK.format(Zones.at(now, definition.zone())));
    model.put("zone", definition.zone().getId());
    model.put(
        "ranges",
        RANGES.stream()
            .map(
                one ->
                    Map.of("minutes", one, "label", say("range_" + one), "isHere", one == minutes))
            .toList());
    model.put("hasSite", room.hasSite());
    model.put("hasResult", room.hasResult());
    model.put("mostChars", Announcement.MAX_CHARS);
    room.announcement()
        .ifPresent(
            one -> model.put("announced", Map.of("text", one.text(), "time", time(one.time()))));
    model.put("mayRehearse", room.mayRehearse());
    room.rehearsed().ifPresent(state -> model.put("rehearsed", rehearsed(state)));
    Optional<ClusterStatus> known = room.status();
    boolean isOver =
        room.hasResult()
            || known.filter(one -> one.phase() == ClusterStatus.Phase.CLOSED).isPresent();
    model.put("isOver", isOver);
    // With no replica to ask, the status has only the planned close.
    Instant seen = room.deadline.get();
    Instant deadline = known.map(ClusterStatus::deadline).filter(seen::isBefore).orElse(seen);
    model.put(
        "suggested", time((deadline.isAfter(now) ? deadline : now).plus(Duration.ofHours(1))));
    model.put(
        "charts", charts(minutes, known.map(ClusterStatus::members).orElse(definition.members())));
    if (known.isPresent() && !room.hasResult()) {
      ClusterStatus status = known.get();
      if (!isOver && status.outlook().service() != Service.UNSEEN) {
        model.put("deadline", time(deadline));
        model.put("isExtended", deadline.isAfter(definition.closes()));
      }
      model.put("nodes", nodes(status));
      room.extension.open().ifPresent(open -> model.put("request", request(open, status)));
    }
    return model;
  }

  private List<Map<String, Object>> charts(int minutes, int members) {
    long earliest = minutes == 0 ? 0 : now.minus(Duration.ofMinutes(minutes)).toEpochMilli();
    List<Span> spans = room.history.since(earliest - LATELY);
    if (spans.isEmpty()) {
      return List.of();
    }
    Span last = spans.getLast();
    long to = last.to();
    long from = Math.min(to - 6 * LATELY, Math.max(earliest, spans.getFirst().from()));
    // The board's running figures have no weights, so they cannot show such a quorum met.
    int quorum = definition.sections().quorumByWeight() > 0 ? 0 : definition.ballotsForQuorum();
    Optional<LineForecast> line = room.status().map(status -> status.outlook().line());
    Chart turnout =
        Chart.of(spans, from, to, (_, span) -> (double) span.ballots(), Math.max(10, quorum));
    List<Map<String, Object>> charts =
        List.of(
            chart("rate", Chart.of(spans, from, to, Chart::rate, 1), rate(spans), ""),
            chart(
                "wait",
                Chart.of(spans, from, to, (_, span) -> span.waitMs() / 1e3, 2),
                length(room.history.latestWait()),
                " s"),
            chart(
                "line",
                Chart.of(spans, from, to, (_, span) -> (double) span.waiting(), 10),
                line.map(one -> count(one.waiting())).orElse(""),
                ""),
            chart(
                "busy",
                Chart.of(spans, from, to, (_, span) -> span.busy(), 100),
                line.map(one -> one.busy() + "%").orElse(""),
                "%"),
            chart(
                "turnout",
                turnout,
                "%s (%s%%)"
                    .formatted(
                        count(last.ballots()),
                        DisplayText.percent(last.ballots(), members, quorum)),
                ""));
    if (quorum > 0) {
      long lacking = quorum - last.ballots();
      charts.getLast().put("level", 100 - Math.round(100 * quorum / turnout.top()));
      charts
          .getLast()
          .put(
              "note",
              say(lacking > 0 ? "quorum_lacks" : "quorum_met", count(quorum), count(lacking)));
    }
    for (Map<String, Object> chart : charts) {
      chart.put("from", axis(from, to - from));
      chart.put("to", axis(to, to - from));
    }
    return charts;
  }

  private String axis(long millis, long range) {
    DateTimeFormatter form = range > Duration.ofHours(12).toMillis() ? TIME : CLOCK;
    return form.format(Zones.at(Instant.ofEpochMilli(millis), definition.zone()));
  }

  private String rate(List<Span> spans) {
    Span last = spans.getLast();
    int first = spans.size() - 1;
    while (first > 0
        && spans.get(first - 1).to() == spans.get(first).from()
        && last.to() - spans.get(first).to() < LATELY / 2) {
      first--;
    }
    long millis = last.to() - spans.get(first).to();
    double rate =
        millis == 0
            ? 0
            : Math.max(0, last.ballots() - spans.get(first).ballots()) * 1000.0 / millis;
    return String.format(language, rate < 10 ? "%.1f" : "%,.0f", rate);
  }

  private Map<String, Object> chart(String name, Chart chart, String value, String unit) {
    return new HashMap<>(
        Map.of(
            "name",
            name,
            "label",
            say("chart_" + name),
            "value",
            value,
            "path",
            chart.path(),
            "outages",
            chart.outages(),
            "top",
            count(Math.round(chart.top())) + unit));
  }

  /** A row for each organisation's node, however many processes it has. */
  private List<Map<String, Object>> nodes(ClusterStatus status) {
    Outlook outlook = status.outlook();
    List<Map<String, Object>> rows = new ArrayList<>();
    status
        .authorities()
        .forEach(one -> rows.add(node("authority", one, outlook.authorities(), outlook)));
    status.replicas().forEach(one -> rows.add(node("replica", one, outlook.replicas(), outlook)));
    return rows;
  }

  private Map<String, Object> node(String kind, Node node, Margin margin, Outlook outlook) {
    List<ClusterStatus.Part> ailing =
        node.parts().stream().filter(part -> part.state() != ClusterStatus.State.UP).toList();
    Optional<String> refusal = outlook.browsers().refusalOf(node);
    return Map.of(
        "name", node.name(),
        "kind", say(kind),
        "isUp", !margin.failed().contains(node.number()),
        "processes",
            node.parts().size() == 1
                ? ""
                : (node.parts().size() - ailing.size()) + "/" + node.parts().size(),
        "cause",
            node.parts().stream()
                .map(ClusterStatus.Part::cause)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(""),
        "refusal", refusal.orElse(""),
        "browser", say(outlook.browsers().accepts(node) ? "browser_accepts" : "browser_untried"));
  }

  private Map<String, Object> request(ExtensionAsking.Open open, ClusterStatus status) {
    List<Integer> signers =
        status.laterDeadlines().stream()
            .filter(later -> later.deadline().equals(open.call().closes()))
            .flatMap(later -> later.authorities().stream())
            .toList();
    List<Map<String, Object>> rows = new ArrayList<>();
    int signed = 0;
    for (Node authority : status.authorities()) {
      HostCalls.Reply reply =
          open.replies().isEmpty() ? null : open.replies().get(authority.number() - 1);
      HostCalls.State state = reply == null ? HostCalls.State.WAITING : reply.state();
      state = signers.contains(authority.number()) ? HostCalls.State.DONE : state;
      signed += state == HostCalls.State.DONE ? 1 : 0;
      rows.add(
          Map.of(
              "name", authority.name(),
              "state", say("extension_" + state.name().toLowerCase(Locale.ROOT)),
              "detail", reply != null && state == HostCalls.State.REFUSED ? reply.words() : ""));
    }
    boolean isHosted = room.extension.hosts != null;
    String next = isHosted ? "extension_hosted" : "extension_send";
    return Map.of(
        "summary",
        say("extension_asked", time(open.call().closes()), signed, definition.threshold()),
        "hint",
        say(signed >= definition.threshold() ? "extension_enough" : next),
        "command",
        isHosted
            ? ""
            : "quorate election extend --election election --keys my.key --request " + open.word(),
        "signers",
        rows);
  }

  private Map<String, Object> rehearsed(Rehearsal.State state) {
    RehearsalCrowd.Figures met = state.figures();
    String text = say("rehearsal_" + state.stage().name().toLowerCase(Locale.ROOT));
    if (met != null) {
      text +=
          " "
              + say(
                  "rehearsal_figures",
                  count(Math.round(met.offered())),
                  count(met.receipts()),
                  count(met.came()),
                  length(met.medianMs()),
                  length(met.p99Ms()));
    }
    if (met != null && met.receipts() > 0 && state.stage() != Rehearsal.Stage.DESK_TOO_SLOW) {
      double rate = state.stage() == Rehearsal.Stage.SUFFICES ? met.offered() : met.perSecond();
      text +=
          " "
              + say(
                  "rehearsal_roll",
                  count(Math.round(rate)),
                  count(definition.members()),
                  length(Math.round(1000.0 * definition.members() / rate)));
    }
    String tone =
        state.stage() == Rehearsal.Stage.SUFFICES
            ? "news"
            : state.isRunning() ? "warning" : "problem";
    return Map.of(
        "tone", tone, "text", text, "detail", state.detail(), "isRunning", state.isRunning());
  }

  /** Values are put in together, so none is taken for a later one's place. */
  private String say(String key, Object... values) {
    return Pattern.compile("\\{(\\d)}")
        .matcher(words.apply(key))
        .replaceAll(
            place -> Matcher.quoteReplacement(values[Integer.parseInt(place.group(1))].toString()));
  }

  private String count(long number) {
    return String.format(language, "%,d", number);
  }

  private String length(long millis) {
    return millis < LATELY
        ? String.format(language, "%.1f s", Math.max(0, millis) / 1e3)
        : millis < 120_000
            ? Math.ceilDiv(millis, 1000) + " s"
            : count(Math.ceilDiv(millis, 60_000)) + " min";
  }

  private String time(Instant at) {
    return TIME.format(Zones.at(at, definition.zone()));
  }
}
