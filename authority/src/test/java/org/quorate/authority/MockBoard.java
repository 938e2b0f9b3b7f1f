package org.quorate.authority;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.quorate.election.LocalElection;
import org.quorate.protocol.Entry;
import org.quorate.reader.Proven;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;
import org.quorate.wire.Handler;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** A board that holds every replica's keys, and certifies whatever a test appends. */
final class MockBoard implements Handler {
  final List<byte[]> postedOpenings = new CopyOnWriteArrayList<>();
  final AtomicInteger headsServed = new AtomicInteger();
  final AtomicLong lowestEntryServed = new AtomicLong(Long.MAX_VALUE);
  volatile boolean logsOpenings = true;
  volatile int signers;

  private final LocalElection election;
  private final Policy policy;
  private final List<byte[]> entries = new ArrayList<>();
  private final MerkleTree tree = MerkleTree.inMemory();

  MockBoard(LocalElection election) {
    this.election = election;
    this.policy = election.folder().manifest().policy();
    this.signers = policy.quorum();
    append(election.folder().manifestBytes());
  }

  synchronized MockBoard append(byte[] entry) {
    entries.add(entry);
    tree.append(Merkle.leaf(entry));
    return this;
  }

  synchronized MockBoard append(List<byte[]> more) {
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
          case "/close" -> close();
          case "/openings" -> opening(request.body());
          default -> tile(Tile.parse(request.path()));
        })
        .now();
  }

  private Response close() {
    for (int i = 0; i < entries.size(); i++) {
      if (Entry.kind(entries.get(i)) == Entry.Kind.CLOSE) {
        Receipt receipt = new Receipt(i, tree.inclusion(i, entries.size()), head());
        return Response.ok(new Proven(entries.get(i), receipt.encode()).encode());
      }
    }
    return Response.text(404, "not closed");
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
