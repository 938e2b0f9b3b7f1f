package org.quorate.operations;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.NodeFault;
import org.quorate.net.Release;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.ClusterStatus.Part;
import org.quorate.operations.ClusterStatus.Phase;
import org.quorate.operations.ClusterStatus.State;
import org.quorate.operations.closing.KnownLog;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/**
 * Asks every process at once for its status. Figures for the whole board are those that f + 1
 * replicas reach, so that f lying ones cannot raise them while others answer.
 */
public final class StatusProbe {
  /** Well past the time-outs of the requests, each of which ends in a state. */
  public static final Duration LONGEST = Duration.ofMinutes(1);

  private static final int MAX_CAUSE_CHARS = 160;

  private record Reply<T>(
      Endpoint from,
      State state,
      @Nullable T status,
      @Nullable String cause,
      List<NodeFault> faults) {
    Reply(Endpoint from, State state, @Nullable String cause) {
      this(from, state, null, cause, List.of());
    }

    Part part(String role, long logSize, ToLongFunction<T> size) {
      Long behind = status == null ? null : Math.max(0, logSize - size.applyAsLong(status));
      return new Part(role, from.address(), state, behind, cause, faults, null);
    }
  }

  private final Manifest manifest;
  private final Definition definition;
  private final Directory network;
  private final Network asking;
  private OverloadRetry knocking;

  public StatusProbe(Manifest manifest, Network network) {
    this(manifest, Directory.of(network, manifest), null);
  }

  /** With {@code recent}, it is for {@link #glance}. */
  StatusProbe(Manifest manifest, Directory network, @Nullable RecentAnswers recent) {
    this.manifest = manifest;
    this.definition = manifest.definition();
    this.network = network;
    asking = recent == null ? network : recent;
    knocking = new OverloadRetry(asking, OverloadRetry.TIMEOUT, Duration.ZERO);
  }

  /**
   * A long round trip can look like an outage, so it then asks again with more time. The notices
   * come only with the answers there, and new ones make it ask again too.
   */
  public ClusterStatus ask(Instant now) {
    network.askBoard();
    String notices = network.book().tag();
    knocking = new OverloadRetry(network, OverloadRetry.TIMEOUT);
    ClusterStatus status = askListed(now);
    if (!status.problems().isEmpty() && !knocking.heardSoon()) {
      knocking = new OverloadRetry(network, OverloadRetry.FROM_AFAR);
      status = askListed(now);
    }
    return network.book().tag().equals(notices) ? status : askListed(now);
  }

  /**
   * The same from recent answers, so it waits for no node. It asks the authorities for the deadline
   * only while the board has no quorum.
   */
  ClusterStatus glance(Instant now, boolean orders) {
    return judge(
        now,
        CompletableFuture.completedFuture(orders),
        said -> said.byQuorum() ? said : askKnownLog().with(said, 0));
  }

  private ClusterStatus askListed(Instant now) {
    KnownLog known = askKnownLog();
    return judge(now, probeBoard(), said -> known.with(said, 0));
  }

  private KnownLog askKnownLog() {
    return new KnownLog(new BoardQuery(manifest, asking), knocking.timeout());
  }

