package org.quorate.replica.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.base.ByteWriter;
import org.quorate.base.DiskWatch;
import org.quorate.base.Futures;
import org.quorate.base.Overloaded;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.closing.WillingSpans;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.consensus.Timing;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.LogRule;
import org.quorate.replica.duty.DutyRoster;
import org.quorate.replica.duty.WorkerLoad;
import org.quorate.replica.restoring.MissedOpening;
import org.quorate.replica.sequencer.Ack;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.FeedEncoder;
import org.quorate.replica.sequencer.ReplicaState;
import org.quorate.replica.sequencer.Sequencer;
import org.quorate.replica.sequencer.StartPermit;
import org.quorate.replica.sequencer.StretchMessage;
import org.quorate.replica.sequencer.TlogHeads;
import org.quorate.replica.sequencer.Witnesses;
import org.quorate.replica.worker.Ordering;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.PeerProtocol;
import org.quorate.replica.worker.Replica;
import org.quorate.replica.worker.SequencerPaths;
import org.quorate.replica.worker.SharedCall;
import org.quorate.replica.worker.Worker;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.slf4j.LoggerFactory;

/** Runs the sequencer in this process, and joins it to its peers and to the replica's workers. */
final class LocalSequencer implements Ordering, AutoCloseable {
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(2);

  /** Time for the smallest answer on the slowest link. The asker sizes them to take a second. */
  private static final Duration STRETCH_TIMEOUT = Duration.ofSeconds(30);

  /** A message about stretches up to this size travels as votes do, and gets no answer. */
  private static final int SMALL_BYTES = 1024;

  /** The round of the sender's latest restore follows it. */
  private static final String STRETCHES = PeerProtocol.STRETCHES + "/";

  /** A feed is answered within a second, unless reading it hangs. */
  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(5);

  private static final long BYTES_PER_BALLOT = 80;

  private static final Response DONE = Response.ok(new byte[0]);

  private final PeerPorts peers;
  private final List<Endpoint> others;
  private final SequencerPaths paths;
  private final String consensusPath;
  private final StartPermit permit;
  private final Witnesses witnesses;
  private final StretchesUnderWay stretchesUnderWay = new StretchesUnderWay();
  private final WillingAuthorities willing = new WillingAuthorities();
  private final DutyRoster roster;
  private final FeedEncoder feedEncoder = new FeedEncoder();
  private final Sequencer sequencer;

  private final SharedCall<Long> sizePoll;
  private final SequencerProbe probe;

  LocalSequencer(Replica replica, Path folder) throws IOException {
    peers = replica.peers();
    others = IntStream.rangeClosed(1, peers.count()).mapToObj(peers::sequencer).toList();
    paths = new SequencerPaths(replica.manifest());
    consensusPath = paths.of(PeerProtocol.CONSENSUS);
    roster = new DutyRoster(peers.self(), peers.count(), () -> peers.workerCount(peers.self()));
    var keys = replica.keys();
    Definition definition = replica.election().definition();
    witnesses = new Witnesses(definition.authorities().size(), definition.threshold());
    permit = new StartPermit(definition.opens(), replica.clock());
    var config =
        new Sequencer.Config(
            peers.self(),
            replica.committee(),
            keys.signing(),
            Merkle.leaf(replica.manifest().encode()).bytes(),
            LogRule.Limits.of(definition),
            replica.clock(),
            permit,
            witnesses,
            new TlogHeads(
                replica.manifest().policy(),
                peers.self(),
                keys.log(),
                keys.cosigner(),
                replica.clock()),
            Timing.DEFAULT);
    sequencer =
        Sequencer.start(
            config,
            folder,
            new PeerOutbox(peers, consensusPath),
            this::sendStretches,
            replica.onFatal());
    if (sequencer.status().joining()) {
      LoggerFactory.getLogger(LocalSequencer.class)
          .warn("replica {} is joining: {}", peers.self(), Worker.JOINING.cause());
    }

    probe = new SequencerProbe(replica, sequencer::orders, sequencer::understands);
    sizePoll = new SharedCall<>("poll-sizes", () -> pollSizes(replica.committee().quorum()));
    replica
        .metrics()
        .gauge("quorate.sequencer.round", "The consensus round", () -> sequencer.status().round());
  }

