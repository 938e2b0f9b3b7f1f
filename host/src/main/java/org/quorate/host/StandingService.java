package org.quorate.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.Require;
import org.quorate.election.standing.OrganiserCall;
import org.quorate.election.standing.VoteRequest;
import org.quorate.net.Door;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.OperatorPort;
import org.quorate.net.PublicCertificate;
import org.quorate.net.Release;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.SharedPort;
import org.quorate.net.TcpFilters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running standing service. Thread-safe. */
public final class StandingService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandingService.class);

  /** Organisers' calls that may be at work together. */
  private static final int MOST_CALLS = 32;

  /** Requests that came to nothing take no place, but each is remembered for a while. */
  private static final int DROPPED_PER_PLACE = 10;

  private static final Response BUSY = Response.busy(Duration.ofMillis(500));

  /**
   * How to run.
   *
   * @param lease how long a request keeps its vote awake
   * @param threads the cores that one large vote may use
   * @param listen the {@code host:port} to bind, if that is not the published one
   * @param operatorPort where to serve the metrics, which name each vote
   */
  public record Settings(
      Clock clock,
      Duration lease,
      int threads,
      @Nullable PublicCertificate certificate,
      @Nullable String listen,
      TcpFilters filters,
      @Nullable String operatorPort) {
    /** Longer than a member takes to read a ballot paper. */
    public static final Duration LEASE = Duration.ofMinutes(10);

    public Settings {
      Require.that(
          lease.toSeconds() >= 5 && lease.toDays() < 1,
          "a vote must stay awake for 5 s or more, and under a day");
      Require.that(threads > 0, "--threads must be 1 or more");
    }
  }

  private final DataFolder lock;
  private final ExecutorService work =
      Executors.newCachedThreadPool(
          Thread.ofPlatform()
              .group(Thread.currentThread().getThreadGroup())
              .daemon()
              .name("host-", 0)
              .factory());
  private final Semaphore calls = new Semaphore(MOST_CALLS);
  private final Map<String, HostedVote> votes = new ConcurrentHashMap<>();

  /** The ids of the votes whose folders did not open. */
  private final Set<String> damaged = ConcurrentHashMap.newKeySet();

  private final Premises premises;
  private final HostReport report;
  private @Nullable OperatorPort operatorPort;
  private @Nullable OperatorPage page;
  private volatile boolean closed;

  private StandingService(HostFolder folder, Settings settings) throws IOException {
    lock = DataFolder.open(folder.dir);
    Routes routes = new Routes();
    Executor unlessClosed =
        task -> {
          try {
            work.execute(task);
          } catch (RejectedExecutionException _) {
            LOG.debug("a task came after the host had closed");
          }
        };
    HttpNetwork network = HttpNetwork.node(folder.tls, settings.threads());
    premises =
        new Premises(
            folder,
            settings,
            network,
            new SharedPort(routes, Door.plain(settings.threads(), network::after)),
            unlessClosed,
            new Places(
                Places.Size.of(settings.threads(), Runtime.getRuntime().maxMemory()),
                settings.lease(),
                settings.clock()::millis),
            this::openMembers);
    report = new HostReport(premises, votes, damaged);
    routes
        .post(OrganiserCall.PATH, this::takeCall)
        .post(HostedVote.WAKE_PATH, request -> wake(request).now())
        .get(Routes.HEALTH, _ -> Release.stamp(report.health().response()).now());
  }

  /** Returns once it listens, for every vote in its folder. */
  public static StandingService start(HostFolder folder, Settings settings) throws IOException {
    StandingService host = new StandingService(folder, settings);
    try {
      host.open();
      return host;
    } catch (IOException | RuntimeException e) {
      host.close();
      throw e;
    }
  }

  /** Serves the {@link OperatorPage} too. If it cannot, the service is closed. */
  public StandingService withPage(String address, Function<VoteRequest, String> summary)
      throws IOException {
    try {
      page = new OperatorPage(this, address, summary);
      return this;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  HostFolder folder() {
    return premises.folder();
  }

  Instant now() {
    return premises.now();
  }

  Optional<HostedVote> live(VoteFolder vote) {
    return Optional.ofNullable(votes.get(vote.id()));
  }

  private void open() throws IOException {
    HostFolder folder = premises.folder();
    Settings settings = premises.settings();
    folder.finishDeleting();
    folder.votes().parallelStream().forEach(this::load);
    ListenOptions options =
        new ListenOptions(
                folder.self().address(),
                folder.tls,
                OrganiserCall.MAX_BYTES,
                null,
                settings.certificate())
            .withFilters(settings.filters());
    String listen = settings.listen();
    premises
        .port()
        .listenOn(premises.network(), listen == null ? options : options.boundTo(listen));
    if (settings.operatorPort() != null) {
      operatorPort = new OperatorPort(premises.network(), settings.operatorPort());
      operatorPort.observe(options, report.forOperator());
    }
    LOG.info(
        "{} hosts {} votes at {}", folder.self().name(), votes.size(), folder.self().address());
  }

  private void load(VoteFolder folder) {
    try {
      HostedVote vote = new HostedVote(premises, folder, () -> votes.remove(folder.id()));
      votes.put(folder.id(), vote);
      vote.open();
    } catch (IOException | RuntimeException e) {
      damaged.add(folder.id());
      LOG.error("vote {} cannot be opened: {}", folder.shortId(), e.toString());
    }
  }

  private long openMembers() {
    return votes.values().stream()
        .filter(vote -> vote.state() == VoteFolder.State.RUNNING)
        .mapToLong(vote -> vote.request.sketch().members())
        .sum();
  }

  private Response wake(Request request) {
    HostedVote vote = votes.get(request.path().substring(HostedVote.WAKE_PATH.length()));
    return vote != null && vote.hear(request.caller().pin(), request.body())
        ? Response.ok(new byte[0])
        : Response.text(404, "it has no such vote with this caller");
  }

  private CompletableFuture<Response> takeCall(Request request) {
    if (!calls.tryAcquire()) {
      return BUSY.now();
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return answer(OrganiserCall.verify(request.body()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return BUSY;
          } finally {
            calls.release();
          }
        },
        premises.work());
  }

  private Response answer(OrganiserCall call) throws IOException, InterruptedException {
    HostFolder folder = premises.folder();
    Require.that(call.host().equals(folder.self().key()), "this call is for another organisation.");
    Permission permission = folder.permission(call.organiser()).orElse(null);
    if (permission == null) {
      return Response.text(
          403, "its operator has not allowed this organiser to ask. Send her your line.");
    }
    // A withdrawal may overtake its request, which must then find it stored.
    boolean hasRequest =
        call.step() == OrganiserCall.Step.ASK || call.step() == OrganiserCall.Step.WITHDRAW;
    if (hasRequest && !votes.containsKey(call.voteHex())) {
      admit(call, permission);
    }
    HostedVote vote = votes.get(call.voteHex());
    if (vote == null || !vote.request.organiser().key().equals(call.organiser())) {
      return Response.text(404, "it has no such vote of this organiser.");
    }
    return vote.answer(call, permission).map(Response::ok).orElse(BUSY);
  }

  /** One at a time, so that two requests cannot both take an organiser's last place. */
  private synchronized void admit(OrganiserCall call, Permission permission) throws IOException {
    VoteRequest request = VoteRequest.decode(call.parts(1).getFirst());
    Require.that(request.idHex().equals(call.voteHex()), "the call names another request.");
    if (closed || votes.containsKey(request.idHex())) {
      return;
    }
    Require.that(
        request.organisations().contains(premises.folder().self()),
        "the request does not have this organisation's line.");
    Instant now = premises.now();
    List<VoteFolder.State> hers = new ArrayList<>();
    long erasedBytes = 0;
    for (var other : votes.entrySet()) {
      if (other.getValue().request.organiser().key().equals(call.organiser())) {
        VoteFolder.State state = other.getValue().state();
        if (state == VoteFolder.State.ERASED) {
          erasedBytes += premises.folder().vote(other.getKey()).bytes();
        } else {
          hers.add(state);
        }
      }
    }
    long live = hers.stream().filter(VoteFolder.State::isLive).count();
    permission.requireWithin(request, live, now);
    permission.requireRoomBeside(erasedBytes);
    Require.that(
        hers.size() - live < (long) DROPPED_PER_PLACE * permission.mostVotes(),
        "it keeps too many requests of this organiser that came to nothing.");
    VoteFolder folder = premises.folder().vote(request.idHex());
    folder.store(request);
    damaged.remove(folder.id());
    load(folder);
    LOG.info("{} asks for vote {}", request.organiser().name(), folder.shortId());
  }

  /** Stops every vote's nodes, which lose nothing by it, and frees the port and the folder. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      closed = true;
    }
    if (page != null) {
      page.close();
    }
    votes.values().forEach(vote -> premises.work().execute(vote::close));
    work.close();
    (operatorPort == null ? premises.network() : operatorPort).close();
    lock.close();
  }
}
