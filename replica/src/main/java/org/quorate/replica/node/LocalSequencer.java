package org.quorate.replica.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.client.addresses.Directory;
import org.quorate.consensus.Timing;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.LogRule;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.Sequencer;
import org.quorate.replica.sequencer.StartPermit;
import org.quorate.replica.sequencer.TlogHeads;
import org.quorate.replica.sequencer.Witnesses;
import org.quorate.replica.worker.LateStart;
import org.quorate.replica.worker.Ordering;
import org.quorate.replica.worker.PathNumbers;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.PeerProtocol;
import org.quorate.replica.worker.Replica;
import org.quorate.replica.worker.SharedCall;
import org.quorate.tlog.Merkle;
import org.slf4j.LoggerFactory;

/** Runs the sequencer in this process, and joins it to its peers and to the replica's workers. */
final class LocalSequencer implements Ordering, AutoCloseable {
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(2);

  /** Time for the smallest answer on the slowest link. The asker sizes them to take a second. */
  private static final Duration STRETCH_TIMEOUT = Duration.ofSeconds(30);

  private static final Response DONE = Response.ok(new byte[0]);

  private final PeerPorts peers;
  private final List<Endpoint> others;
  private final StartPermit permit;
  private final Witnesses witnesses = new Witnesses();
  private final Sequencer sequencer;
  private final SharedCall<Long> sizePoll;

  LocalSequencer(Replica replica, Path folder) throws IOException {
    peers = replica.peers();
    others = IntStream.rangeClosed(1, peers.count()).mapToObj(peers::sequencer).toList();
    var keys = replica.keys();
    permit = new StartPermit(replica.election().definition().opens(), replica.clock());
    var config =
        new Sequencer.Config(
            peers.self(),
            replica.committee(),
            keys.signing(),
            Merkle.leaf(replica.manifest().encode()).bytes(),
            LogRule.Limits.of(replica.election().definition()),
            permit,
            witnesses,
            new TlogHeads(
                replica.manifest().policy(),
                peers.self(),
                keys.log(),
                keys.cosigner(),
                replica.clock()),
            Timing.DEFAULT);
    sequencer = Sequencer.start(config, folder, this::send, this::sendStretches, replica.onFatal());
    if (sequencer.status().joining()) {
      LoggerFactory.getLogger(LocalSequencer.class)
          .warn("replica {} is joining: {}", peers.self(), LateStart.JOINING.cause());
    }

    sizePoll = new SharedCall<>("poll-sizes", () -> pollSizes(replica.committee().quorum()));
    replica
        .metrics()
        .gauge("quorate.sequencer.round", "The consensus round", () -> sequencer.status().round());
  }

  private void send(int to, byte[] message) {
    peers.tell(others.get(to - 1), Request.post(PeerProtocol.CONSENSUS, message));
  }

  private void sendStretches(int to, byte[] message) {
    Request request = Request.post(PeerProtocol.STRETCHES, message);
    Futures.then(peers.send(others.get(to - 1), request, STRETCH_TIMEOUT), (_, _) -> {});
  }

  private CompletableFuture<Long> pollSizes(int quorum) {
    List<CompletableFuture<Long>> sizes =
        IntStream.rangeClosed(1, peers.count()).mapToObj(this::sizeOf).toList();
    return SizePoll.run(sizes, quorum, sequencer::committedSize);
  }

  private CompletableFuture<Long> sizeOf(int replica) {
    return replica == peers.self()
        ? CompletableFuture.completedFuture(sequencer.committedSize())
        : peers
            .send(others.get(replica - 1), Request.get(PeerProtocol.SIZE), SIZE_TIMEOUT)
            .thenApply(reply -> PeerProtocol.decodeSize(RemoteSequencer.body(reply)));
  }

  private static Response size(long size) {
    return Response.ok(PeerProtocol.encodeSize(size));
  }

  void route(Routes routes) {
    // Until it is ready, its disk may hold less than it once signed.
    routes.get(
        PeerProtocol.SIZE,
        _ ->
            (sequencer.status().ready()
                    ? size(sequencer.committedSize())
                    : Response.busy(Duration.ZERO))
                .now());
    routes.get(
        PeerProtocol.CONFIRMED_SIZE, own(_ -> confirmedSize().thenApply(LocalSequencer::size)));
    routes.post(
        PeerProtocol.STRETCHES,
        request -> {
          sequencer.receiveStretches(peers.sender(request), request.body());
          return DONE.now();
        });
    routes.post(
        PeerProtocol.CONSENSUS,
        request -> {
          sequencer.receive(peers.sender(request), request.body());
          return DONE.now();
        });
    routes.post(
        PeerProtocol.SUBMIT,
        own(
            request -> {
              submit(Certificate.decode(request.body()));
              return DONE.now();
            }));
    routes.get(
        PeerProtocol.FEED,
        own(
            request -> {
              long[] asked = PathNumbers.after(PeerProtocol.FEED, request, 2);
              return feed(asked[0], asked[1]).thenApply(feed -> Response.ok(feed.encode()));
            }));
    routes.get(PeerProtocol.STATUS, own(_ -> status().thenApply(Response::json)));
    routes.post(
        PeerProtocol.START,
        own(
            _ -> {
              permit.grant();
              return DONE.now();
            }));
  }

  private Handler own(Handler handler) {
    return request ->
        peers.sender(request) == peers.self()
            ? handler.handle(request)
            : Response.text(403, "only this replica's own workers may ask that").now();
  }

  /** The sequencer is not ready until this poll has run. */
  WitnessPoll witnessPoll(Manifest manifest, Directory network, Map<Endpoint, Handler> local) {
    return new WitnessPoll(manifest, network, local, witnesses, sequencer::isUnderWay);
  }

  /** What its workers cannot tell for themselves. */
  Health trouble() {
    Health health = health();
    return health.state() == Health.State.STARTING ? Health.READY : health;
  }

  Health health() {
    if (sequencer.isDamaged()) {
      return Health.damaged("its disk has lost history that no peer has sent yet");
    }
    if (sequencer.status().joining()) {
      return LateStart.JOINING;
    }
    return sequencer
        .lacking()
        .map(LocalSequencer::lacks)
        .orElse(sequencer.status().ready() ? Health.READY : Health.starting("it is catching up"));
  }

  private static Health lacks(Witnesses.Saved saved) {
    return Health.joining(
        "%s has saved a log of %d entries, which no quorum holds. The board may need restoring"
            .formatted(saved.node(), saved.head().size()));
  }

  @Override
  public void submit(Certificate certificate) {
    sequencer.submit(certificate);
  }

  @Override
  public CompletableFuture<Feed> feed(long position, long headSize) {
    return sequencer.feed(position, headSize);
  }

  @Override
  public CompletableFuture<Sequencer.Status> status() {
    return CompletableFuture.completedFuture(sequencer.status());
  }

  @Override
  public CompletableFuture<Long> confirmedSize() {
    return sizePoll.call();
  }

  @Override
  public void close() {
    sizePoll.close();
    sequencer.close();
  }
}