  private void sendStretches(int to, byte[] message, long restoredRound) {
    Request request = Request.post(paths.of(STRETCHES + restoredRound), message);
    if (message.length <= SMALL_BYTES) {
      peers.tell(others.get(to - 1), request);
    } else {
      stretchesUnderWay.sendUnlessRepeated(
          to, message, () -> peers.send(others.get(to - 1), request, STRETCH_TIMEOUT));
    }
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
            .send(others.get(replica - 1), Request.get(paths.of(PeerProtocol.SIZE)), SIZE_TIMEOUT)
            .thenApply(reply -> PeerProtocol.decodeSize(RemoteSequencer.body(reply)));
  }

  private static Response size(long size) {
    return Response.ok(PeerProtocol.encodeSize(size));
  }

  void route(Routes routes) {
    // Until it is ready, its disk may hold less than it once signed.
    routes.get(
        paths.of(PeerProtocol.SIZE),
        _ ->
            (sequencer.status().ready()
                    ? size(sequencer.committedSize())
                    : Response.busy(Duration.ZERO))
                .now());
    routes.get(
        paths.of(PeerProtocol.CONFIRMED_SIZE),
        own(_ -> confirmedSize().thenApply(LocalSequencer::size)));
    routes.post(
        STRETCHES,
        paths.withNumbers(
            STRETCHES,
            1,
            (request, restored) -> {
              // Replicas that missed a restore say nothing of the restored board's history.
              if (!StretchMessage.isOf(StretchMessage.Kind.DIGESTS, request.body())
                  || restored[0] >= sequencer.restoredRound()) {
                sequencer.receiveStretches(peers.sender(request), request.body());
              }
              return DONE.now();
            }));
    routes.post(
        consensusPath,
        request -> {
          sequencer.receive(peers.sender(request), request.body());
          return DONE.now();
        });
    // A probe's signatures are bound to the election.
    routes.post(PeerProtocol.PROBE_VOTE, probe::answer);
    routes.post(
        PeerProtocol.PROBE,
        own(
            request ->
                probe(Hash.of(request.body()))
                    .thenApply(
                        signed ->
                            Response.ok(
                                BoardProbe.Signed.writeAll(new ByteWriter(), signed).bytes()))));
    // A certificate's acks are bound to the election.
    routes.post(
        PeerProtocol.SUBMIT,
        own(
            request -> {
              submit(Certificate.decode(request.body()));
              return DONE.now();
            }));
    routes.post(
        paths.of(SequencerPaths.ACKED),
        own(
            request -> {
              Certificate partial = Certificate.decode(request.body());
              partial.acks().forEach(ack -> acked(partial.header(), ack));
              return DONE.now();
            }));
    routes.post(
        SequencerPaths.DISK,
        own(
            paths.withNumbers(
                SequencerPaths.DISK,
                1,
                (_, ms) -> {
                  syncsTake(ms[0]);
                  return DONE.now();
                })));
    routes.get(
        PeerProtocol.FEED,
        own(
            paths.withNumbers(
                PeerProtocol.FEED,
                2,
                (request, asked) -> {
                  String load = request.headers().get(Request.WORKER_LOAD);
                  if (load != null) {
                    report(WorkerLoad.parse(load));
                  }
                  return feed(asked[0], asked[1])
                      .handle((feed, failure) -> feed != null ? answer(feed) : noFeed(failure));
                })));

    routes.get(paths.of(PeerProtocol.STATUS), own(_ -> status().thenApply(Response::json)));
    routes.post(
        SequencerPaths.WILLING,
        own(
            paths.withNumbers(
                SequencerPaths.WILLING,
                4,
                (_, call) ->
                    willing((int) call[0], call[1], new WillingSpans.Span(call[2], call[3]))
                        .thenApply(spans -> Response.text(200, spans.text())))));
    routes.get(
        paths.of(SequencerPaths.STANDING), _ -> Response.ok(sequencer.standing().encode()).now());
    routes.get(
        paths.of(SequencerPaths.WITNESSED), _ -> WitnessPoll.passOn(sequencer.witnessed()).now());
    routes.post(paths.of(SequencerPaths.RETIRE), own(_ -> sequencer.retire().thenApply(_ -> DONE)));
  }

  private static Response noFeed(Throwable failure) {
    return Response.text(503, "it has no feed just now: " + Futures.cause(failure).getMessage());
  }

