package org.quorate.authority.issuing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.issuing.CastingSteps.Job;
import org.quorate.base.Futures;
import org.quorate.net.Handler;
import org.quorate.net.Metrics;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.WaitingLine;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.CastingRequest.Step;
import org.quorate.protocol.Definition;
import org.quorate.protocol.MaskRequest;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.RelayFrame;

/**
 * The front of a mask and seal server. On the event loop it refuses all that can be refused without
 * curve arithmetic, changing nothing, and queues the rest for {@link CastingSteps} in one of three
 * lanes: for voters who are waiting, for voters who are still reading, and for suspects.
 */
public final class CastingServer implements AutoCloseable {
  /** Requests waiting. Shedding opens keeps a queue far shorter unless it is flooded. */
  private static final int QUEUE_CAPACITY = 16_384;

  /** The least time between batches. A lone request does not wait for it. */
  private static final Duration GATHER = Duration.ofMillis(4);

  /** The same for voters who are not waiting, whose work can be done in full batches. */
  private static final Duration GATHER_AHEAD = Duration.ofMillis(25);

  private static final Duration CROWDED = LoadShedder.TARGET.multipliedBy(10);

  /** Bad signatures that a connection may send before it moves to the slow lane. */
  private static final int FORGERIES_PER_SECOND = 20;

  private static final int FORGERY_BURST = 32;
  private static final int SLOW_CAPACITY = 256;

  /** The slow lane rests this many times as long as it works: a quarter of one core. */
  private static final int SLOW_REST_FACTOR = 3;

  /** Longer than any turn, or any pause of a member between sealers. */
  private static final Duration LINE_LASTS = Duration.ofSeconds(45);

  private static final Response CLOSED = Response.text(410, "the election is closed");

  private static final Response TRY_ANOTHER = Response.busy(Duration.ofMillis(500));

  private final Authority self;
  private final VotingHours hours;
  private final AuthorityLinks peers;
  private final LongSupplier uptime;
  private final Metrics metrics;
  private final SessionTable sessions;
  private final RecentSeals seals;
  private final RateLimit forgeries;
  private final LinkShares links;
  private final WaitingLine line;
  private final List<Pin> pins;
  private final CastingSteps steps;
  private final WorkQueue prompt;
  private final WorkQueue ahead;
  private final WorkQueue slow;
  private volatile long turnedAwayAt = -LINE_LASTS.toNanos();

  /** {@code uptime} counts nanoseconds from zero. */
  public CastingServer(
      Authority self,
      VotingHours hours,
      AuthorityLinks peers,
      int threads,
      int sessionCapacity,
      LongSupplier uptime,
      Metrics metrics) {
    this.self = self;
    this.hours = hours;
    this.peers = peers;
    this.uptime = uptime;
    this.metrics = metrics;
    sessions = new SessionTable(sessionCapacity, uptime);
    line = new WaitingLine(uptime);
    seals = new RecentSeals(uptime);
    forgeries = new RateLimit(FORGERIES_PER_SECOND, FORGERY_BURST, uptime);
    links = new LinkShares(self.parameters().authorities(), self.parameters().maxStandby());
    pins = self.definition().authorities().stream().map(peer -> Pin.of(peer.pin())).toList();
    steps = new CastingSteps(self, hours, peers, sessions, seals, forgeries, uptime);
    DistributionSummary sizes = sizes("quorate.booth.batch", "Requests in a batch");
    prompt = new WorkQueue("cast", threads, QUEUE_CAPACITY, GATHER, uptime, sizes, steps::run);
    ahead =
        new WorkQueue(
            "cast-ahead", threads, QUEUE_CAPACITY, GATHER_AHEAD, uptime, sizes, steps::run);
    DistributionSummary suspects = sizes("quorate.booth.slow.batch", "The same, in the slow lane");
    slow =
        new WorkQueue(
            "cast-slow", 1, SLOW_CAPACITY, Duration.ZERO, uptime, suspects, this::runSlow);
    metrics.gauge("quorate.booth.sessions", "Live sessions", sessions::liveSessions);
    metrics.gauge("quorate.booth.members", "Members with a session", sessions::members);
    metrics.gauge("quorate.booth.delay.seconds", "Queueing delay", () -> delay().toNanos() / 1e9);
    metrics.gauge("quorate.booth.silent", "Authorities found silent", () -> peers.silent().size());
  }