  private ClusterStatus judge(
      Instant now, CompletableFuture<Boolean> orders, UnaryOperator<BoardQuery.Standing> known) {
    var workers = numbers(definition.replicas()).mapToObj(this::askWorkers).toList();
    var asked = numbers(definition.authorities()).mapToObj(this::askAuthority).toList();
    ClosingStatus closing = new ClosingStatus(definition, asking, knocking.timeout());

    // A worker that has not read its log yet shows only the manifest.
    List<ReplicaStatus> answered =
        workers.stream()
            .flatMap(own -> furthest(own).stream())
            .filter(one -> one.serves() || one.size() > 1)
            .toList();
    List<ReplicaStatus> latest = withoutMissedOpenings(withoutMissedClose(answered));
    boolean byQuorum =
        answered.stream().filter(ReplicaStatus::serves).count() >= definition.quorum();
    BoardQuery.Standing said = standing(latest, byQuorum);
    BoardQuery.Standing log = known.apply(said);
    List<ReplicaStatus> board =
        said.closed() == log.closed()
            ? latest
            : latest.stream().filter(ReplicaStatus::closed).toList();
    long size = vouched(board, ReplicaStatus::size);
    List<Node> replicas = new ArrayList<>();
    for (int r = 1; r <= workers.size(); r++) {
      List<Part> parts =
          workers.get(r - 1).stream()
              .map(w -> Futures.join(w, LONGEST).part("worker", size, ReplicaStatus::size))
              .toList();
      replicas.add(new Node(r, definition.replica(r).name(), parts));
    }
    List<Node> asTheySay = new ArrayList<>();
    for (int j = 1; j <= asked.size(); j++) {
      List<Part> parts =
          asked.get(j - 1).stream().map(part -> Futures.join(part, LONGEST).apply(size)).toList();
      asTheySay.add(new Node(j, definition.authority(j).name(), parts));
    }
    StatusLines lines = new StatusLines(asTheySay);
    List<Node> authorities = asTheySay.stream().map(a -> asPeersSee(a, lines)).toList();
    Instant deadline = log.deadline().orElse(definition.closes());
    Phase phase = phase(now, deadline, log.closed());
    List<Integer> opened =
        numbers(authorities)
            .filter(j -> vouched(board, status -> hasOpening(status, j) ? 1 : 0) == 1)
            .boxed()
            .toList();
    StatusProblems shortfalls = new StatusProblems(definition, authorities, replicas);
    List<String> problems =
        shortfalls.in(
            phase,
            board.isEmpty() ? null : opened,
            closing.excluded(),
            Futures.join(orders, LONGEST),
            () -> anyReplicaServes(size));
    LineForecast line = lines.forecast(definition, deadline, now);
    lines.problem(definition, phase, line, deadline, now).ifPresent(problems::add);
    problems.addAll(closing.problems(phase, now, deadline, opened, !board.isEmpty()));
    List<String> claims = shortfalls.claims();
    claims.addAll(closing.claims());
    if (!board.isEmpty() && board.size() <= definition.faults()) {
      claims.add("So few replicas answered that the board's figures are only their own word.");
    }
    return new ClusterStatus(
        ClusterStatus.VERSION,
        manifest.idHex(),
        phase,
        deadline,
        closing.laterDeadlines(deadline),
        board.isEmpty() ? definition.members() : (int) vouched(board, ReplicaStatus::members),
        vouched(board, ReplicaStatus::ballots),
        size,
        leader(board),
        opened,
        authorities,
        replicas,
        problems,
        claims,
        shortfalls.outlook(phase, opened, closing.excluded(), Futures.join(orders, LONGEST), line));
  }

