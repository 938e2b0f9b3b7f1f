package org.quorate.replica.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.Json;
import org.quorate.boardclient.closing.WillingSpans;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.duty.WorkerLoad;
import org.quorate.replica.sequencer.Ack;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Committee;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.Sequencer;
import org.quorate.replica.worker.Ordering;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.PeerProtocol;
import org.quorate.replica.worker.ProbeQuorum;
import org.quorate.replica.worker.Replica;
import org.quorate.replica.worker.SequencerPaths;
import org.quorate.tlog.Hash;

/** The replica's sequencer, when it runs in another process. Each worker has its own. */
final class RemoteSequencer implements Ordering {
  /** A feed is answered within a second, even if it is empty. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** The largest feed at the slowest pace that counts as progress. */
  private static final Duration LONGEST_FEED = Duration.ofMinutes(25);

  private final PeerPorts peers;
  private final Endpoint sequencer;
  private final SequencerPaths paths;
  private final Committee committee;
  private volatile boolean wantsAcks;
  private volatile @Nullable WorkerLoad load;
  private volatile List<Integer> onDuty = List.of();

  RemoteSequencer(Replica replica) {
    this.peers = replica.peers();
    this.paths = new SequencerPaths(replica.manifest());
    this.committee = replica.committee();
    this.sequencer = peers.sequencer(peers.self());
  }

  @Override
  public void submit(Certificate certificate) {
    peers.tell(sequencer, Request.post(PeerProtocol.SUBMIT, certificate.encode()));
  }

  @Override
  public void acked(BatchHeader header, Ack ack) {
    if (wantsAcks) {
      byte[] body = new Certificate(header, List.of(ack)).encode();
      peers.tell(sequencer, Request.post(paths.of(SequencerPaths.ACKED), body));
    }
  }

  @Override
  public void syncsTake(long ms) {
    peers.tell(sequencer, Request.post(paths.of(SequencerPaths.DISK + ms), new byte[0]));
  }

  @Override
  public void report(WorkerLoad load) {
    this.load = load;
  }

  @Override
  public List<Integer> onDuty() {
    return onDuty;
  }

  @Override
  public CompletableFuture<Long> confirmedSize() {
    return call(Request.get(paths.of(PeerProtocol.CONFIRMED_SIZE)))
        .thenApply(PeerProtocol::decodeSize);
  }

  @Override
  public CompletableFuture<Feed> feed(long position, long headSize) {
    Request request = Request.get(paths.of(PeerProtocol.FEED + position + "/" + headSize));
    WorkerLoad latest = load;
    if (latest != null) {
      request = request.withHeader(Request.WORKER_LOAD, latest.text());
    }
    return peers
        .send(
            sequencer,
            request.allowingAnswerOf(Request.LONGEST_ANSWER).untilStalled(TIMEOUT),
            LONGEST_FEED)
        .thenApply(
            response -> {
              Feed feed = Feed.decode(body(response));
              committee.restoredTo(
                  Long.parseLong(response.headers().getOrDefault(SequencerPaths.RESTORED, "0")));
              wantsAcks = Boolean.parseBoolean(response.headers().get(SequencerPaths.WANTS_ACKS));
              onDuty =
                  Stream.of(response.headers().getOrDefault(SequencerPaths.ON_DUTY, "").split(" "))
                      .filter(number -> !number.isEmpty())
                      .map(Integer::valueOf)
                      .toList();
              return feed;
            });
  }

  @Override
  public CompletableFuture<List<BoardProbe.Signed>> probe(Hash challenge) {
    return peers
        .ask(
            sequencer,
            Request.post(PeerProtocol.PROBE, challenge.bytes()),
            ProbeQuorum.TIMEOUT.plus(TIMEOUT))
        .thenApply(answer -> ByteReader.whole(body(answer), BoardProbe.Signed::readAll));
  }

  @Override
  public CompletableFuture<Sequencer.Status> status() {
    return call(Request.get(paths.of(PeerProtocol.STATUS)))
        .thenApply(json -> Json.read(json, Sequencer.Status.class));
  }

  @Override
  public CompletableFuture<WillingSpans> willing(
      int authority, long deadline, WillingSpans.Span span) {
    String numbers = authority + "/" + deadline + "/" + span.from() + "/" + span.to();
    return call(Request.post(paths.of(SequencerPaths.WILLING + numbers), new byte[0]))
        .thenApply(text -> WillingSpans.parse(new String(text, US_ASCII)).orElseThrow());
  }

  private CompletableFuture<byte[]> call(Request request) {
    return peers.send(sequencer, request, TIMEOUT).thenApply(RemoteSequencer::body);
  }

  static byte[] body(Response response) {
    if (response.status() != 200) {
      throw new IllegalStateException("the sequencer answered " + response.status());
    }
    return response.body();
  }
}
