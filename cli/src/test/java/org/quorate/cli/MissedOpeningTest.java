package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.election.NotYetNote;

/** Every node starts after the opening. Only a board that has never run begins by itself. */
@Timeout(240)
class MissedOpeningTest extends RestoreFixture {
  private void setUp() throws IOException {
    small = new SmallElection(dir, settings(1, 10));
    roll(0, 1, "publish", small.members);
    small.sign();
    roll(0, 1, "issue", small.members, SITE, "--out", dir.resolve("codes-1"));
  }

  private void assertWaits() throws IOException {
    Eventually.says("quorate replica restore", () -> small.command(1, "status"));
    assertHolds("the board is not running", small.vote(1, firstCode(4)));
  }

  @Test
  void theBoardStartsOnceEnoughAuthoritiesShowThatNoLogBegan() throws Exception {
    setUp();
    small.start("a1", "r1", "r2", "r3");
    assertWaits();

    small.start("a3");

    small.awaitStatus("Open until");
    small.vote(0, firstCode(0));
  }

  @Test
  void authoritiesThatCannotShowItNeedARestoreWithEveryNodesAnswerOrName() throws Exception {
    setUp();
    small.start(AUTHORITIES);
    loseMachines("a1", "a2");
    small.start("r1", "r2", "r3");
    small.stop("a2");
    assertWaits();

    assertHolds("never taken a ballot", restore(1, "r1"));
    String refusal = restore(1, "r1", "--yes", "--wait=0", "--without=replica-4");
    assertHolds("have saved: authority-2.", refusal);
    assertHolds("--without authority-2,replica-4", refusal);
    assertHolds("\"replica-5\" is no node", restore(1, "r1", "--yes", "--without=replica-5"));
    small.start("a2", "r4");
    assertHolds("roll repost", restore(1, "r1", "--yes"));
    restoreAll(1, "--yes", "--without=registrar");
    small.vote(0, firstCode(0));
  }

  @Test
  void aBallotBarsASecondLogThoughEveryDataFolderIsLost() throws Exception {
    open(1, 10, "");
    small.vote(0, firstCode(0));
    for (String authority : AUTHORITIES) {
      Eventually.holds(
          authority + " has seen the ballot",
          () ->
              !NotYetNote.ofLog(
                      dir.resolve(authority + ".key.signed"),
                      ElectionFolder.readManifest(small.election).definition())
                  .stands());
    }
    small.stop(AUTHORITIES);
    small.stop(REPLICAS);
    for (String authority : AUTHORITIES) {
      lose(dir.resolve(authority + "-data"));
    }
    small.start(AUTHORITIES);
    startEmpty();

    assertWaits();
  }

  /** B1300: each authority is rebuilt from a backup that was made just after the set-up. */
  @Test
  void notesFromABackupShowNothing() throws Exception {
    setUp();
    for (String authority : AUTHORITIES) {
      Path notes = dir.resolve(authority + ".key.signed");
      Path backup = dir.resolve(authority + "-backup");
      assertEquals(
          0, new ProcessBuilder("cp", "-a", notes.toString(), backup.toString()).start().waitFor());
      lose(notes);
      Files.move(backup, notes);
    }
    small.start(AUTHORITIES);
    small.start(REPLICAS);

    assertWaits();
    assertHolds("roll repost", restore(1, "r1", "--yes"));
  }

  /** B1300 and B766. */
  @Test
  void aRevocationOutlastsTheLossOfEveryMachine() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "01");
    small.stop(REPLICAS);
    loseMachines(AUTHORITIES);
    startEmpty();
    assertWaits();
    assertHolds("roll repost", restore(1, "r1", "--yes"));

    roll(0, 1, "repost");
    assertWaits();
    restoreAll(2, "--yes");

    small.vote(5, firstCode(0));
    small.vote(0, firstCode(1));
  }
}
