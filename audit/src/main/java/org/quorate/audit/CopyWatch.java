package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.PageWatch.Verdict;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.SafeText;
import org.quorate.tlog.SignedHead;

/** Checks any hosted pages, and shows a {@link Monitor} every copy of the record that it meets. */
public final class CopyWatch {
  private final Monitor monitor;
  private final String named;
  private final @Nullable PageWatch pages;
  private final Consumer<String> log;
  private List<String> reported = List.of();

  /** {@code named} is a folder or an address that may hold a copy. */
  public CopyWatch(Monitor monitor, String named, @Nullable PageWatch pages, Consumer<String> log) {
    this.monitor = monitor;
    this.named = named;
    this.pages = pages;
    this.log = log;
  }

  /** The pages' verdict, which is at best UNREACHABLE if some copy's head cannot be compared. */
  public Verdict round() throws IOException, InterruptedException {
    Verdict verdict = Verdict.SAME;
    Set<String> places = new LinkedHashSet<>(Set.of(named));
    if (pages != null) {
      verdict = pages.round();
      pages.records().forEach(record -> places.add(record.toString()));
    }
    List<String> failures = compare(places);
    if (!failures.equals(reported)) {
      failures.forEach(line -> log.accept(SafeText.spelled(line)));
    }
    reported = failures;
    return verdict == Verdict.SAME && !failures.isEmpty() ? Verdict.UNREACHABLE : verdict;
  }

  /** Takes all heads first, since only the larger of two copies has the tiles to compare them. */
  private List<String> compare(Set<String> places) {
    List<String> failures = new ArrayList<>();
    Map<String, SignedHead> heads = new LinkedHashMap<>();
    for (String place : places) {
      read(place, copy -> monitor.offer(copy).ifPresent(head -> heads.put(place, head)), failures);
    }
    heads.forEach((place, head) -> read(place, copy -> monitor.compareUnder(head, copy), failures));
    return failures;
  }

  private interface Reading {
    void of(PublicRecord copy) throws IOException;
  }

  private static void read(String place, Reading reading, List<String> failures) {
    if (place.contains("://") || Files.isDirectory(Path.of(place))) {
      try (PublicRecord copy = PublicRecord.at(place)) {
        reading.of(copy);
      } catch (IOException e) {
        failures.add("cannot compare the record at " + place + ": " + e.getMessage());
      }
    }
  }
}
