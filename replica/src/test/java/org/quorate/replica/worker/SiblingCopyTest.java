package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

class SiblingCopyTest {
  private static final Response STORED = Response.ok(new byte[0]);

  private final List<CompletableFuture<Response>> copies = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();

  private Network byHand(Network unused) {
    return new ForwardingNetwork(unused) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        copies.add(new CompletableFuture<>());
        return copies.getLast();
      }

      @Override
      public Cancel after(Duration delay, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
      }
    };
  }

  /** B2540. */
  @Test
  void aReplicaWhoseWorkersAllFailIsNotFloodedWithCopies(@TempDir Path folder) throws IOException {
    try (TestBoard board = new TestBoard(folder, 4)) {
      PeerPorts peers = new PeerPorts(board.manifest.definition(), 1, byHand(board.client));
      AtomicLong nanos = new AtomicLong();
      SiblingCopy copy = new SiblingCopy(peers, 0, nanos::get);
      Batch batch = Batch.of(1, 0, List.of(board.ballot(0)));
      CompletableFuture<Void> first = copy.make(batch);
      for (int sibling = 0; sibling < 3; sibling++) {
        copies.removeFirst().complete(Response.busy(Duration.ZERO));
      }
      assertTrue(first.isDone());

      for (int more = 0; more < 100; more++) {
        nanos.addAndGet(Duration.ofMillis(20).toNanos());
        assertTrue(copy.make(batch).isDone());
      }
      assertEquals(102, copies.size(), "all to the first choice, and one to each other");

      copies.removeFirst().complete(STORED);
      CompletableFuture<Void> awaited = copy.make(batch);
      assertFalse(awaited.isDone());
      copies.removeLast().complete(STORED);
      assertTrue(awaited.isDone());
    }
  }

  @Test
  void onlyALateCopyIsHedgedAndOnlyAStoredOneCounts(@TempDir Path folder) throws IOException {
    try (TestBoard board = new TestBoard(folder, 4)) {
      PeerPorts peers = new PeerPorts(board.manifest.definition(), 1, byHand(board.client));
      SiblingCopy copy = new SiblingCopy(peers, 0, () -> 0);
      Batch batch = Batch.of(1, 0, List.of(board.ballot(0)));

      CompletableFuture<Void> prompt = copy.make(batch);
      copies.removeFirst().complete(STORED);
      assertTrue(prompt.isDone() && timers.isEmpty() && copies.isEmpty());

      CompletableFuture<Void> late = copy.make(batch);
      timers.removeFirst().run();
      assertFalse(late.isDone());
      copies.removeLast().complete(STORED);
      assertTrue(late.isDone());
      copies.removeFirst().complete(STORED);

      CompletableFuture<Void> refused = copy.make(batch);
      timers.removeFirst().run();
      copies.removeLast().complete(Response.busy(Duration.ZERO));
      assertFalse(refused.isDone());
      copies.removeFirst().complete(STORED);
      assertTrue(refused.isDone());
      assertEquals(0, timers.size() + copies.size());
    }
  }
}
