package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** A worker's disk hangs, or its link to its sequencer is thin. */
class SlowPartsTest {
  @TempDir Path folder;

  @Test
  void aWorkerWhoseDiskHangsAnswersAPostAndIsNotHealthy() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      // Opening a pipe for writing blocks until somebody reads it.
      Path head = board.data(1, 1).resolve("worker-1/head");
      Path pipe = head.resolveSibling("pipe");
      assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
      Files.move(pipe, head, StandardCopyOption.ATOMIC_MOVE);
      try {
        var post = board.send(1, 1, Request.post("/ballots", board.ballot(1)));
        board.cast(board.ballots(2, 3), 1, 2);
        TestBoard.eventually("the post is answered", post::isDone);
        assertEquals(503, post.join().status());
        TestBoard.eventually(
            "it names its disk",
            () -> board.send(1, 1, Request.get("/health")).join().text().contains("its disk"));
        assertEquals(503, board.send(1, 1, Request.get("/checkpoint")).join().status());
      } finally {
        try (var _ = new RandomAccessFile(head.toFile(), "rw")) {
          board.stop(1, 1);
        }
        board.fatal.clear();
      }
    }
  }

  @Test
  void aWorkerComesBackThoughItsFirstFeedTakesLongToArrive() throws IOException {
    Duration transfer = Duration.ofSeconds(6);
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 2), 1, 1);
      board.stop(1, 1);
      board.wrapper =
          wire ->
              new ForwardingNetwork(wire) {
                @Override
                public CompletableFuture<Response> send(
                    Endpoint to, Request request, Duration limit) {
                  if (!request.path().startsWith(PeerProtocol.FEED + "1/")) {
                    return super.send(to, request, limit);
                  }
                  CompletableFuture<Boolean> through = new CompletableFuture<>();
                  after(transfer, () -> through.complete(true));
                  after(limit, () -> through.completeExceptionally(new Unreachable("late", true)));
                  return through.thenCompose(_ -> super.send(to, request, limit));
                }
              };
      board.start(1, 1, Clock.systemUTC());
      TestBoard.eventually(
          "it is healthy", () -> board.send(1, 1, Request.get("/health")).join().status() == 200);
    }
  }
}
