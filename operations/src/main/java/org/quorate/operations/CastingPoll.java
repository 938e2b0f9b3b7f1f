package org.quorate.operations;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.line.CastingLimits;

/** Asks every server and worker whether members can vote, and who is waiting. For one thread. */
final class CastingPoll {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration ROUND = Duration.ofSeconds(2);

  /** A node gets as long as a member gives it. A late answer counts in a later round. */
  private static final Duration TIMEOUT = Duration.ofMillis(CastingLimits.GIVE_UP);

  /** What a quorum has proved. */
  enum Board {
    RUNS,
    SILENT,
    /** It takes no more ballots: the log is closed, or the grace is over. */
    CLOSED
  }

  /**
   * What one round found.
   *
   * @param listed every server that members may try
   * @param answers from those that answered
   * @param sealers those of them that reach the authorities that a ballot needs
   */
  record Round(
      Set<Peer> listed, Map<Peer, UnfinishedStatus> answers, Set<Peer> sealers, Board board) {}

  private record Answer(long askedAt, UnfinishedStatus unfinished, boolean seals) {}

  private final Manifest manifest;
  private final Directory directory;
  private final BoardProbe probe;
  private final BoardClocks clocks;
  private Instant deadline;
  private final LongSupplier millis;
  private final Map<Peer, CompletableFuture<Answer>> asked = new HashMap<>();
  private CompletableFuture<Void> probed = new CompletableFuture<>();
  private final CompletableFuture<BoardQuery.Closed> closed = new CompletableFuture<>();

  CastingPoll(Manifest manifest, Network network, LongSupplier millis) {
    this.manifest = manifest;
    this.directory = Directory.of(network, manifest);
    this.probe = new BoardProbe(manifest);
    this.clocks = new BoardClocks(manifest.definition(), directory::book, directory::send);
    this.deadline = manifest.definition().closes();
    this.millis = millis;
  }

  /** The next round, after a pause. */
  Round next() throws IOException, InterruptedException {
    Thread.sleep(PAUSE);
    long now = millis.getAsLong();
    Set<Peer> listed = askServers(now);
    askBoard();
    // Copies, since the wait cancels what is still open.
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    awaited.add(CompletableFuture.anyOf(probed, closed));
    asked.values().forEach(answer -> awaited.add(answer.copy()));
    Futures.awaitAll(awaited, ROUND);

    Map<Peer, UnfinishedStatus> answers = new HashMap<>();
    Set<Peer> sealers = new HashSet<>();
    for (var one : Map.copyOf(asked).entrySet()) {
      if (one.getValue().isDone()) {
        asked.remove(one.getKey());
        var answer = Futures.answer(one.getValue());
        answer.ifPresent(its -> answers.put(one.getKey(), its.unfinished.after(now - its.askedAt)));
        answer.filter(Answer::seals).ifPresent(_ -> sealers.add(one.getKey()));
      }
    }
    return new Round(listed, answers, sealers, board());
  }

  private Set<Peer> askServers(long now) {
    Set<Peer> listed = new HashSet<>();
    for (int j = 1; j <= manifest.parameters().authorities(); j++) {
      List<Endpoint> servers = directory.book().servers(j);
      for (int i = 0; i < servers.size(); i++) {
        listed.add(Peer.server(j, i));
        var _ = asked.computeIfAbsent(Peer.server(j, i), one -> ask(servers.get(one.index()), now));
      }
    }
    asked.keySet().retainAll(listed);
    return listed;
  }

  private CompletableFuture<Answer> ask(Endpoint server, long now) {
    return get(server, UnfinishedStatus.PATH)
        .thenCombine(
            get(server, LineStatus.PATH),
            (unfinished, line) ->
                new Answer(
                    now,
                    Json.read(unfinished.body(), UnfinishedStatus.class),
                    Json.read(line.body(), LineStatus.class)
                        .health(manifest.parameters())
                        .ready()));
  }

  private void askBoard() {
    BoardQuery board = new BoardQuery(manifest, directory);
    CompletableFuture<Void> proof = probed;
    IntStream.rangeClosed(1, manifest.definition().replicas().size())
        .mapToObj(directory.book()::publicPorts)
        .flatMap(List::stream)
        .forEach(
            worker -> {
              var _ = probe.through(path -> get(worker, path)).thenAccept(proof::complete);
              var _ =
                  get(worker, "/close")
                      .thenApplyAsync(board::readClose)
                      .thenAccept(closed::complete);
            });
  }

  /** By a quorum's clocks, and a quorum's log. */
  private boolean graceIsOver() throws IOException {
    Instant end = deadline.plus(manifest.definition().grace());
    clocks.poll(end);
    if (!clocks.hasPassed(end)) {
      return false;
    }
    BoardQuery.Standing log = new BoardQuery(manifest, directory).standing(ROUND);
    Optional<Instant> later = log.deadline().filter(deadline::isBefore);
    deadline = later.orElse(deadline);
    return log.byQuorum() && later.isEmpty();
  }

  private Board board() throws IOException {
    if (closed.isDone() || graceIsOver()) {
      return Board.CLOSED;
    }
    if (!probed.isDone()) {
      return Board.SILENT;
    }
    probed = new CompletableFuture<>();
    return Board.RUNS;
  }

  private CompletableFuture<Response> get(Endpoint node, String path) {
    return directory.send(node, Request.get(path), TIMEOUT);
  }
}
