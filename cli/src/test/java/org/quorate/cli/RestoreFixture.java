package org.quorate.cli;

import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.lab.fixture.Cli.run;

import java.nio.file.Files;
import org.quorate.base.testing.Eventually;

/** The steps of a restore, by the commands. */
abstract class RestoreFixture extends DeskFixture {
  static final String[] REPLICAS = {"r1", "r2", "r3", "r4"};
  static final String[] AUTHORITIES = {"a1", "a2", "a3"};
  private static final String NOBODY =
      "--without=authority-1,authority-2,authority-3,replica-1,replica-2,replica-3,replica-4";

  /** The authorities see no later entry, so none of them knows of a longer log. */
  void mirror(String name, int entries) throws Exception {
    Object[] words = {"mirror", small.election, "--replicas", "--out", dir.resolve(name)};
    Eventually.says(entries + " entr", () -> run(0, words));
  }

  /** Every replica starts again on an empty folder, and waits. */
  void loseDisks() throws Exception {
    small.stop(REPLICAS);
    for (String replica : REPLICAS) {
      Files.move(dir.resolve(replica + "-data"), dir.resolve(replica + "-lost"));
    }
    small.start(REPLICAS);
  }

  String export(int status, int registrar, String copy, String out, Object... options) {
    return roll(
        status,
        registrar,
        with(options, "export", "--from", dir.resolve(copy), "--out", dir.resolve(out)));
  }

  String list(String name) {
    return "--amendments=" + dir.resolve(name);
  }

  String restore(int status, String replica, Object... options) {
    String data = "--data=" + dir.resolve(replica + "-new");
    String from = "--from=" + dir.resolve("copy");
    return small.command(
        status,
        with(options, "replica", "restore", small.keys(replica), data, from, NOBODY, "--wait=1"));
  }

  /** For a board whose authorities are stopped. */
  void restoreAll(int entries, Object... options) throws Exception {
    restoreReplicas(entries, options);
    small.start(AUTHORITIES);
    small.awaitStatus("Open until");
  }

  void restoreReplicas(int entries, Object... options) throws Exception {
    for (String replica : REPLICAS) {
      assertHolds("Restored " + entries + " entries", restore(0, replica, options));
    }
    small.stop(REPLICAS);
    for (String replica : REPLICAS) {
      Files.move(dir.resolve(replica + "-data"), dir.resolve(replica + "-retired"));
      Files.move(dir.resolve(replica + "-new"), dir.resolve(replica + "-data"));
    }
    small.start(REPLICAS);
  }
}
