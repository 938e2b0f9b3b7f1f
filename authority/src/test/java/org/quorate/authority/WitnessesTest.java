package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.testing.KnownBug;
import org.quorate.election.SigningRecord;
import org.quorate.net.Health;
import org.quorate.net.Response;

/** The board is back at two ballots and closes. Authority 2 remembers five, and is slow to say. */
class WitnessesTest extends OneAuthority {
  WitnessesTest() {
    writesBesideKeys = true;
  }

  /** Its first start, on an empty log. */
  private void beginWithPatience(Duration given) throws IOException {
    node.close();
    patience = given;
    loseFolder();
    start();
    eventually("it has caught up", () -> status().ready());
  }

  private void loseFolder() throws IOException {
    loseIfThere(folder.resolve("data"));
  }

  private void makeGap(String gap) throws IOException {
    switch (gap) {
      case "restart" -> restart();
      case "lost folder" -> {
        node.close();
        loseFolder();
        start();
      }
      case "no quorum" -> {
        connect(1);
        eventually("it has twice looked for a quorum", () -> board.clocksAsked.get() >= 2);
        connect(4);
      }
      default -> {
        AtomicInteger refused = new AtomicInteger();
        for (var replica : fixture.definition.replicas()) {
          network.handlers.put(
              replica.workers().getFirst().address(),
              request -> {
                refused.addAndGet(request.path().equals("/checkpoint") ? 1 : 0);
                return Response.busy(Duration.ZERO).now();
              });
        }
        eventually("failed rounds", () -> refused.get() > 16);
        connect(4);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "lost folder", "lost board", "no quorum"})
  void afterAGapItWaitsForAWitnessThatIsSilentAndThenSlow(String gap) throws IOException {
    beginWithPatience(Duration.ofDays(1));
    List<byte[]> ballots = fixture.ballots(0, 5);
    board.append(ballots.subList(0, 2));
    startOtherCounters();
    network.handlers.remove(counterAddress(2));
    makeGap(gap);
    board.append(fixture.officersClose());
    eventually("the close", () -> status().closed());
    awaitMoreRounds();
    assertEquals(0, board.postedOpenings.size(), "openings while the witness is silent");

    byte[] head = new MockBoard(fixture.election).append(ballots).head().note();
    AtomicInteger shown = new AtomicInteger();
    network.handlers.put(
        counterAddress(2),
        request -> {
          if (!request.path().equals("/checkpoint")) {
            return Response.text(404, "").now();
          }
          CompletableFuture<Response> reply = new CompletableFuture<>();
          network.after(
              Duration.ofSeconds(2),
              () -> {
                reply.complete(Response.ok(head));
                shown.incrementAndGet();
              });
          return reply;
        });
    // Only once the wait is over does it put its last, short question.
    eventually("the witness is asked again", () -> shown.get() >= 3);
    awaitMoreRounds();
    assertEquals(0, board.postedOpenings.size(), "openings after the witness has spoken");
  }

  @Test
  void itWaitsNoLongerThanUntilAllHaveAnswered() throws IOException {
    beginWithPatience(Duration.ofDays(1));
    board.append(fixture.ballots(0, 2)).append(fixture.officersClose());
    startOtherCounters();
    restart();
    eventually("the opening", () -> status().opened());
  }

  @Test
  void silentWitnessesDelayItOnlyForItsPatience() throws IOException {
    beginWithPatience(Duration.ofSeconds(2));
    node.close();
    board.append(fixture.ballots(0, 2)).append(fixture.officersClose());
    network.handlers.put(counterAddress(2), MemoryNetwork.STALLED);
    start();
    eventually("the opening", () -> status().opened());
  }

  @Test
  void aCounterThatHasFollowedTheBoardThroughoutWaitsForNobody() throws IOException {
    beginWithPatience(Duration.ofDays(1));
    board.append(fixture.ballots(0, 2)).append(fixture.officersClose());
    eventually("the opening", () -> status().opened());
  }

  @Test
  void onALostFolderItOpensNoSecondLogThoughEveryWitnessStaysSilent() throws IOException {
    openTwoLogs(false);
  }

  /** To it, this is the same as an election in which the other authorities have crashed. */
  @Test
  @KnownBug(id = "B14", failsWith = "openings of the second log")
  void onANewMachineItOpensNoSecondLogThoughEveryWitnessStaysSilent() throws IOException {
    openTwoLogs(true);
  }

  @Test
  void itOpensThoughItCannotWriteBesideItsKeys() throws IOException {
    Path signed = SigningRecord.folder(fixture.election.authorityKeyFile(1));
    loseIfThere(signed);
    Files.writeString(signed, "in the way");
    restart();
    board.append(fixture.ballots(0, 2)).append(fixture.officersClose());
    eventually("the opening", () -> status().opened());
    assertEquals(List.of(), fatal);
  }

  /** Keys that came through a pipe have no place on a disk. */
  @Test
  void itOpensThoughItsKeysAreInNoFile() throws IOException {
    node.close();
    var config = fixture.config(1, folder.resolve("data"), clock);
    node = AuthorityNode.start(config.withKeyFile(folder.resolve("pipe:[1]")), network, fatal::add);
    board.append(fixture.ballots(0, 2)).append(fixture.officersClose());
    eventually("the opening", () -> status().opened());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void itOpensThoughItsKeysAreInAFileThatHasLostItsName() throws IOException {
    node.close();
    Path name = Files.createFile(folder.resolve("unlinked.key")).toRealPath();
    try (var _ = Files.newInputStream(name)) {
      Path descriptor = descriptorOf(name);
      Files.delete(name);
      var config = fixture.config(1, folder.resolve("data"), clock);
      node = AuthorityNode.start(config.withKeyFile(descriptor), network, fatal::add);
    }
    board.append(fixture.ballots(0, 2)).append(fixture.officersClose());
    eventually("the opening", () -> status().opened());
  }

  private static Path descriptorOf(Path file) throws IOException {
    try (var all = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path one : all) {
        if (one.toFile().getCanonicalFile().toPath().equals(file)) {
          return one;
        }
      }
    }
    throw new AssertionError(file + " is not open");
  }

  private void loseIfThere(Path lost) throws IOException {
    if (Files.exists(lost)) {
      Files.move(lost, Files.createTempDirectory(folder, "lost").resolve("it"));
    }
  }

  private void openTwoLogs(boolean keysFromABackup) throws IOException {
    beginWithPatience(Duration.ofSeconds(1));
    List<byte[]> ballots = fixture.ballots(0, 5);
    board.append(ballots).append(fixture.officersClose());
    eventually("the opening", () -> status().opened());
    node.close();
    loseFolder();
    if (keysFromABackup) {
      loseIfThere(SigningRecord.folder(fixture.election.authorityKeyFile(1)));
    }
    board =
        new MockBoard(fixture.election)
            .append(ballots.subList(0, 4))
            .append(fixture.officersClose());
    connect(4);
    start();
    eventually("it decides", () -> status().opened() || status().state() == Health.State.HALTED);
    assertEquals(0, board.postedOpenings.size(), "openings of the second log");
  }
}
