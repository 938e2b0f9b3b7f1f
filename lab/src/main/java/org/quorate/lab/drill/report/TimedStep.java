package org.quorate.lab.drill.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.lab.drill.Words;

/** The steps of a ballot's way that a drill times: a member's requests, and then a worker's. */
public enum TimedStep {
  HELLO("/hello/"),
  OPEN_AHEAD("/ahead/open"),
  COMMIT_AHEAD("/ahead/commit"),
  RESPOND_AHEAD("/ahead/respond"),
  OPEN("/open"),
  COMMIT("/commit"),
  RESPOND("/respond"),
  POST("/ballots"),
  GATHER("quorate_batch_gather_seconds_bucket{"),
  CERTIFY("quorate_batch_certify_seconds_bucket{"),
  ORDER("quorate_batch_order_seconds_bucket{"),
  HEAD("quorate_head_wait_seconds_bucket{");

  /** How its requests' paths begin, or its lines in a worker's metrics. */
  private final String prefix;

  TimedStep(String prefix) {
    this.prefix = prefix;
  }

  public static Optional<TimedStep> ofRequest(String path) {
    return Stream.of(values()).filter(step -> path.startsWith(step.prefix)).findFirst();
  }

  /** The steps that a worker's {@code /metrics} has, by name. Its buckets are running totals. */
  public static Map<String, Histogram> inMetrics(String text) {
    List<String> buckets = text.lines().filter(line -> line.contains("_bucket{")).toList();
    Map<String, Histogram> found = new LinkedHashMap<>();
    for (TimedStep step : values()) {
      List<Long> running =
          buckets.stream()
              .filter(line -> line.startsWith(step.prefix))
              .map(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
              .toList();
      if (!running.isEmpty()) {
        found.put(
            step.toString(),
            new Histogram(
                IntStream.range(0, running.size())
                    .mapToObj(i -> running.get(i) - (i == 0 ? 0 : running.get(i - 1)))
                    .toList()));
      }
    }
    return found;
  }

  /** Adds up several processes' histograms, in the order of the steps. */
  public static Map<String, Histogram> join(List<Map<String, Histogram>> parts) {
    Map<String, Histogram> joined = new LinkedHashMap<>();
    for (TimedStep step : values()) {
      parts.stream()
          .flatMap(part -> Stream.ofNullable(part.get(step.toString())))
          .reduce(Histogram::plus)
          .filter(histogram -> histogram.total() > 0)
          .ifPresent(histogram -> joined.put(step.toString(), histogram));
    }
    return joined;
  }

  @Override
  public String toString() {
    return Words.of(this);
  }
}
