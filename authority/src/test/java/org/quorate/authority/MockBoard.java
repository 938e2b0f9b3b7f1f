package org.quorate.authority;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quorate.boardclient.closing.WillingSpans;
import org.quorate.boardclient.closing.Willingness;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.Proven;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.entries.Extension;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Hash;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/** A board that holds every replica's keys, and certifies whatever a test appends. */
public final class MockBoard implements Handler {
  final List<byte[]> postedOpenings = new CopyOnWriteArrayList<>();
  final AtomicInteger headsServed = new AtomicInteger();
  final AtomicLong lowestEntryServed = new AtomicLong(Long.MAX_VALUE);
  volatile List<byte[]> vouchedFor = List.of();
  volatile boolean logsOpenings = true;
  volatile int signers;
  volatile boolean passesProbes = true;
  volatile Health health = Health.READY;
  volatile Instant now = Instant.EPOCH;
  final AtomicInteger clocksAsked = new AtomicInteger();
  volatile boolean othersAreWilling = true;
  final List<String> saidWilling = new CopyOnWriteArrayList<>();
  final List<byte[]> closeSignatures = new CopyOnWriteArrayList<>();
  final List<byte[]> extensionSignatures = new CopyOnWriteArrayList<>();
  final List<Instant> wholeExtensions = new CopyOnWriteArrayList<>();

  private final LocalElection election;
  private final Policy policy;
  private long calls;
  private final List<byte[]> entries = new ArrayList<>();
  private final MerkleTree tree = MerkleTree.inMemory();

  public MockBoard(LocalElection election) {
    this.election = election;
    this.policy = election.folder().manifest().policy();
    this.signers = policy.quorum();
    append(election.folder().manifestBytes());
  }

  public synchronized MockBoard append(byte[] entry) {
    entries.add(entry);
    tree.append(Merkle.leaf(entry));
    return this;
  }

  public synchronized MockBoard append(List<byte[]> more) {
    more.forEach(this::append);
    return this;
  }

  synchronized int size() {
    return entries.size();
  }

  synchronized SignedHead head() {
    TreeHead head = tree.head(entries.size());
    return policy.assemble(
        head, IntStream.rangeClosed(1, signers).mapToObj(r -> signer(r).sign(head, 1)).toList());
  }

  synchronized byte[] lastReceipt() {
    long last = entries.size() - 1L;
    return new Receipt(last, tree.inclusion(last, entries.size()), head()).encode();
  }

  private HeadSigner signer(int replica) {
    var keys = election.replicaKeys(replica);
    return new HeadSigner(policy, replica, keys.log(), keys.cosigner());
  }

  @Override
  public synchronized CompletableFuture<Response> handle(Request request) {
    return (switch (request.path()) {
          case "/checkpoint" -> {
            headsServed.incrementAndGet();
            yield Response.ok(head().note());
          }
          case "/health" ->
              health
                  .response()
                  .withHeader(Routes.ELECTION_HEADER, election.folder().manifest().idHex());
          case String path when path.startsWith(BoardProbe.PATH) ->
              (passesProbes
                      ? proof(List.of(BoardProbe.nonceOf(path)))
                      : Response.text(503, "no quorum"))
                  .withHeader(Routes.ELECTION_HEADER, election.folder().manifest().idHex());
          case "/status" -> Response.json(status());
          case "/close" -> latest(Entry.Kind.CLOSE);
          case "/extension" ->
              request.method().equals("POST") ? takeWhole(request) : latest(Entry.Kind.EXTENSION);
          case "/close/signatures" -> take(closeSignatures, request);
          case "/extension/signatures" -> take(extensionSignatures, request);
          case String path when path.startsWith(BoardClocks.PATH) -> passed(path);
          case String path when path.startsWith(Willingness.PATH) -> {
            saidWilling.add(path.substring(path.indexOf('/', Willingness.PATH.length()) + 1));
            yield spans(othersAreWilling);
          }
          case "/openings" -> opening(request.body());
          default -> byPrefix(request.path());
        })
        .now();
  }