  /** The keys that may send frames. */
  public static Set<Pin> peerKeys(Definition definition) {
    return definition.authorities().stream()
        .map(peer -> Pin.of(peer.pin()))
        .collect(Collectors.toSet());
  }

  public void addTo(Routes routes, BoardRelay board) {
    routes.get("/ready", _ -> ready().now());
    routes.post(
        AuthorityLinks.PATH, counted("relay", request -> relay(request).thenApply(this::withLoad)));
    for (Step step : Step.values()) {
      String name = step.name().toLowerCase(Locale.ROOT);
      routes.post("/" + name, counted(name, request -> handle(step, false, request)));
      routes.post("/ahead/" + name, counted(name, request -> handle(step, true, request)));
    }
    board.addTo(routes, self.parameters(), sessions, seals);
  }

  /** How long the requests of waiting voters queue just now. */
  public Duration delay() {
    return prompt.admission().delay();
  }

  /** Whether even started sessions wait so long that new handshakes should be held back. */
  public boolean isCrowded() {
    return delay().compareTo(CROWDED) > 0;
  }

  /** Erases the sessions that can no longer finish. Call it every second or so. */
  public void expire() {
    if (hours.phase() == VotingHours.Phase.CLOSED) {
      sessions.endAll();
    }
    sessions.expire();
    seals.expire();
  }

  @Override
  public void close() {
    List.of(prompt, ahead, slow).forEach(WorkQueue::close);
    steps.close();
    sessions.endAll();
  }

  private DistributionSummary sizes(String name, String description) {
    return DistributionSummary.builder(name).description(description).register(metrics.registry());
  }

  private Handler counted(String step, Handler handler) {
    var byStatus = new ConcurrentHashMap<Integer, Counter>();
    return request ->
        handler
            .handle(request)
            .thenApply(
                reply -> {
                  byStatus.computeIfAbsent(reply.status(), s -> replies(step, s)).increment();
                  return reply;
                });
  }

  private Counter replies(String step, int status) {
    return metrics.counter(
        "quorate.booth.replies", "Replies given", "step", step, "status", Integer.toString(status));
  }

  /** Whether a new voter is welcome, and when voting closes by this authority's knowledge. */
  private Response ready() {
    Response refusal = outOfHours();
    if (refusal != null) {
      return refusal;
    }
    if (prompt.admission().isFull() || ahead.admission().isFull()) {
      return turnAway();
    }
    if (ThreadLocalRandom.current().nextDouble() >= peers.welcome()) {
      return TRY_ANOTHER;
    }
    byte[] closes = ByteBuffer.allocate(Long.BYTES).putLong(hours.closes().toEpochMilli()).array();
    return Response.ok(closes).withHeader("cache-control", "no-store");
  }

  private CompletableFuture<Response> handle(Step step, boolean early, Request http) {
    long connection = http.caller().connection();
    WorkQueue usual = early ? ahead : prompt;
    CastingRequest request;
    try {
      request = CastingRequest.decode(self.parameters(), http.body());
      Response refusal = refusal(step, request, usual);
      if (refusal != null) {
        return refusal.now();
      }
    } catch (IllegalArgumentException e) {
      return Response.text(400, "not a casting request: " + e.getMessage()).now();
    }
    Job job =
        new CastingSteps.Signed(
            request, early, connection, uptime.getAsLong(), new CompletableFuture<>());
    boolean open = step == Step.OPEN;
    if (forgeries.isEmpty(connection)) {
      return slow.submit(job, open);
    }
    if (open && early) {
      prompt.admission().queued(true);
      Futures.then(job.reply(), (_, _) -> prompt.admission().finished(true));
    }
    return usual.submit(job, open);
  }

