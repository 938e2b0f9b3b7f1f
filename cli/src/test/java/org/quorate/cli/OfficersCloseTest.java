package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Futures;
import org.quorate.election.ElectionFolder;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Verdict;

/** B681, B965: the officer's command does not close over a member who has pressed Cast. */
@Timeout(240)
class OfficersCloseTest {
  @TempDir Path dir;
  private SmallElection small;

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  @Test
  void aMemberWhoWaitsForMasksHasHerReceiptFirst() throws Exception {
    small = new SmallElection(dir, "");
    String secret = "--secret=" + dir.resolve("roll.secret");
    Path file = dir.resolve("codes.csv");
    small.command(0, "roll", "publish", small.members, secret);
    small.signAndStart();
    small.command(0, "roll", "issue", small.members, SITE, "--out", file, secret);
    List<String> codes = SmallElection.codesIn(Files.readString(file));
    small.startLate();
    small.awaitStatus("Open until");
    for (String code : codes.subList(0, 3)) {
      small.vote(0, code);
    }
    small.stop("a2", "a3");
    Manifest manifest = ElectionFolder.readManifest(small.election);
    try (Network network = HttpNetwork.client(1);
        VotingClient device = new VotingClient(manifest, network, 1)) {
      var verdict = device.vote(Credential.parse(manifest, codes.get(3)), new boolean[] {true});
      assertHolds(
          "a ballot needs 2 authorities, and this machine hears 1",
          small.command(1, "close", small.keys("officer"), "--yes", "--wait-for-members=1"));
      CompletableFuture<String> close =
          CompletableFuture.supplyAsync(
              () -> small.command(0, "close", small.keys("officer"), "--yes"),
              Thread::startVirtualThread);
      Futures.awaitAll(List.of(close.copy()), Duration.ofSeconds(2));
      small.start("a2", "a3");
      assertInstanceOf(Verdict.Receipt.class, verdict.get());
      assertHolds("Closed: ", close.get());
    }
  }
}
