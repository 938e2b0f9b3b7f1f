package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Her open requests share one link, which may be down at first. */
final class SlowUplinkTest {
  private static final int STEP_MS = 100;
  private static final int HANDSHAKE_BYTES = 2_000;

  @ParameterizedTest
  @CsvSource({
    "40000, 64, 0, 15000",
    "65535, 64, 0, 20000",
    "65535, 48, 0, 20000",
    "43000, 128, 10000, 20000",
    "65535, 64, 60000, 75000",
    "65535, 10000, 60000, 61000"
  })
  void oneCopyOfHerBallotArrives(int bytes, int kbitPerSecond, int downUntil, int limit) {
    for (boolean hasSealer : List.of(true, false)) {
      ScriptedWorld world = new ScriptedWorld();
      world.ballot = new byte[bytes];
      Posting posting =
          hasSealer
              ? Posting.through(world, new Standing(), 0, ScriptedWorld.CARRIERS)
              : Posting.direct(world, new Standing(), 0, 1);
      posting.wake();
      world.pass(downUntil, posting);
      Map<Ask, Double> sent = new HashMap<>();
      while (world.ends.isEmpty()) {
        assertTrue(world.now() < limit, "no copy has arrived: " + sent.values());
        world.pass(STEP_MS, posting);
        List<Ask> open = world.asks.stream().filter(ask -> !world.cancelled.contains(ask)).toList();
        for (Ask ask : open) {
          boolean isPost = ask.question instanceof Ask.Post;
          double share = STEP_MS * kbitPerSecond / 8.0 / open.size();
          if (sent.merge(ask, share, Double::sum) >= (isPost ? bytes : HANDSHAKE_BYTES)) {
            world.cancelled.add(ask);
            Verdict receipt = new Verdict.Receipt(isPost ? 1 : 0, new byte[0], new byte[0]);
            posting.answered(ask, new Answer.Settled(receipt));
            assertTrue(isPost || !world.ends.contains(receipt), "only her post settles it");
          }
        }
      }
    }
  }
}
