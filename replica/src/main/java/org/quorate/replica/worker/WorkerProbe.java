package org.quorate.replica.worker;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Batcher;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.DiskWatch;
import org.quorate.base.Require;
import org.quorate.base.Waves;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.boardclient.health.BoardProbe.Signed;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.closing.Deadline;
import org.quorate.tlog.Hash;

/**
 * A worker's part in a {@link BoardProbe}: it runs one for the public, and acknowledges its peers'.
 * A probe enters no batch and no block, so it writes nothing, and consensus never knows of it.
 */
final class WorkerProbe implements AutoCloseable {
  /** Callers share probes that start this far apart, however many they are. */
  private static final Duration BETWEEN = Duration.ofMillis(250);

  /** More of a replica's workers are asked if none has signed after this. */
  private static final Duration NEXT_WORKER = Duration.ofMillis(200);

  /** A worker may follow the log this much later than the asker does. */
  private static final Duration LAG = Duration.ofSeconds(1);

  /**
   * What a worker is asked to acknowledge.
   *
   * @param position of the asker's latest entry that changes what the log admits. A worker that
   *     lacks it refuses what rests on it: a new code's ballot, a late ballot, or an opening
   * @param ballots whether the asker still takes ballots by the clock
   */
  private record Ask(Hash challenge, long position, boolean ballots) {
    byte[] encode() {
      return new ByteWriter().raw(challenge.bytes()).u64(position).flag(ballots).bytes();
    }

    static Ask decode(byte[] bytes) {
      return ByteReader.whole(bytes, in -> new Ask(Hash.of(in.bytes32()), in.u64(), in.flag()));
    }
  }

  private record Begun(CompletableFuture<Response> answer) {}

  private final PeerPorts peers;
  private final int worker;
  private final int quorum;
  private final LogIndex log;
  private final Waiters waiters;
  private final DiskWatch disk;
  private final Deadline deadline;
  private final Ordering ordering;
  private final ProbeQuorum acks;
  private final Batcher<Hash, Begun> callers;

  /** {@code worker} counts from 0. */
  WorkerProbe(
      Replica replica,
      int worker,
      LogIndex log,
      Waiters waiters,
      DiskWatch disk,
      Deadline deadline,
      Ordering ordering) {
    this.peers = replica.peers();
    this.worker = worker;
    this.quorum = replica.committee().quorum();
    this.log = log;
    this.waiters = waiters;
    this.disk = disk;
    this.deadline = deadline;
    this.ordering = ordering;
    acks = new ProbeQuorum(replica, BoardProbe.Role.WORKER);
    callers =
        new Batcher<>(
            "probe",
            1,
            BoardProbe.MAX_NONCES + 1,
            BoardProbe.MAX_NONCES,
            BETWEEN,
            nonces -> Collections.nCopies(nonces.size(), new Begun(run(nonces))));
  }

  /** Answers {@link BoardProbe#PATH}. */
  CompletableFuture<Response> answer(Request request) {
    return callers.submit(BoardProbe.nonceOf(request.path())).thenCompose(Begun::answer);
  }

  /** Answers {@link PeerProtocol#PROBE_ACK}. */
  CompletableFuture<Response> acknowledge(Request request) {
    return acknowledge(Ask.decode(request.body()));
  }

  private CompletableFuture<Response> acknowledge(Ask ask) {
    if (disk.hangs() || (ask.ballots ? !deadline.admitsBallots() : deadline.holdsUpTheClose())) {
      return Response.busy(BETWEEN).now();
    }
    if (ask.position < log.tree().size()) {
      return acks.sign(ask.challenge).now();
    }
    return waiters
        .awaitAtMost(LAG, ask::position)
        .thenApply(
            found -> found == LogIndex.UNDECIDED ? Response.busy(LAG) : acks.sign(ask.challenge));
  }

  private CompletableFuture<Response> run(List<Hash> nonces) {
    Hash challenge = BoardProbe.challenge(nonces);
    boolean ballots = log.closePosition() == LogIndex.UNDECIDED && deadline.admitsBallots();
    Ask ask = new Ask(challenge, log.latestRuling(), ballots);
    return acks.gather(challenge, r -> r == peers.self() ? acknowledge(ask) : askWorkers(r, ask))
        .thenCombine(
            ordering.probe(challenge).exceptionally(_ -> List.of()),
            (workers, sequencers) -> verdict(nonces, workers, sequencers));
  }

  private Response verdict(List<Hash> nonces, List<Signed> workers, List<Signed> sequencers) {
    return workers.size() == quorum && sequencers.size() == quorum
        ? Response.ok(new BoardProbe.Proof(nonces, workers, sequencers).encode())
        : Response.busy(
            BETWEEN,
            "the workers of %d replicas and the sequencers of %d answered, and a quorum is %d"
                .formatted(workers.size(), sequencers.size(), quorum));
  }

  /** Any worker of a replica may acknowledge for it, as with a batch. */
  private CompletableFuture<Response> askWorkers(int replica, Ask ask) {
    Request request = Request.post(PeerProtocol.PROBE_ACK, ask.encode());
    return Waves.first(
            peers.workerCount(replica),
            NEXT_WORKER,
            peers::after,
            rank -> askToSign(peers.worker(replica, worker, rank), request))
        .exceptionally(_ -> Response.busy(BETWEEN));
  }

  private CompletableFuture<Response> askToSign(Endpoint to, Request request) {
    return peers
        .ask(to, request, ProbeQuorum.TIMEOUT)
        .thenApply(
            answer -> {
              Require.that(answer.status() == 200, "it did not sign");
              return answer;
            });
  }

  @Override
  public void close() {
    callers.close();
  }
}
