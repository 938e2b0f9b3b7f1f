package org.quorate.cli;

import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.lab.fixture.Cli;

/** B1422 and B1760. */
@Timeout(240)
class AllUpTest {
  private static final String NO_SHARD = "says that shard 1 of its --shards does not answer it.";

  @TempDir Path dir;

  @Test
  void itFailsWhileAShardOrAReplicaIsDownThoughTheElectionGoesOn() throws Exception {
    SmallElection small = new SmallElection(dir, "");
    try {
      small.command(0, "roll", "publish", small.members, "--secret", dir.resolve("roll.secret"));
      small.addShard("a1");
      small.signAndStart();
      small.startLate();
      small.awaitStatus("Open until");
      assertHolds(NO_SHARD, small.command(1, "status", "--all-up"));

      small.startShard("a1");
      awaitAllUp(small, 0, "Open until");

      small.stop("shard", "r4");
      assertHolds("Replica 4's worker", awaitAllUp(small, 1, NO_SHARD));
      small.awaitStatus("Open until");
    } finally {
      small.close();
    }
  }

  private static String awaitAllUp(SmallElection small, int status, String wanted) {
    return Eventually.sees(
            "exit status %d and the words %s".formatted(status, wanted),
            () -> Cli.attempt("status", "--all-up", "--election", small.election),
            ended -> ended.status() == status && ended.out().contains(wanted))
        .out();
  }
}
