package org.quorate.replica.worker;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.quorate.client.orders.Willingness;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

/**
 * Tells counters whether t of them were willing to close at one moment. It uses no clock, and no
 * delay can mislead it: it numbers their calls, and a counter that repeats the numbers of two of
 * its own was willing all the time between them. Thread-safe.
 */
final class WillingAuthorities {
  /** An authority was willing to close at this deadline from one call to another. */
  private record Span(long deadline, long from, long to) {
    boolean covers(long otherDeadline, long call) {
      return deadline == otherDeadline && from <= call && call <= to;
    }
  }

  private final int threshold;
  private final Set<Pin> authorities;
  private final Map<Pin, Span> spans = new HashMap<>();

  /** Drawn at random, so that the numbers of an earlier run mean nothing. */
  private final long firstCall = ThreadLocalRandom.current().nextLong(1, 900_000_000_000_000L);

  private long nextCall = firstCall;

  WillingAuthorities(Definition definition) {
    threshold = definition.threshold();
    authorities =
        definition.authorities().stream().map(one -> Pin.of(one.pin())).collect(Collectors.toSet());
  }

  /** Answers {@link Willingness#PATH}. */
  synchronized Response answer(Request request) {
    Pin caller = request.caller().pin();
    if (caller == null || !authorities.contains(caller)) {
      return Response.text(403, "only an authority may say that");
    }
    long[] numbers = PathNumbers.after(Willingness.PATH, request, 3);
    Span span = new Span(numbers[0], numbers[1], numbers[2]);
    long call = nextCall++;
    if (span.from() < firstCall || span.to() < span.from() || span.to() >= call) {
      return Response.text(202, call + "/" + call);
    }
    spans.put(caller, span);
    return Response.text(isShared(span) ? 200 : 202, span.from() + "/" + call);
  }

  /** Spans that have a moment in common have the beginning of one of them in common. */
  private boolean isShared(Span own) {
    return spans.values().stream()
        .filter(one -> own.covers(one.deadline(), one.from()))
        .anyMatch(
            one ->
                spans.values().stream()
                        .filter(any -> any.covers(own.deadline(), one.from()))
                        .count()
                    >= threshold);
  }
}
