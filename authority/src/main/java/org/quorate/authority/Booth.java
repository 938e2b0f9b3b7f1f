package org.quorate.authority;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.BoothSteps.Job;
import org.quorate.protocol.BoothRequest;
import org.quorate.protocol.BoothRequest.Step;
import org.quorate.wire.Batcher;
import org.quorate.wire.Futures;
import org.quorate.wire.Metrics;
import org.quorate.wire.Overloaded;
import org.quorate.wire.Request;
import org.quorate.wire.Response;
import org.quorate.wire.Routes;

/**
 * The front of a mask and seal server. On the event loop it refuses all that can be refused without
 * curve arithmetic, changing nothing, and queues the rest for {@link BoothSteps}.
 */
final class Booth implements AutoCloseable {
  /** Requests in a batch: enough to fill the vector lanes, and done in a few tens of ms. */
  private static final int MAX_BATCH = 128;

  /** Requests waiting. Shedding opens keeps the queue far shorter unless it is flooded. */
  private static final int QUEUE_CAPACITY = 16_384;

  /** The least time between batches on a busy machine. A lone request does not wait for it. */
  private static final Duration GATHER = Duration.ofMillis(5);

  /** Bad signatures that a connection may send before it moves to the slow lane. */
  private static final int FORGERIES_PER_SECOND = 20;

  private static final int FORGERY_BURST = 32;

  private static final int SLOW_BATCH = 16;
  private static final int SLOW_CAPACITY = 256;

  /** The slow lane rests this many times as long as it works: a quarter of one core. */
  private static final int SLOW_REST_FACTOR = 3;

  private static final Duration RETRY_AFTER = Duration.ofMillis(500);

  private final Authority self;
  private final int server;
  private final Hours hours;
  private final LongSupplier uptime;
  private final Metrics metrics;
  private final Nonces nonces;
  private final SessionTable sessions;
  private final Admission admission;
  private final RateLimit forgeries;
  private final BoothSteps steps;
  private final Batcher<Job, Response> mainLane;
  private final Batcher<Job, Response> slowLane;
  private final DistributionSummary batchSizes;

  /** Serves the members of {@code servers[server]}; {@code uptime} counts nanoseconds from zero. */
  Booth(
      Authority self,
      int server,
      Hours hours,
      int threads,
      int sessionCapacity,
      LongSupplier uptime,
      Metrics metrics) {
    this.self = self;
    this.server = server;
    this.hours = hours;
    this.uptime = uptime;
    this.metrics = metrics;
    nonces = new Nonces(uptime);
    sessions = new SessionTable(sessionCapacity, uptime);
    admission = new Admission(threads, uptime);
    forgeries = new RateLimit(FORGERIES_PER_SECOND, FORGERY_BURST, uptime);
    steps = new BoothSteps(self, nonces, sessions, forgeries, uptime);
    batchSizes =
        DistributionSummary.builder("quorate.booth.batch")
            .description("Requests in a batch")
            .register(metrics.registry());
    mainLane =
        new Batcher<>("booth", threads, MAX_BATCH, QUEUE_CAPACITY, GATHER, this::runMain).elastic();
    slowLane =
        new Batcher<>("booth-slow", 1, SLOW_BATCH, SLOW_CAPACITY, Duration.ZERO, this::runSlow);
    metrics.gauge("quorate.booth.sessions", "Live sessions", sessions::liveSessions);
    metrics.gauge("quorate.booth.members", "Members remembered", sessions::membersRemembered);
    metrics.gauge(
        "quorate.booth.delay.seconds", "Queueing delay", () -> admission.delay().toNanos() / 1e9);
  }

  void addTo(Routes routes) {
    routes.get(
        "/nonce", _ -> Response.ok(nonces.issue()).withHeader("cache-control", "no-store").now());
    for (Step step : Step.values()) {
      String name = step.name().toLowerCase(Locale.ROOT);
      var byStatus = new ConcurrentHashMap<Integer, Counter>();
      routes.post(
          "/" + name,
          request ->
              handle(step, request)
                  .thenApply(
                      reply -> {
                        byStatus.computeIfAbsent(reply.status(), s -> replies(name, s)).increment();
                        return reply;
                      }));
    }
  }

