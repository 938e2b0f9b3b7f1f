package org.quorate.lab.drill.fleet;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.net.Request;
import org.quorate.net.Response;

class ShowcaseTest {
  /** B2920. A node's lock is held until its process has ended, and a host's status needs it. */
  @Test
  void answersThatWaitForALockDoNotKeepItsHolderFromSeeingAProcessEnd() throws Exception {
    Object node = new Object();
    Showcase showcase = new Showcase();
    showcase.json(
        "/status",
        () -> {
          synchronized (node) {
            return "well";
          }
        });
    List<CompletableFuture<Response>> answers;
    synchronized (node) {
      answers =
          Stream.generate(() -> showcase.handle(Request.get("/status")))
              .limit(4L * ForkJoinPool.getCommonPoolParallelism())
              .toList();
      assertEquals(
          0, new ProcessBuilder("sleep", "0.2").start().onExit().get(60, SECONDS).exitValue());
    }
    for (CompletableFuture<Response> answer : answers) {
      assertEquals(200, answer.get(60, SECONDS).status());
    }
  }
}