  /** A ballot needs only one worker that can get it ordered. */
  private CompletableFuture<Boolean> probeBoard() {
    BoardProbe probe = new BoardProbe(manifest);
    CompletableFuture<Boolean> proven = new CompletableFuture<>();
    var tries =
        allWorkers()
            .map(
                worker ->
                    probe
                        .through(path -> knocking.get(worker, path))
                        .thenRun(() -> proven.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    Futures.then(CompletableFuture.allOf(tries), (_, _) -> proven.complete(false));
    return proven;
  }

  private BoardQuery.Standing standing(List<ReplicaStatus> board, boolean byQuorum) {
    return new BoardQuery.Standing(
        vouched(board, status -> status.closed() ? 1 : 0) == 1,
        Optional.of(vouched(board, status -> status.deadline().toEpochMilli()))
            .filter(_ -> !board.isEmpty())
            .map(Instant::ofEpochMilli),
        byQuorum);
  }

  /** Where too few replicas say that voting has closed, a certified close settles it. */
  private List<ReplicaStatus> withoutMissedClose(List<ReplicaStatus> board) {
    List<ReplicaStatus> closed = board.stream().filter(ReplicaStatus::closed).toList();
    if (closed.isEmpty() || closed.size() > definition.faults() || closed.size() == board.size()) {
      return board;
    }
    BoardQuery query = new BoardQuery(manifest, network);
    List<CompletableFuture<Boolean>> proofs =
        allWorkers()
            .map(worker -> knocking.get(worker, "/close").thenApplyAsync(query::readClose))
            .map(close -> close.handle((_, failure) -> failure == null))
            .toList();
    return proofs.stream().anyMatch(proven -> Futures.join(proven, LONGEST)) ? closed : board;
  }

  /** Where a closed board has no quorum, a certified head settles who lacks the end of its log. */
  private List<ReplicaStatus> withoutMissedOpenings(List<ReplicaStatus> board) {
    if (!board.stream().allMatch(ReplicaStatus::closed)
        || board.stream().filter(ReplicaStatus::serves).count() >= definition.quorum()
        || board.stream().map(ReplicaStatus::size).distinct().count() < 2) {
      return board;
    }
    var heads = allWorkers().map(this::certifiedSize).toList();
    long certified = heads.stream().mapToLong(head -> Futures.join(head, LONGEST)).max().orElse(0);
    List<ReplicaStatus> whole = board.stream().filter(one -> one.size() >= certified).toList();
    return whole.isEmpty() ? board : whole;
  }

  private Stream<Endpoint> allWorkers() {
    return numbers(definition.replicas())
        .boxed()
        .flatMap(replica -> network.book().publicPorts(replica).stream());
  }

  /** That of the head which a worker serves, or -1. */
  private CompletableFuture<Long> certifiedSize(Endpoint worker) {
    return knocking
        .get(worker, "/checkpoint")
        .thenApplyAsync(reply -> manifest.policy().verify(reply.body()).size())
        .exceptionally(_ -> -1L);
  }

  /**
   * Whether all the workers that keep one replica's bundles serve a certified head of this size.
   * One that has lost its quorum still does. One that has started without a quorum does not.
   */
  private boolean anyReplicaServes(long size) {
    var replicas = numbers(definition.replicas()).mapToObj(r -> keepersServe(r, size)).toList();
    return replicas.stream()
        .anyMatch(keepers -> keepers.stream().allMatch(served -> Futures.join(served, LONGEST)));
  }

  private List<CompletableFuture<Boolean>> keepersServe(int replica, long size) {
    return network.book().publicPorts(replica).stream()
        .limit(network.book().keepers(replica))
        .map(worker -> certifiedSize(worker).thenApply(served -> served >= size))
        .toList();
  }

  private List<CompletableFuture<Reply<ReplicaStatus>>> askWorkers(int replica) {
    return network.book().publicPorts(replica).stream()
        .map(
            worker ->
                askStatus(
                    worker, ReplicaStatus.class, s -> reply(worker, s, s.election(), s.health())))
        .toList();
  }

  /** An authority's counter, and then its other servers. Each needs the log's size to be a part. */
  private List<CompletableFuture<LongFunction<Part>>> askAuthority(int authority) {
    Endpoint counter = Endpoints.counter(definition, authority);
    List<Endpoint> servers = network.book().servers(authority);
    boolean serves = servers.contains(counter);
    String role = serves ? "server+counter" : "counter";
    List<CompletableFuture<LongFunction<Part>>> parts = new ArrayList<>();
    parts.add(
        askStatus(counter, AuthorityStatus.class, s -> reply(counter, s, s.election(), s.health()))
            .thenCombine(
                serves
                    ? askLine(counter)
                    : CompletableFuture.completedFuture(Optional.<LineStatus>empty()),
                (reply, line) ->
                    size ->
                        reply
                            .part(role, size, AuthorityStatus::size)
                            .with(
                                reply.status() == null ? null : line.orElse(null),
                                definition.parameters())));
    for (Endpoint server : servers) {
      if (!server.equals(counter)) {
        parts.add(askServer(server).thenApply(part -> _ -> part));
      }
    }
    return parts;
  }

  private CompletableFuture<Part> askServer(Endpoint server) {
    return knocking
        .get(server, Routes.HEALTH)
        .thenApply(
            health ->
                health.headers().containsKey(Routes.ELECTION_HEADER) && !Release.stamped(health)
                    ? this.<Response>ofAnotherRelease(server)
                    : reply(
                        server,
                        health,
                        health.headers().get(Routes.ELECTION_HEADER),
                        Health.of(health)))
        .exceptionally(e -> unanswered(server, e))
        .thenCombine(
            askLine(server),
            (reply, line) ->
                new Part(
                    "server",
                    reply.from().address(),
                    reply.state(),
                    null,
                    reply.cause(),
                    reply.faults(),
                    reply.status() == null ? null : line.orElse(null)));
  }

  private CompletableFuture<Optional<LineStatus>> askLine(Endpoint server) {
    return knocking
        .get(server, LineStatus.PATH)
        .thenApply(response -> Optional.of(Json.read(response.body(), LineStatus.class)))
        .exceptionally(_ -> Optional.empty());
  }

  private <T> CompletableFuture<Reply<T>> askStatus(
      Endpoint node, Class<T> type, Function<T, Reply<T>> judge) {
    return knocking
        .get(node, "/status")
        .thenApply(response -> read(node, response, type, judge))
        .exceptionally(e -> unanswered(node, e));
  }

  private <T> Reply<T> unanswered(Endpoint node, Throwable failure) {
    Endpoint place = network.book().place(node);
    if (OverloadRetry.wasIgnored(failure)) {
      return new Reply<>(place, State.UNKNOWN, "no answer: it may be overloaded or down");
    }
    if (OverloadRetry.foundNoWay(failure)) {
      return new Reply<>(place, State.UNKNOWN, cause(failure));
    }
    return OverloadRetry.foundBusy(failure)
        ? new Reply<>(place, State.BUSY, "it closes new connections")
        : new Reply<>(place, State.DOWN, cause(failure));
  }

  /**
   * The other authorities' standing links tell an overloaded server from a dead one. They hear an
   * authority through any one of its servers, so their hearing it clears only a lone server.
   */
  private static Node asPeersSee(Node authority, StatusLines lines) {
    int j = authority.number();
    boolean lone = authority.parts().stream().filter(Part::serves).count() == 1;
    List<Part> parts = new ArrayList<>();
    for (Part part : authority.parts()) {
      boolean unreached = part.serves() && StatusProblems.UNREACHED.contains(part.state());
      if (unreached && lines.mostFindSilent(j)) {
        parts.add(part.with(State.DOWN, "no answer, and the other authorities find it silent"));
      } else if (unreached && lone && lines.mostHear(j)) {
        parts.add(part.with(State.BUSY, "no answer, but the other authorities hear it"));
      } else {
        parts.add(part);
      }
    }
    return new Node(j, authority.name(), parts);
  }

  private <T> Reply<T> read(
      Endpoint node, Response response, Class<T> type, Function<T, Reply<T>> judge) {
    if (response.status() == 503) {
      return new Reply<>(network.book().place(node), State.STARTING, null);
    }
    if (response.status() != 200) {
      return new Reply<>(network.book().place(node), State.DOWN, "HTTP " + response.status());
    }
    return Release.stamped(response)
        ? judge.apply(Json.read(response.body(), type))
        : ofAnotherRelease(node);
  }

  private <T> Reply<T> ofAnotherRelease(Endpoint node) {
    return new Reply<>(
        network.book().place(node),
        State.OTHER_RELEASE,
        "it does not run release " + Release.NUMBER);
  }

  /** The figures of another election's node are left out, like those of one that is down. */
  private <T> Reply<T> reply(Endpoint node, T status, @Nullable String election, Health health) {
    if (!manifest.idHex().equals(election)) {
      return new Reply<>(
          network.book().place(node),
          State.WRONG_ELECTION,
          brief("it serves the election " + election));
    }
    return new Reply<>(
        network.book().place(node),
        State.of(health.state()),
        status,
        health.faults().isEmpty() ? null : brief(health.cause()),
        health.faults().stream()
            .map(fault -> new NodeFault(fault.kind(), brief(fault.cause())))
            .toList());
  }

  private static String cause(Throwable failure) {
    return brief(String.valueOf(Futures.cause(failure).getMessage()));
  }

  private static String brief(String cause) {
    return cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS));
  }

