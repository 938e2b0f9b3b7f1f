package org.quorate.replica.worker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.client.orders.WillingSpans;
import org.quorate.client.orders.WillingSpans.Span;
import org.quorate.client.orders.Willingness;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

/**
 * Tells counters when the others were willing to close. It uses no clock, and no delay can mislead
 * it: it numbers their calls, and a counter that repeats the numbers of two of its own was willing
 * all the time between them. Thread-safe.
 */
final class WillingAuthorities {
  private record Said(long deadline, Span span) {}

  private final List<Pin> authorities;
  private final Map<Integer, Said> latest = new HashMap<>();

  /** Drawn at random, so that the numbers of an earlier run mean nothing. */
  private final long firstCall = ThreadLocalRandom.current().nextLong(1, 900_000_000_000_000L);

  private long nextCall = firstCall;

  WillingAuthorities(Definition definition) {
    authorities = definition.authorities().stream().map(one -> Pin.of(one.pin())).toList();
  }

  /** Answers {@link Willingness#PATH}. */
  synchronized Response answer(Request request) {
    Pin pin = request.caller().pin();
    int caller = pin == null ? 0 : 1 + authorities.indexOf(pin);
    if (caller == 0) {
      return Response.text(403, "only an authority may say that");
    }
    long[] numbers = PathNumbers.after(Willingness.PATH, request, 3);
    long deadline = numbers[0];
    Span span = new Span(numbers[1], numbers[2]);
    long call = nextCall++;
    boolean goesOn = firstCall <= span.from() && span.from() <= span.to() && span.to() < call;
    if (goesOn) {
      latest.put(caller, new Said(deadline, span));
    }
    SortedMap<Integer, Span> others = new TreeMap<>();
    latest.forEach(
        (authority, said) -> {
          if (authority != caller && said.deadline() == deadline) {
            others.put(authority, said.span());
          }
        });
    return Response.text(
        200, new WillingSpans(new Span(goesOn ? span.from() : call, call), others).text());
  }
}