  /** The caller has been willing since the first call, and so have all the others or none. */
  synchronized Response spans(boolean others) {
    var span = new WillingSpans.Span(1, ++calls);
    SortedMap<Integer, WillingSpans.Span> all = new TreeMap<>();
    IntStream.rangeClosed(1, others ? 7 : 0).forEach(j -> all.put(j, span));
    return Response.text(200, new WillingSpans(span, all).text());
  }

  private Response proof(List<Hash> nonces) {
    Hash challenge = BoardProbe.challenge(nonces);
    BoardProbe probe = new BoardProbe(election.folder().manifest());
    Function<BoardProbe.Role, List<BoardProbe.Signed>> signed =
        role ->
            IntStream.rangeClosed(1, policy.quorum())
                .mapToObj(
                    r ->
                        new BoardProbe.Signed(
                            r, probe.sign(role, election.replicaKeys(r).signing(), challenge)))
                .toList();
    return Response.ok(
        new BoardProbe.Proof(
                nonces,
                signed.apply(BoardProbe.Role.WORKER),
                signed.apply(BoardProbe.Role.SEQUENCER))
            .encode());
  }

  private ReplicaStatus status() {
    return new ReplicaStatus(
        election.folder().manifest().idHex(),
        1,
        1,
        health,
        true,
        entries.size(),
        0,
        false,
        0,
        0,
        List.of(),
        0,
        Fixture.CLOSES,
        0);
  }

  private static Response take(List<byte[]> posts, Request request) {
    posts.add(request.body());
    return Response.text(202, "held");
  }

  private Response takeWhole(Request request) {
    Extension extension = Extension.decode(election.folder().manifest(), request.body());
    extension.signatures().forEach(part -> extensionSignatures.add(part.encode()));
    wholeExtensions.add(extension.deadline());
    return Response.text(202, "held");
  }

  private Response passed(String path) {
    clocksAsked.incrementAndGet();
    return Long.parseLong(path.substring(BoardClocks.PATH.length())) <= now.toEpochMilli()
        ? Response.text(200, "6000")
        : Response.text(425, "not yet");
  }

  private Response latest(Entry.Kind kind) {
    for (int i = entries.size() - 1; i > 0; i--) {
      if (Entry.kind(entries.get(i)) == kind) {
        Receipt receipt = new Receipt(i, tree.inclusion(i, entries.size()), head());
        return Response.ok(new Proven(entries.get(i), receipt.encode()).encode());
      }
    }
    return Response.text(404, "not closed");
  }

  private Response byPrefix(String path) {
    String[] parts = path.split("/", -1);
    return switch (parts[1]) {
      case "verified" -> Response.ok(Hash.join(vouchedFor.stream().map(Merkle::leaf).toList()));
      case "entries" -> {
        int from = Integer.parseInt(parts[2]);
        int to = Integer.parseInt(parts[3]);
        lowestEntryServed.accumulateAndGet(from, Math::min);
        yield to > entries.size()
            ? Response.text(404, "no such entries")
            : Response.ok(EntryBundle.encode(entries.subList(from, to)));
      }
      case "tile" -> tile(Tile.parse(path));
      default -> Response.text(404, "no such route");
    };
  }

  private Response opening(byte[] entry) {
    postedOpenings.add(entry);
    if (logsOpenings && entries.stream().noneMatch(logged -> Arrays.equals(logged, entry))) {
      append(entry);
    }
    return Response.text(200, "a reply that proves nothing");
  }

  private Response tile(Tile tile) {
    if (tile.end() > entries.size()) {
      return Response.text(404, "no such tile");
    }
    if (!tile.isEntries()) {
      return Response.ok(tree.tile(tile));
    }
    lowestEntryServed.accumulateAndGet(tile.start(), Math::min);
    return Response.ok(EntryBundle.encode(entries.subList((int) tile.start(), (int) tile.end())));
  }
}
