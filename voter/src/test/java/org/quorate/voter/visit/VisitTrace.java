package org.quorate.voter.visit;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.line.Ticket;

/** All that happens to a played member and all that she does, as testdata/visits has it. */
final class VisitTrace {
  final List<String> lines = new ArrayList<>();
  private final Map<Try, Integer> numbers = new HashMap<>();
  private String lastLights = "";

  void event(long now, String event) {
    lines.add(time(now) + " " + event);
  }

  void action(String action) {
    lines.add("  " + action);
  }

  /** For a failure's message: her latest events, less her reads of the lights. */
  String tail() {
    List<String> telling =
        lines.stream()
            .filter(line -> !line.matches(".*(lights|IN_LINE|alarm|wake|draw|sent|landed).*"))
            .toList();
    return String.join("\n", telling.subList(Math.max(0, telling.size() - 60), telling.size()));
  }

  int number(Try request) {
    return numbers.computeIfAbsent(request, _ -> numbers.size() + 1);
  }

  void sends(Try request) {
    String question =
        switch (request.ask) {
          case Ask.Hello _ -> "hello";
          case Ask.Open it ->
              "open %d %s %s %s"
                  .formatted(
                      it.session(),
                      of(it.without()),
                      it.ticket() == null ? "-" : of(it.ticket()),
                      it.ahead());
          case Ask.Fetch it -> "fetch " + it.session() + " " + of(it.wanted());
          case Ask.Commit it ->
              "commit %d %s %s".formatted(it.session(), it.answers()[0], it.ahead());
          case Ask.Respond it -> "respond " + it.session() + " " + it.ahead();
          case Ask.Post _ -> "post";
          case Ask.LookUp _ -> "look-up";
        };
    String way = request.way.name().toLowerCase(Locale.ROOT).replace('_', '-');
    action(
        "send %d %s %s %s %s"
            .formatted(number(request), of(request.to), way, request.looksUp, question));
  }

  String of(@Nullable LightFile file, boolean siteAnswered) {
    if (file == null) {
      return siteAnswered ? "none" : "lost";
    }
    long latest = file.lights().isEmpty() ? PlayedVisit.EPOCH : file.lights().getLast().time();
    String all = file.lights().stream().map(light -> " " + of(light, latest)).collect(joining());
    boolean isSame = all.equals(lastLights);
    lastLights = all;
    return time(latest) + (isSame ? " same" : all);
  }

  private static String of(Light light, long base) {
    return "%d.%d:%d:%d:%d:%d:%s:%d:%s%s"
        .formatted(
            light.authority(),
            light.server(),
            light.time() - base,
            light.line(),
            light.behind(),
            light.board(),
            of(light.silent()),
            time(light.deadline()),
            light.closed() ? "c" : "",
            light.quiet() ? "q" : "");
  }

  static long time(long unixMs) {
    return unixMs - PlayedVisit.EPOCH;
  }

  static String of(Peer peer) {
    return (peer.isAuthority() ? "a" : "r") + peer.number() + "." + peer.index();
  }

  static String of(Ticket ticket) {
    return ticket.authority() + "@" + time(ticket.time());
  }

  static String of(Verdict verdict) {
    return verdict.getClass().getSimpleName();
  }

  static String of(Answer answer) {
    return answer.getClass().getSimpleName()
        + switch (answer) {
          case Answer.Settled it -> " " + of(it.verdict());
          case Answer.Refused it -> " " + of(it.verdict());
          case Answer.OutOfHours it -> it.early() ? " early" : " late";
          case Answer.Sealed it -> " " + it.ballot()[0];
          case Answer.WrongMasks it -> " " + of(it.liars());
          case Answer.Masks it ->
              " %s %s%s".formatted(of(it.liars()), of(it.unopened()), notes(it.reports()));
          default -> "";
        };
  }

  private static String notes(Map<Integer, List<Integer>> reports) {
    return new TreeMap<>(reports)
        .entrySet().stream()
            .map(note -> " " + note.getKey() + of(note.getValue()))
            .collect(joining());
  }

  private static String of(Collection<Integer> numbers) {
    return numbers.stream().sorted().map(String::valueOf).collect(joining(",", "[", "]"));
  }
}
