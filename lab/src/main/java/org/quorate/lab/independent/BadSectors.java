package org.quorate.lab.independent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** A scenario in which no copy of any large file is whole. */
final class BadSectors {
  private static final int SECTOR = 512;

  /** Sectors this far apart are never in one block of the roll. */
  private static final int OTHER_BLOCK = 8;

  private static final List<String> ELECTION_FILES = List.of("roll");
  private static final String BUNDLE = "worker-1/record/tile/entries/001";

  private BadSectors() {}

  /** Sectors go bad under running nodes, and others under stopped ones. All must be mended. */
  static void play(LiveElection e) throws Exception {
    DiskFaults.awaitOlderFiles(e);
    Path bundle = e.dir.resolve("whole-bundle");
    Files.copy(e.replicas().getFirst().data().resolve(BUNDLE), bundle);
    damage(e, 1);
    awaitMended(e, bundle);
    e.awaitHealthy(e.machines);
    e.kill(e.machines);
    damage(e, 2);
    DiskFaults.restartAndClose(e);
    awaitMended(e, bundle);
  }

  /**
   * In a data file the replicas lose neighbouring sectors, so that one entry or record is damaged
   * in every copy. They are so many thirds of the way through it.
   */
  private static void damage(LiveElection e, int thirds) throws IOException {
    int hit = 0;
    for (int n = 0; n < e.machines.size(); n++) {
      Machine machine = e.machines.get(n);
      byte[] junk = new byte[SECTOR];
      if (n % 2 == 1) {
        new SplittableRandom(n).nextBytes(junk);
      }
      for (Path file : Disks.walk(machine.data())) {
        try {
          long sectors = Files.isRegularFile(file) ? Files.size(file) / SECTOR : 0;
          if (sectors >= 3L * Scenario.AUTHORITIES + 3) {
            Disks.overwrite(file, SECTOR * (thirds * sectors / 3 + machine.number), junk);
            hit++;
          }
        } catch (NoSuchFileException _) {
          // The running node has replaced it.
        }
      }
      for (String name : ELECTION_FILES) {
        Path file = machine.dir.resolve("election").resolve(name);
        long sector = thirds * (Files.size(file) / SECTOR) / 3 + (long) OTHER_BLOCK * n;
        Disks.overwrite(file, SECTOR * sector, junk);
      }
    }
    e.note("spoiled a sector in each of " + hit + " data files, and in every roll");
  }

  private static void awaitMended(LiveElection e, Path bundle) throws Exception {
    for (Machine replica : e.replicas()) {
      awaitSame(e, bundle, replica.data().resolve(BUNDLE));
    }
    for (Machine machine : e.machines) {
      awaitSame(e, e.dir.resolve("election/roll"), machine.dir.resolve("election/roll"));
    }
  }

  private static void awaitSame(LiveElection e, Path whole, Path copy) throws Exception {
    e.await(
        e.dir.relativize(copy) + " is whole again",
        () -> Files.exists(copy) && Files.mismatch(whole, copy) == -1);
  }
}
