package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.report.TimedStep;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Metrics;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Times the members' requests that succeed, each with any connecting that it needed. */
final class StepTimes {
  private record Key(int second, TimedStep step) {}

  private final Map<Key, AtomicLongArray> counts = new ConcurrentHashMap<>();
  private final IntSupplier clock;

  /** The clock gives the load's milliseconds. */
  StepTimes(IntSupplier clock) {
    this.clock = clock;
  }

  Network timing(Network own) {
    return timing(own, _ -> true);
  }

  /** For one member's own sockets. A hello to a node that she has asked before need not connect. */
  Network timingAtHome(Network own) {
    Set<Endpoint> asked = ConcurrentHashMap.newKeySet();
    return timing(own, asked::add);
  }

  private Network timing(Network own, Predicate<Endpoint> timesHello) {
    return new ForwardingNetwork(own) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        long began = System.nanoTime();
        CompletableFuture<Response> reply = super.send(to, request, timeout);
        boolean mayBeHello = timesHello.test(to);
        TimedStep.ofRequest(request.path())
            .filter(step -> step != TimedStep.HELLO || mayBeHello)
            .ifPresent(
                step ->
                    Futures.then(
                        reply,
                        (response, _) -> {
                          if (response != null && response.status() == 200) {
                            add(step, (System.nanoTime() - began) / 1e6);
                          }
                        }));
        return reply;
      }
    };
  }

  private void add(TimedStep step, double millis) {
    counts
        .computeIfAbsent(
            new Key(Math.floorDiv(clock.getAsInt(), 1000), step),
            _ -> new AtomicLongArray(Metrics.TIMER_BUCKETS_MS.size() + 1))
        .incrementAndGet(Histogram.bucketOf(millis));
  }

  Map<Integer, Map<String, Histogram>> bySecond() {
    Map<Integer, Map<String, Histogram>> all = new TreeMap<>();
    counts.forEach(
        (key, buckets) ->
            all.computeIfAbsent(key.second(), _ -> new TreeMap<>())
                .put(
                    key.step().toString(),
                    new Histogram(
                        IntStream.range(0, buckets.length()).mapToObj(buckets::get).toList())));
    return all;
  }
}