  private Response answer(Feed feed) {
    return Response.ok(feedEncoder.encode(feed))
        .withHeader(SequencerPaths.RESTORED, Long.toString(sequencer.restoredRound()))
        .withHeader(
            SequencerPaths.ON_DUTY,
            onDuty().stream().map(String::valueOf).collect(Collectors.joining(" ")))
        .withHeader(SequencerPaths.WANTS_ACKS, Boolean.toString(sequencer.wantsAcks()));
  }

  private Handler own(Handler handler) {
    return request ->
        peers.sender(request) == peers.self()
            ? handler.handle(request)
            : Response.text(403, "only this replica's own workers may ask that").now();
  }

  /** The sequencer is not ready until this poll has run. */
  WitnessPoll witnessPoll(Manifest manifest, Directory network, Map<Endpoint, Handler> local) {
    return new WitnessPoll(manifest, network, peers, local, witnesses, sequencer::isUnderWay);
  }

  MissedOpening missedOpening(Manifest manifest, Directory network) {
    return new MissedOpening(
        manifest, network, () -> !permit.isGranted() && sequencer.committedSize() <= 1, permit);
  }

  void beginLog() {
    permit.grant();
  }

  /** What it has yet to store if every member votes. */
  long bytesToCome(int members) {
    return BYTES_PER_BALLOT * Math.max(0, members - sequencer.committedSize());
  }

  /** What its workers cannot tell for themselves. */
  Health trouble() {
    return new Health(health().faults().stream().filter(PeerContact::isPassedOn).toList());
  }

  Health health() {
    Health slow =
        sequencer
            .diskSlowness()
            .map(cause -> Health.of(NodeFault.Kind.DISK_SLOW, "its sequencer says: " + cause))
            .orElse(Health.READY);
    return healthIn(sequencer.facts())
        .and(sequencer.hangs() ? Health.damaged(DiskWatch.CAUSE) : slow);
  }

  private static Health healthIn(ReplicaState.Facts facts) {
    return switch (facts.state()) {
      case RETIRED ->
          Health.halted("a restore has retired its data folder. Start it on the new one");
      case RESTORED_ALONE ->
          Health.joining(
              "it was restored, and a quorum goes on without that. Start it on an empty folder");
      case DAMAGED -> Health.damaged("its disk has lost history that no peer has sent yet");
      case JOINING -> Worker.JOINING;
      case BEHIND_A_WITNESS -> lacks(Objects.requireNonNull(facts.lacking()));
      case AWAITING_AUTHORITIES ->
          Health.of(
              NodeFault.Kind.AWAITS_AUTHORITIES, Witnesses.awaiting(facts.authoritiesAwaited()));
      case STARTING -> Health.starting("it is catching up");
      case ABSTAINING, VOTING -> Health.READY;
    };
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
  public void acked(BatchHeader header, Ack ack) {
    sequencer.acked(header, ack);
  }

  @Override
  public CompletableFuture<Feed> feed(long position, long headSize) {
    if (sequencer.hangs()) {
      return CompletableFuture.failedFuture(new Overloaded("the sequencer's disk"));
    }
    CompletableFuture<Feed> feed = sequencer.feed(position, headSize);
    var _ = Futures.gather(List.of(feed), FEED_TIMEOUT);
    return feed;
  }

  @Override
  public CompletableFuture<List<BoardProbe.Signed>> probe(Hash challenge) {
    return probe.run(challenge);
  }

  @Override
  public CompletableFuture<Sequencer.Status> status() {
    return CompletableFuture.completedFuture(sequencer.status());
  }

  @Override
  public void syncsTake(long ms) {
    sequencer.workerSyncs(ms);
  }

  @Override
  public void report(WorkerLoad load) {
    roster.report(load, millis());
  }

  @Override
  public List<Integer> onDuty() {
    return roster.onDuty(millis());
  }

  private static long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public CompletableFuture<Long> confirmedSize() {
    return sizePoll.call();
  }

  @Override
  public CompletableFuture<WillingSpans> willing(
      int authority, long deadline, WillingSpans.Span span) {
    return CompletableFuture.completedFuture(willing.answer(authority, deadline, span));
  }

  @Override
  public void close() {
    sizePoll.close();
    sequencer.close();
  }
}
