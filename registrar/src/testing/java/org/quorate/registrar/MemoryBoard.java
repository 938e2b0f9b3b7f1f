package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.reading.Certified;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.boardclient.reading.Proven;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Amendment;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/** A board with no sockets, which takes amendments by the log's rules and signs real receipts. */
public final class MemoryBoard implements Network {
  /** What a post meets. */
  public enum Posts {
    TAKEN,
    LOST,
    TAKEN_UNANSWERED,
    OVER_LIMIT
  }

  public volatile Posts posts = Posts.TAKEN;
  public volatile Runnable afterPost = () -> {};

  /** Unlike {@link #afterPost}, it may use the board. */
  public volatile Runnable beforeReceipt = () -> {};

  /** Runs once, when the next states have been read and are not yet sent. */
  public final AtomicReference<Runnable> afterStates = new AtomicReference<>(() -> {});

  /** The same, for the next entry that activated a spare. */
  final AtomicReference<Runnable> afterEntry = new AtomicReference<>(() -> {});

  private final LocalElection parties;
  private final CredentialStates states =
      new CredentialStates(false, new BitSet(), new BitSet(), new BitSet());

  /** Without one it gives no head. */
  public volatile boolean hasQuorum = true;

  /** What it gives as its states. */
  volatile CredentialStates shown = states;

  private final List<byte[]> log = new ArrayList<>();
  private final byte[] head;
  private long restores;

  private final Map<String, byte[]> receipts = new HashMap<>();

  MemoryBoard(LocalElection parties) {
    this.parties = parties;
    head =
        Certified.head(
                parties, new TreeHead(1, Merkle.leaf(parties.folder().manifest().encode())), 1)
            .note();
  }

  public synchronized boolean canVote(int index) {
    return (index < parties.folder().definition().members() || states.activated().get(index))
        && !states.revoked().get(index)
        && !states.voted().get(index);
  }

  public synchronized void vote(int index) {
    assertTrue(canVote(index), "code " + index + " cannot vote");
    states.voted().set(index);
  }

  /** As a restore from an early copy does. */
  synchronized void loseAmendments() {
    restores++;
    beginAgain();
  }

  /** As snapshots of every replica do. */
  synchronized void beginAgain() {
    log.clear();
    receipts.clear();
    states.revoked().clear();
    states.activated().clear();
  }

  public synchronized List<byte[]> entries() {
    return List.copyOf(log);
  }

  public synchronized int amendments() {
    return log.size();
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    try {
      return answer(request).now();
    } finally {
      if (request.path().equals(CredentialStates.PATH)) {
        afterStates.getAndSet(() -> {}).run();
      } else if (request.path().startsWith("/spares/")) {
        afterEntry.getAndSet(() -> {}).run();
      } else if (request.path().equals(AmendmentGroup.PATH)) {
        beforeReceipt.run();
      }
    }
  }

  private synchronized Response answer(Request request) {
    return switch (request.path()) {
      case "/checkpoint" -> hasQuorum ? Response.ok(head) : Response.text(404, "joining");
      case CredentialStates.PATH ->
          Response.ok(shown.encode(parties.folder().definition()))
              .withHeader(CredentialStates.RESTORED, Long.toString(restores));

      case AmendmentGroup.PATH -> post(AmendmentGroup.decode(request.body()));
      case String path ->
          log.stream()
              .filter(
                  entry ->
                      path.equals("/spares/" + Amendment.claimed(entry).activate())
                          || path.equals("/members/" + Amendment.claimed(entry).revoke()))
              .map(entry -> Response.ok(new Proven(entry, receipt(entry)).encode()))
              .findFirst()
              .orElse(Response.text(404, "none"));
    };
  }

  /** An answer that is lost fails at once, so that no test waits for it. */
  private Response post(List<byte[]> group) {
    if (posts == Posts.OVER_LIMIT) {
      return AmendmentGroup.answer(
          Collections.nCopies(group.size(), Response.text(403, "over the limit")));
    }
    List<Response> answers = new ArrayList<>();
    for (byte[] entry : group) {
      answers.add(
          posts != Posts.LOST && take(entry)
              ? Response.ok(receipt(entry))
              : Response.text(409, "kept out"));
    }
    afterPost.run();
    if (posts != Posts.TAKEN) {
      throw new UncheckedIOException(new IOException("no answer"));
    }
    return AmendmentGroup.answer(answers);
  }

  /** Loses the log, and takes what it can of these entries, as a restore does. */
  synchronized void restore(List<byte[]> entries) {
    BitSet voted = (BitSet) states.voted().clone();
    loseAmendments();
    states.voted().clear();
    for (byte[] entry : entries) {
      int revoke = Amendment.claimed(entry).revoke();
      if (revoke == Amendment.NONE || !voted.get(revoke)) {
        var _ = take(entry);
      }
    }
    states.voted().or(voted);
  }

  private boolean take(byte[] entry) {
    Amendment change = Amendment.claimed(entry);
    boolean revokes = change.revoke() != Amendment.NONE;
    boolean activates = change.activate() != Amendment.NONE;
    if ((revokes && !canVote(change.revoke()))
        || (activates && states.activated().get(change.activate()))) {
      return log.stream().anyMatch(earlier -> Arrays.equals(earlier, entry));
    }
    if (revokes) {
      states.revoked().set(change.revoke());
    }
    if (activates) {
      states.activated().set(change.activate());
    }
    return log.add(entry);
  }

  private byte[] receipt(byte[] entry) {
    return receipts.computeIfAbsent(
        HexFormat.of().formatHex(entry),
        _ ->
            Certified.receipt(
                parties,
                entry,
                1,
                1 + log.stream().takeWhile(one -> !Arrays.equals(one, entry)).count()));
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    var timer =
        CompletableFuture.runAsync(
            task, CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS));
    return () -> timer.cancel(false);
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
