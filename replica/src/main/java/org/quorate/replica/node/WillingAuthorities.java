package org.quorate.replica.node;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.boardclient.closing.WillingSpans;
import org.quorate.boardclient.closing.WillingSpans.Span;
import org.quorate.boardclient.closing.Willingness;

/**
 * Tells counters when the others were willing to close. It uses no clock, and no delay can mislead
 * it: it numbers their calls, and a counter that repeats the numbers of two of its own was willing
 * all the time between them. A replica has one, beside its sequencer. Thread-safe.
 */
final class WillingAuthorities {
  private record Said(long deadline, Span span) {}

  private final Map<Integer, Said> latest = new HashMap<>();

  /** Drawn at random, so that the numbers of an earlier run mean nothing. */
  private final long firstCall = ThreadLocalRandom.current().nextLong(1, 900_000_000_000_000L);

  private long nextCall = firstCall;

  /** Answers a call to {@link Willingness#PATH}, which any of the replica's workers has taken. */
  synchronized WillingSpans answer(int caller, long deadline, Span span) {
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
    return new WillingSpans(new Span(goesOn ? span.from() : call, call), others);
  }
}
