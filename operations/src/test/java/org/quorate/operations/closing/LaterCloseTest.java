package org.quorate.operations.closing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.election.ExtensionFiles;
import org.quorate.election.HoldFile;
import org.quorate.election.OperatorHold;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.operations.ScriptedNetwork;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Stance;
import org.quorate.protocol.entries.Stances;

/** One replica of four is up, so each wait for a quorum's answers runs out. */
class LaterCloseTest {
  private final LocalElection election;
  private final Instant later;
  private final ScriptedNetwork nodes = new ScriptedNetwork();

  /** A wait begins with a question to the board, and ends when the command cancels its timer. */
  private final AtomicBoolean waiting = new AtomicBoolean();

  private final AtomicInteger waits = new AtomicInteger();
  private final LaterClose command;
  private final Stances workersStances = new Stances();
  private int answerToPosts;

  LaterCloseTest(@TempDir Path dir) throws IOException {
    election = LocalElection.offline(2, 4).members(2).create(dir);
    Definition definition = election.folder().manifest().definition();
    later = definition.closes().plus(Duration.ofHours(1));
    for (int j = 1; j <= 2; j++) {
      nodes.replies.put(
          definition.authority(j).counter(),
          SignatureList.encode(List.of(election.extension(2, later))));
    }
    HoldFile.beside(election.folder().manifest(), election.authorityKeyFile(1))
        .orElseThrow()
        .write(OperatorHold.UNSET);
    String up = definition.replica(4).workers().getFirst().address();
    var network =
        new ForwardingNetwork(nodes) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
            if (!to.address().equals(up)) {
              return request.path().startsWith(ClosingState.PATH)
                  ? Response.text(404, "").now()
                  : super.send(to, request, limit);
            }
            if (request.path().equals(SignatureList.STANCES)) {
              Stance posted = Stance.decode(election.folder().manifest(), request.body());
              workersStances.addAll(List.of(posted));
              return Response.bytes(202, workersStances.orLater(posted).encode()).now();
            }
            if (request.method().equals("POST")) {
              return Response.text(answerToPosts, "").now();
            }
            if (!waiting.getAndSet(true)) {
              waits.incrementAndGet();
            }
            return Response.text(404, "none").now();
          }

          @Override
          public Cancel after(Duration delay, Runnable task) {
            Cancel timer = super.after(delay, task);
            return () -> {
              waiting.set(false);
              timer.cancel();
            };
          }
        };
    command =
        new LaterClose(
            election.electionDir(),
            election.authorityKeyFile(1),
            election.authorityKeys(1),
            network,
            InstantSource.system(),
            Duration.ofSeconds(60));
  }

  /** A replica that takes the signature has said that its log is open, and lacks that time. */
  @ParameterizedTest
  @CsvSource({"202, 0", "409, 1"})
  void withNoQuorumItWaitsForTheBoardOnceAndAgainOnlyIfItWasRefused(int status, int again)
      throws Exception {
    answerToPosts = status;
    assertTrue(command.check(later));
    int before = waits.getAndSet(0);
    String said = String.join(" ", command.sign(later, _ -> {}));
    assertTrue(said.contains("as soon as the board is running"), said);
    assertEquals(List.of(1, again), List.of(before, waits.get()), "the waits before and after");
  }

  @Test
  void aFolderThatCannotBeWrittenLeavesTheHoldAsItWas() throws Exception {
    Files.createFile(election.electionDir().resolve("extensions"));

    String said = assertThrows(IOException.class, () -> command.sign(later, _ -> {})).getMessage();

    var hold = HoldFile.beside(election.folder().manifest(), election.authorityKeyFile(1));
    assertEquals(OperatorHold.UNSET, hold.orElseThrow().read());
    assertTrue(said.contains("nothing was changed"), said);
  }

  @Test
  void aLaterDiskErrorIsToldWithTheOutcome() throws Exception {
    answerToPosts = 202;
    var files = new ExtensionFiles(election.folder().manifest(), election.electionDir());
    Files.createDirectories(files.file(election.extension(1, later)));

    String said = assertThrows(Exception.class, () -> command.sign(later, _ -> {})).getMessage();

    assertTrue(said.contains("as soon as the board is running"), said);
    assertTrue(said.contains("could not be kept"), said);
  }

  @Test
  void itPromisesNoTimeThatALaterAgreedOneWillReplace() throws Exception {
    answerToPosts = 202;
    Instant wrong = later.plus(Duration.ofDays(20));
    var held =
        List.of(
            election.extension(2, later),
            election.extension(1, wrong),
            election.extension(2, wrong));
    nodes.replies.replaceAll((_, _) -> SignatureList.encode(held));

    String said = command.sign(later, _ -> {}).get(1);

    assertTrue(said.startsWith("Do not announce") && said.contains(command.text(wrong)), said);
  }

  @Test
  void aSlowClockDoesNotLeaveHerTimeWaived() throws Exception {
    answerToPosts = 202;
    Instant ahead = Instant.now().plus(Duration.ofDays(1));
    workersStances.addAll(
        List.of(
            Stance.sign(
                election.folder().manifest(),
                1,
                election.authorityKeys(1).secrets(),
                later,
                ahead,
                true)));
    var _ = command.sign(later, _ -> {});
    assertFalse(workersStances.isWaived(1, later));
  }
}
