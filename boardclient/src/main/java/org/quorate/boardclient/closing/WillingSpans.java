package org.quorate.boardclient.closing;

import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A replica's answer to {@link Willingness}, in the numbers that it gives to calls.
 *
 * @param own from the caller's first call to this one
 * @param others by authority
 */
public record WillingSpans(Span own, SortedMap<Integer, Span> others) {
  private static final Pattern LINE = Pattern.compile("([0-9]{1,2}) ([0-9]{1,15})/([0-9]{1,15})");

  /** Stands for the caller. */
  private static final int OWN = 0;

  private static final int MAX_LINES = 100;

  /** An authority was willing to close from one call to another. */
  public record Span(long from, long to) {
    boolean covers(long call) {
      return from <= call && call <= to;
    }

    String text() {
      return from + "/" + to;
    }
  }

  /** What the caller repeats in its next call, and so shows that it was still willing. */
  String next() {
    return own.text();
  }

  public String text() {
    StringBuilder text = new StringBuilder(OWN + " " + own.text());
    for (Map.Entry<Integer, Span> other : others.entrySet()) {
      text.append('\n').append(other.getKey()).append(' ').append(other.getValue().text());
    }
    return text.toString();
  }

  /** Empty unless it is such an answer. */
  public static Optional<WillingSpans> parse(String text) {
    SortedMap<Integer, Span> spans = new TreeMap<>();
    for (String line : text.strip().split("\n", MAX_LINES)) {
      Matcher found = LINE.matcher(line);
      if (!found.matches()) {
        return Optional.empty();
      }
      spans.put(
          Integer.valueOf(found.group(1)),
          new Span(Long.parseLong(found.group(2)), Long.parseLong(found.group(3))));
    }
    return Optional.ofNullable(spans.remove(OWN)).map(own -> new WillingSpans(own, spans));
  }
}
