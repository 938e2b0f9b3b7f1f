package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quorate.client.reading.WorkerChoice;

/** What a client does to nodes that are starting, and what their slowness does to its waits. */
class OutageTest extends ClientFixture {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  @Test
  void glancesAtADeadBoardAskOneReplicaEachOnceTheBudgetIsSpent() throws InterruptedException {
    cluster.conduct = (_, _) -> FakeCluster.dead();
    int replicas = election.manifest.definition().replicas().size();
    RetryBudget budget = new RetryBudget(() -> 0);
    try (ForkWatch forks = new ForkWatch(election.manifest, cluster)) {
      BoardClient board =
          new BoardClient(
              election.manifest,
              election.manifest.policy(),
              cluster,
              forks,
              WorkerChoice.of(election.manifest.definition(), cluster),
              budget,
              new ClientTotals());
      assertEquals(Optional.empty(), board.glance(0));
      assertEquals(replicas, cluster.calls.size());

      while (budget.trySpend()) {}
      cluster.calls.clear();
      assertEquals(Optional.empty(), board.glance(0));
      // A slow test machine may make her hedge, which is allowed up to f + 1 requests.
      assertTrue(cluster.calls.size() <= election.manifest.definition().faults() + 1);
    }
  }

  @Test
  void patienceNeverStretchesTheWaitForAStallingAuthorityPastTheLongestSilence() {
    assertEquals(4 * SessionTiming.LAST_MASKS, SessionTiming.forLastMasks(0, 4));
    assertEquals(SessionTiming.LONGEST_WAIT, SessionTiming.forLastMasks(3 * SECOND, 4));
  }

  @Test
  void aVerySlowLinkStillGetsTwiceWhatItsMasksTook() {
    assertEquals(30 * SECOND, SessionTiming.forLastMasks(15 * SECOND, 4));
  }
}
