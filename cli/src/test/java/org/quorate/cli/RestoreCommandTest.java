package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;
import static org.quorate.lab.fixture.Cli.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.PortBlock;

/** The manual's steps for restoring a board. */
@Timeout(240)
class RestoreCommandTest {
  private static final List<String> REPLICAS = List.of("r1", "r2", "r3", "r4");

  @TempDir Path dir;
  private SmallElection small;
  private List<String> codes;

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  private String mirror(String out, String... options) {
    Stream<Object> words =
        Stream.of("mirror", small.election, "--replicas", "--out", dir.resolve(out));
    return run(0, Stream.concat(words, Stream.of(options)).toArray());
  }

  private String restore(int status, String replica, String copy, String... options) {
    Stream<Object> words =
        Stream.of(
            "replica",
            "restore",
            small.keys(replica),
            "--data=" + dir.resolve(replica + "-new"),
            "--from=" + dir.resolve(copy),
            "--without=replica-2,replica-3,replica-4");
    return small.command(status, Stream.concat(words, Stream.of(options)).toArray());
  }

  /** One member votes, and the folder {@code old} mirrors that. */
  @BeforeEach
  void begin() throws Exception {
    small = new SmallElection(dir, "");
    String secret = "--secret=" + dir.resolve("roll.secret");
    small.command(0, "roll", "publish", small.members, secret);
    small.signAndStart();
    small.command(
        0, "roll", "issue", small.members, secret, SITE, "--out", dir.resolve("codes.csv"));
    codes = codesIn(Files.readString(dir.resolve("codes.csv")));
    small.startLate();
    small.awaitStatus("Open");
    small.vote(0, codes.get(0));
    Eventually.says("2 entries", () -> mirror("old"));
  }

  /** The notice is signed in another copy of the election folder, so only the nodes know of it. */
  @Test
  void aNewFolderKnowsTheNoticesAndMayBeAnAddedWorkers() throws Exception {
    Path desk = dir.resolve("desk");
    ElectionFolder.open(small.election).copyTo(desk);
    try (PortBlock ports = PortBlock.reserve()) {
      run(
          0,
          "notice",
          "add-worker",
          ports.nextAddress(),
          ports.nextAddress(),
          small.keys("r2"),
          "--election=" + desk);
      small.stop("r2", "r3", "r4");
      assertHolds("Restored 2 entries", restore(0, "r1", "old"));
      assertArrayEquals(
          Files.readAllBytes(desk.resolve("notices")),
          Files.readAllBytes(dir.resolve("r1-new/notices")));
      assertHolds("has workers 1 to 2", restore(1, "r2", "old", "--worker=3"));
      assertHolds("Restored 2 entries", restore(0, "r2", "old", "--worker=2"));
    }
  }

  @Test
  @Timeout(60)
  void aMirrorThatWouldNeverWriteItsTailIsRefused() {
    Object[] words = {
      "mirror", small.election, "--replicas", "--saved", "--follow", "--out", dir.resolve("new")
    };
    assertHolds("Stop the mirror that follows", run(1, words));
  }

  /** Replica 1 alone keeps its disk. It has committed the last ballot, and not saved that head. */
  @Test
  void theLastBallotBeforeAPowerCutIsKept() throws Exception {
    small.stop("r4");
    small.vote(0, codes.get(1));
    small.stop("r1", "r2", "r3");
    Path worker = dir.resolve("r1-data/worker-1");
    Files.delete(worker.resolve("head"));
    Files.write(
        worker.resolve("record/checkpoint"), Files.readAllBytes(dir.resolve("old/checkpoint")));

    small.start("r1");
    assertHolds("which this copy of 2 does not hold", restore(1, "r1", "old"));
    Eventually.says("3 entries", () -> mirror("old", "--saved"));
    run(0, "mirror", dir.resolve("old"), small.id(), "--out", dir.resolve("fetched"));
    assertHolds("Restored 3 entries", restore(0, "r1", "fetched"));
    for (String replica : REPLICAS.subList(1, 4)) {
      assertHolds("Restored 3 entries", restore(0, replica, "old"));
    }
    assertHolds("Move it aside", restore(1, "r1", "old"));
    small.stop("r1");
    for (String replica : REPLICAS) {
      Files.move(dir.resolve(replica + "-data"), dir.resolve(replica + "-old"));
      Files.move(dir.resolve(replica + "-new"), dir.resolve(replica + "-data"));
    }
    small.start("r1", "r2", "r3", "r4");
    small.awaitStatus("Open");
    small.vote(3, codes.get(1));
    assertHolds("position 3", small.vote(0, codes.get(2)));
  }
}