  private @Nullable Response refusal(Step step, CastingRequest request, WorkQueue lane) {
    if (request.step() != step || request.recipient() != self.number()) {
      return Response.text(400, "the request names another step or another authority");
    }
    Response outOfHours = outOfHours();
    if (outOfHours != null) {
      return outOfHours;
    }
    if (steps.isTooHot(request.member())) {
      return CastingSteps.TOO_OFTEN;
    }
    if (step == Step.OPEN) {
      return openRefusal(request.member(), OpenRequest.of(self.parameters(), request), lane);
    }
    boolean needsSession =
        step != Step.MASK
            || MaskRequest.of(self.parameters(), request).order().needsRelay(self.number());
    return needsSession && sessions.find(request.member(), request.session()) == null
        ? CastingSteps.NO_SESSION
        : null;
  }

  private @Nullable Response outOfHours() {
    return switch (hours.phase()) {
      case EARLY ->
          CastingSteps.later(
              425, hours.untilOpening(), "the election opens at " + self.definition().opens());
      case CLOSED -> CLOSED;
      default -> null;
    };
  }

  private @Nullable Response openRefusal(int member, OpenRequest open, WorkQueue lane) {
    if (hours.phase() == VotingHours.Phase.GRACE
        && !hasLine()
        && !steps.isPass(member, open.pass())) {
      return CLOSED;
    }
    if (!sessions.isFresh(member, open.stamp())) {
      return CastingSteps.STALE_OPEN;
    }
    // Most of an open's cost is the other authorities' masks, and theirs fill this prompt lane.
    if (!prompt.admission().admitsOpen()
        || (lane.equals(ahead) && !ahead.admission().admitsOpen())) {
      return turnAway();
    }
    line.admitted();
    return null;
  }

  /**
   * She queues here only if she would anywhere, since each sealer that she tries costs a handshake.
   */
  private Response turnAway() {
    turnedAwayAt = uptime.getAsLong();
    return peers.areMostlyShedding() ? line.refuse() : TRY_ANOTHER;
  }

  /** Those whom it turned away have no pass yet, so it lets everyone in until they are back. */
  private boolean hasLine() {
    return uptime.getAsLong() - turnedAwayAt < LINE_LASTS.toNanos();
  }

  private Response withLoad(Response reply) {
    return prompt.admission().isShedding() || ahead.admission().isShedding()
        ? reply.withHeader(AuthorityLinks.SHEDDING, "1")
        : reply;
  }

  private CompletableFuture<Response> relay(Request http) {
    Pin caller = http.caller().pin();
    RelayFrame frame = caller == null ? null : RelayFrame.decode(self.parameters(), http.body());
    if (frame == null || !pins.get(frame.sealer() - 1).equals(caller)) {
      return Response.text(403, "a frame is taken only on its sealer's own link").now();
    }
    int masks = frame.jobs().size();
    Response outOfHours = masks == 0 ? null : outOfHours();
    if (outOfHours != null) {
      return outOfHours.now();
    }
    // A probe queues too, so that it takes as long as a voter's mask would.
    Job job = new CastingSteps.Relayed(frame, uptime.getAsLong(), new CompletableFuture<>());
    CompletableFuture<Response> reply =
        links.enter(frame.sealer(), masks + 1, peers.silent())
            ? prompt
                .submit(job, false)
                .whenComplete((_, _) -> links.leave(frame.sealer(), masks + 1))
            : slow.submit(job, false);
    return reply.thenApply(this::withSilent);
  }

  private Response withSilent(Response reply) {
    List<String> silent = peers.silent().stream().map(String::valueOf).toList();
    return silent.isEmpty()
        ? reply
        : reply.withHeader(AuthorityLinks.FINDS_SILENT, String.join(",", silent));
  }

  private void runSlow(List<Job> jobs) {
    long start = System.nanoTime();
    steps.run(jobs);
    LockSupport.parkNanos(SLOW_REST_FACTOR * (System.nanoTime() - start));
  }
}
