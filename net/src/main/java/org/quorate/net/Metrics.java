package org.quorate.net;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A node's Prometheus metrics, starting with {@code process_cpu_seconds_total} and its memory. */
public final class Metrics {
  /** The upper ends of a timer's buckets. */
  public static final List<Integer> TIMER_BUCKETS_MS =
      List.of(1, 2, 5, 10, 15, 25, 35, 50, 70, 100, 140, 190, 250, 350, 500, 700, 1000, 2000, 5000);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private final List<Supplier<Health>> healths = new CopyOnWriteArrayList<>();

  public Metrics() {
    for (Health.State state : Health.State.values()) {
      Gauge.builder("quorate.state", () -> health().state() == state ? 1 : 0)
          .description("1 for the state that /health gives")
          .tag("state", state.label())
          .strongReference(true)
          .register(registry);
    }
    for (NodeFault.Kind kind : NodeFault.Kind.values()) {
      Gauge.builder("quorate.fault", () -> has(kind) ? 1 : 0)
          .description("1 for each kind of fault that /health gives")
          .tag("kind", kind.label())
          .strongReference(true)
          .register(registry);
    }
    new JvmMemoryMetrics().bindTo(registry);
    FunctionCounter.builder("process.cpu.seconds", this, _ -> cpuSeconds())
        .description("CPU time used by this process")
        .register(registry);
    gauge(
        "process.peak.resident.bytes",
        "The most memory it has held, on Linux",
        Metrics::peakResidentBytes);
    gauge("quorate.connections.open", "Strangers' open connections", ConnectionLimit.PUBLIC::open);
    gauge("quorate.connections.limit", "The most that may be open", ConnectionLimit.PUBLIC::most);
    FunctionCounter.builder("quorate.handshakes", ClientHello.STARTED, LongAdder::sum)
        .description("TLS handshakes begun")
        .register(registry);
    FunctionCounter.builder("quorate.connections.shed", ClientHello.SHED, LongAdder::sum)
        .description("Connections that ended while they waited for a handshake")
        .register(registry);
  }

  /** Ports that share these metrics show the worst of their states. */
  void include(Supplier<Health> health) {
    healths.add(health);
  }

  private boolean has(NodeFault.Kind kind) {
    return health().faults().stream().anyMatch(fault -> fault.kind() == kind);
  }

  private Health health() {
    return healths.stream().map(Supplier::get).reduce(Health.READY, Health::and);
  }

  private static double peakResidentBytes() {
    try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
      return status
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException e) {
      return Double.NaN;
    }
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  public Counter counter(String name, String help, String... tags) {
    return Counter.builder(name).description(help).tags(tags).register(registry);
  }

  /** A duration with buckets from 1 ms to 5 s. */
  public Timer timer(String name, String help) {
    Duration[] buckets = TIMER_BUCKETS_MS.stream().map(Duration::ofMillis).toArray(Duration[]::new);
    return Timer.builder(name).description(help).serviceLevelObjectives(buckets).register(registry);
  }

  public void gauge(String name, String help, Supplier<Number> value) {
    Gauge.builder(name, value).description(help).strongReference(true).register(registry);
  }

  public MeterRegistry registry() {
    return registry;
  }

  String scrape() {
    return registry.scrape();
  }
}
