package org.quorate.desk;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.election.Zones;

/** The page of what staff have done. */
record LogPage(StaffStore book, ZoneId zone) {
  private static final int LINES_ON_A_PAGE = 100;

  /** {@code whose} is the name or the member's id that her search means, or empty. */
  void show(PageCall call, String whose) throws IOException {
    String about = call.field("q");
    long before =
        call.field("before").matches("\\d{1,18}")
            ? Long.parseLong(call.field("before"))
            : Long.MAX_VALUE;
    List<StaffStore.Line> lines = book.lines(whose, before, LINES_ON_A_PAGE);
    call.model.put("q", about);
    call.model.put("lines", lines.stream().map(line -> row(call.words, line)).toList());
    if (lines.size() == LINES_ON_A_PAGE) {
      call.model.put(
          "older",
          "/log?q=%s&before=%d".formatted(PageCall.encoded(about), lines.getLast().number()));
    }
    call.show("log");
  }

  private Map<String, String> row(DeskWords words, StaffStore.Line line) {
    // An organiser's line has her step where the others have a member.
    boolean isStep = line.act() == StaffStore.Act.PREPARE;
    String step =
        Stream.of(line.member().replaceFirst("^files/", "download ").split(" ", 2))
            .filter(_ -> isStep)
            .map(part -> ": " + words.all().getOrDefault(part, part))
            .collect(Collectors.joining());
    return Map.of(
        "time",
        time(line.at(), zone),
        "who",
        line.who().isEmpty() ? "(" + words.get("member") + ")" : line.who(),
        "act",
        words.get(line.act()) + step,
        "id",
        isStep ? "" : line.member(),
        "ending",
        words.get(line.ending()));
  }

  static String time(Instant at, ZoneId zone) {
    return DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss").format(Zones.at(at, zone));
  }
}
