package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Syncs;
import org.quorate.boardclient.reading.HeadFile;
import org.quorate.tlog.SignedHead;

class HeadFileTest {
  @TempDir Path folder;

  private HeadFile open(Fixture fixture) throws IOException {
    return new HeadFile(folder, "head", fixture.manifest.policy());
  }

  /** Its last writer may have been killed before the sync. */
  @Test
  void aHeadThatIsReadIsSynced() throws Exception {
    Fixture fixture = new Fixture(folder.resolve("set-up"), 5);
    open(fixture).raise(new MockBoard(fixture.election).head());
    Syncs syncs = Syncs.during(() -> open(fixture));
    assertTrue(syncs.synced().contains(folder.resolve("head")), "the head is not synced");
  }

  @Test
  void aHeadIsSavedThoughItsFileHasGone() throws IOException {
    Fixture fixture = new Fixture(folder.resolve("set-up"), 5);
    MockBoard board = new MockBoard(fixture.election);
    HeadFile file = open(fixture);
    for (byte[] ballot : fixture.ballots(0, 3)) {
      Files.delete(folder.resolve("head"));
      file.raise(board.append(ballot).head());
      assertEquals(board.head().head(), open(fixture).highest().orElseThrow().head());
    }
  }

  @Test
  void aTornOrDamagedSaveLeavesTheHeadBeforeItAndNoneLowersIt() throws IOException {
    Fixture fixture = new Fixture(folder.resolve("set-up"), 5);
    MockBoard board = new MockBoard(fixture.election);
    SignedHead first = board.head();
    for (byte[] ballot : fixture.ballots(0, 4)) {
      open(fixture).raise(board.append(ballot).head());
    }
    open(fixture).raise(first);
    assertEquals(board.head().head(), open(fixture).highest().orElseThrow().head());

    byte[] whole = Files.readAllBytes(folder.resolve("head"));
    int written = board.head().note().length + 19;
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 300; i++) {
      int at = i < 100 ? i % 25 : random.nextInt(written);
      int inSecond = whole.length - written + at;
      byte[] damaged = i % 3 == 0 ? Arrays.copyOf(whole, inSecond) : whole.clone();
      if (i % 3 != 0) {
        damaged[i % 3 == 1 ? at : inSecond] ^= (byte) (1 + random.nextInt(255));
      }
      Files.write(folder.resolve("head"), damaged);
      assertTrue(open(fixture).highest().orElseThrow().size() >= 4, "case " + i);
    }
  }
}