  private static Optional<ReplicaStatus> furthest(
      List<CompletableFuture<Reply<ReplicaStatus>>> workers) {
    return workers.stream()
        .map(worker -> Futures.join(worker, LONGEST).status())
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(ReplicaStatus::size));
  }

  /** The largest value that f + 1 replicas reach, or that all do if fewer answered. */
  private long vouched(List<ReplicaStatus> board, ToLongFunction<ReplicaStatus> figure) {
    long[] values = board.stream().mapToLong(figure).sorted().toArray();
    return values.length == 0 ? 0 : values[Math.max(0, values.length - definition.faults() - 1)];
  }

  private static boolean hasOpening(ReplicaStatus status, int authority) {
    return status.openings().contains(authority);
  }

  private static int leader(List<ReplicaStatus> board) {
    return board.stream()
        .filter(ReplicaStatus::ready)
        .collect(Collectors.groupingBy(ReplicaStatus::leader, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(0);
  }

  private Phase phase(Instant now, Instant deadline, boolean closed) {
    if (closed) {
      return Phase.CLOSED;
    }
    if (now.isBefore(definition.opens())) {
      return Phase.NOT_OPEN;
    }
    return now.isBefore(deadline) ? Phase.OPEN : Phase.CLOSING;
  }

  private static IntStream numbers(List<?> nodes) {
    return IntStream.rangeClosed(1, nodes.size());
  }
}
