package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.net.Response;

/** A sealer's poster against real workers. */
class SealerPostsTest {
  @TempDir Path folder;

  private static Response await(CompletableFuture<Response> reply) {
    return reply.orTimeout(TestBoard.PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
  }

  @Test
  void postsOutlastAnOutageAndEachRefusalAndLookUpIsUnderstood() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      BallotPoster poster = new BallotPoster(board.manifest, board.client);
      List<byte[]> ballots = board.ballots(0, 41);
      board.position(await(poster.post(40, ballots.get(40))), ballots.get(40));
      IntStream.rangeClosed(1, TestBoard.REPLICAS).forEach(board::stop);
      List<CompletableFuture<Response>> posts =
          IntStream.range(0, 40).mapToObj(m -> poster.post(m, ballots.get(m))).toList();
      for (int replica = 2; replica <= TestBoard.REPLICAS; replica++) {
        board.start(replica, Clock.systemUTC());
      }
      for (int member = 0; member < 40; member++) {
        board.position(await(posts.get(member)), ballots.get(member));
      }

      assertEquals(409, await(poster.post(3, board.ballot(3))).status());
      byte[] spoiled = board.ballot(50);
      spoiled[spoiled.length - 20] ^= 1;
      assertEquals(422, await(poster.post(50, spoiled)).status());
      TestBoard.eventually("it finds her", () -> await(poster.lookUp(3)).status() == 200);
      TestBoard.eventually("it finds nothing", () -> await(poster.lookUp(50)).status() == 404);
    }
  }
}
