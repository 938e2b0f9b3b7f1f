package org.quorate.cli;

import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.reading.LastEntries;
import org.quorate.election.CounterFileNames;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;

/** Losses of disks, and the steps of a restore, by the commands. */
abstract class RestoreFixture extends DeskFixture {
  static final String[] REPLICAS = {"r1", "r2", "r3", "r4"};
  static final String[] AUTHORITIES = {"a1", "a2", "a3"};

  void mirror(String name, int entries) throws Exception {
    Object[] words = {"mirror", small.election, "--replicas", "--out", dir.resolve(name)};
    Eventually.says(entries + " entr", () -> run(0, words));
  }

  String from(String copy) {
    return "--from=" + dir.resolve(copy);
  }

  /** Makes the file of "registrar 0" a copy of this one's. */
  void backUp(int registrar) throws IOException {
    Files.copy(secret(registrar), secret(0), StandardCopyOption.REPLACE_EXISTING);
  }

  /** Moves a file or folder out of the way, if it exists. */
  void lose(Path path) throws IOException {
    if (Files.exists(path)) {
      Files.move(path, Files.createTempDirectory(dir, "lost").resolve("it"));
    }
  }

  /** Every replica starts again on an empty folder, and waits. */
  void loseDisks() throws Exception {
    small.stop(REPLICAS);
    startEmpty();
  }

  void startEmpty() throws IOException {
    for (String replica : REPLICAS) {
      lose(dir.resolve(replica + "-data"));
    }
    small.start(REPLICAS);
  }

  /** As {@link #loseDisks}, before any authority has seen the log's head or its last entries. */
  void loseDisksUnseen() throws Exception {
    loseDisksAnd("head", "relayed-head", "leaves", "sums", "last-entries");
  }

  /** The same, after they have seen the head alone. */
  void loseDisksAfterTheHead() throws Exception {
    loseDisksAnd("sums", "last-entries");
  }

  private void loseDisksAnd(String... kinds) throws Exception {
    small.stop(REPLICAS);
    small.stop(AUTHORITIES);
    for (String authority : AUTHORITIES) {
      for (String folder : List.of("-data", ".key.signed")) {
        try (Stream<Path> files = Files.list(dir.resolve(authority + folder))) {
          for (Path file : files.toList()) {
            if (Stream.of(kinds).anyMatch(file.getFileName().toString()::startsWith)) {
              lose(file);
            }
          }
        }
      }
    }
    small.start(AUTHORITIES);
    startEmpty();
  }

  /** Each authority is rebuilt from its key file alone. */
  void loseMachines(String... authorities) throws Exception {
    small.stop(authorities);
    for (String authority : authorities) {
      lose(dir.resolve(authority + "-data"));
      lose(dir.resolve(authority + ".key.signed"));
    }
    small.start(authorities);
  }

  /** Every counter has counted so many entries, of which the last is no ballot. */
  void awaitCounted(int entries) throws IOException {
    Manifest manifest = ElectionFolder.readManifest(small.election);
    for (String authority : AUTHORITIES) {
      Path file =
          dir.resolve(authority + "-data").resolve(CounterFileNames.of("last-entries", manifest));
      Eventually.holds(file + " is written", () -> Files.exists(file));
      Eventually.sees(
          "the last entries of " + authority,
          () -> LastEntries.decode(manifest.policy(), Files.readAllBytes(file)).head().size(),
          size -> size == entries);
    }
  }

  String restore(int status, String replica, Object... options) {
    String data = "--data=" + dir.resolve(replica + "-new");
    return small.command(status, with(options, "replica", "restore", small.keys(replica), data));
  }

  /** Restores every replica, and waits until the board is open again. */
  void restoreAll(int entries, Object... options) throws Exception {
    for (String replica : REPLICAS) {
      assertHolds("Restored " + entries + " entries", restore(0, replica, options));
    }
    startRestored();
  }

  void startRestored() throws Exception {
    small.stop(REPLICAS);
    for (String replica : REPLICAS) {
      lose(dir.resolve(replica + "-data"));
      Files.move(dir.resolve(replica + "-new"), dir.resolve(replica + "-data"));
    }
    small.start(REPLICAS);
    small.awaitStatus("Open until");
  }
}