  /** How long requests wait for a thread just now. */
  Duration delay() {
    return admission.delay();
  }

  /** Erases the sessions that can no longer finish. Call it every second or so. */
  void expire() {
    if (hours.phase() == Hours.Phase.CLOSED) {
      sessions.endAll();
    }
    sessions.expire();
  }

  @Override
  public void close() {
    mainLane.close();
    slowLane.close();
    sessions.endAll();
  }

  private Counter replies(String step, int status) {
    return metrics.counter(
        "quorate.booth.replies", "Replies given", "step", step, "status", Integer.toString(status));
  }

  private CompletableFuture<Response> handle(Step step, Request http) {
    BoothRequest request;
    try {
      request = BoothRequest.decode(self.parameters(), http.body());
    } catch (IllegalArgumentException e) {
      return Response.text(400, "not a booth request: " + e.getMessage()).now();
    }
    if (request.step() != step || request.recipient() != self.number()) {
      return Response.text(400, "the request names another step or another authority").now();
    }
    Response refusal = outOfHours(step);
    if (refusal != null) {
      return refusal.now();
    }
    if (steps.isTooHot(request.member())) {
      return BoothSteps.TOO_OFTEN.now();
    }
    long connection = http.caller().connection();
    return switch (step) {
      case OPEN -> open(request, connection);
      case MASK -> queue(request, 0, connection);
      case COMMIT, RESPOND ->
          sessions.find(request.member(), request.session()) == null
              ? BoothSteps.NO_SESSION.now()
              : queue(request, 0, connection);
    };
  }

  private @Nullable Response outOfHours(Step step) {
    Hours.Phase phase = hours.phase();
    if (phase == Hours.Phase.EARLY) {
      return BoothSteps.later(
          425, hours.untilOpening(), "the election opens at " + self.definition().opens());
    }
    if (phase == Hours.Phase.CLOSED || (phase == Hours.Phase.GRACE && step == Step.OPEN)) {
      return Response.text(410, "the election is closed");
    }
    return null;
  }

  private CompletableFuture<Response> open(BoothRequest request, long connection) {
    if (request.member() % self.listing().servers().size() != server) {
      return Response.text(421, "another of this authority's servers has this member").now();
    }
    if (!admission.admitsOpen()) {
      return Response.busy(RETRY_AFTER).now();
    }
    OptionalLong tick = nonces.tickOf(request.session());
    if (tick.isEmpty() || !sessions.isFresh(request.member(), tick.getAsLong())) {
      return steps.staleNonce().now();
    }
    return queue(request, tick.getAsLong(), connection);
  }

  private CompletableFuture<Response> queue(BoothRequest request, long tick, long connection) {
    Job job = new Job(request, tick, connection, uptime.getAsLong());
    if (forgeries.isEmpty(connection)) {
      return slowLane.submit(job).exceptionallyCompose(Booth::busyIfFull);
    }
    boolean open = request.step() == Step.OPEN;
    admission.queued(open);
    return mainLane
        .submit(job)
        .whenComplete((_, _) -> admission.finished(open))
        .exceptionallyCompose(Booth::busyIfFull);
  }

  private static CompletableFuture<Response> busyIfFull(Throwable failure) {
    return Futures.cause(failure) instanceof Overloaded
        ? Response.busy(RETRY_AFTER).now()
        : CompletableFuture.failedFuture(failure);
  }

  private List<Response> runMain(List<Job> jobs) {
    admission.started(jobs.getFirst().queuedAt());
    batchSizes.record(jobs.size());
    return steps.run(jobs);
  }

  private List<Response> runSlow(List<Job> jobs) {
    long start = System.nanoTime();
    List<Response> replies = steps.run(jobs);
    LockSupport.parkNanos(SLOW_REST_FACTOR * (System.nanoTime() - start));
    return replies;
  }
}
