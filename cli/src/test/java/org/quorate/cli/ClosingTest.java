package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;
import static org.quorate.cli.SmallElection.inMinutes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.election.ElectionFolder;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.StatusProbe;
import org.quorate.operations.WaitForMembers;
import org.quorate.protocol.definition.Manifest;

/** What keeps an election from starting, closing or opening, and how operators get past it. */
@Timeout(240)
class ClosingTest {
  private static final int DAY = 24 * 60;

  @TempDir Path dir;
  private SmallElection small;
  private Manifest manifest;
  private String secret;
  private List<String> codes;

  @BeforeEach
  void setUp() throws IOException {
    small = new SmallElection(dir, "spare_codes = 3");
    secret = "--secret=" + dir.resolve("roll.secret");
    small.command(0, "roll", "publish", small.members, secret);
    small.signAndStart();
    small.command(
        0, "roll", "issue", small.members, secret, SITE, "--out", dir.resolve("codes.csv"));
    codes = codesIn(Files.readString(dir.resolve("codes.csv")));
    manifest = ElectionFolder.readManifest(small.election);
  }

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  private String extend(int status, String authority, String option) {
    return small.command(status, "election", "extend", small.keys(authority), option, "--yes");
  }

  /** As {@code quorate status} would see it by the nodes' clock. */
  private ClusterStatus await(Predicate<ClusterStatus> wanted) throws Exception {
    try (Network network = HttpNetwork.client(1)) {
      return Eventually.sees(
          "another status",
          () -> new StatusProbe(manifest, network).ask(Instant.now().plus(small.ahead)),
          wanted);
    }
  }

  private ClusterStatus awaitProblem(String text) throws Exception {
    return await(status -> String.join("\n", status.problems()).contains(text));
  }

  private int postToCounter(int authority, String path, byte[] body) throws IOException {
    try (Network network = HttpNetwork.client(1)) {
      var counter = Endpoints.counter(manifest.definition(), authority);
      return network
          .send(counter, Request.post(path, body), Duration.ofSeconds(30))
          .join()
          .status();
    }
  }

  @Test
  void aMistypedExtensionIsRefusedOrShownAndCanBeWithdrawn() throws Exception {
    small.startLate();
    small.vote(0, codes.getFirst());
    assertHolds("at most 30 days", extend(1, "a1", "--closes=" + inMinutes(31 * DAY)));
    extend(0, "a1", "--closes=" + inMinutes(20 * DAY));
    assertHolds("is signed by authority 1. It needs 2.", SmallElection.status(small.election));

    small.stop("a3");
    small.ahead = Duration.ofMinutes(90);
    awaitProblem("The close is overdue, and waits for authority 1");
    assertHolds("no longer holds", extend(0, "a1", "--withdraw"));
    await(status -> status.opened().size() == 2 && status.problems().isEmpty());
    assertHolds("no hold matters", extend(0, "a1", "--withdraw"));
  }

  @Test
  void aCorrectedExtensionReplacesTheStrayOneEvenWhileHerCounterIsDown() throws Exception {
    small.startLate();
    extend(0, "a1", "--closes=" + inMinutes(20 * DAY));
    String right = "--closes=" + inMinutes(120);
    extend(0, "a2", right);
    extend(0, "a3", right);
    small.stop("a1", "a3");
    assertHolds("so it is now in", extend(0, "a1", right));
    small.start("a1");
    assertEquals(403, postToCounter(1, ClosingState.HOLD, new byte[0]), "a stranger's");

    small.ahead = Duration.ofMinutes(150);
    await(status -> status.opened().size() == 2);
  }

  @Test
  void aWithdrawalOutlastsHerMachine() throws Exception {
    small.startLate();
    small.vote(0, codes.getFirst());
    extend(0, "a1", "--closes=" + inMinutes(20 * DAY));
    extend(0, "a1", "--withdraw");
    small.stop("a1", "a3");
    for (String lost :
        List.of("a1-data", "a1.key.signed", "election/extensions", "election/stances-1")) {
      Files.move(dir.resolve(lost), dir.resolve(lost + "-lost"));
    }
    small.start("a1");

    small.ahead = Duration.ofMinutes(90);
    ClusterStatus last =
        await(
            status ->
                status.opened().size() == 2
                    || status.problems().toString().contains("waits for authority 1"));
    assertEquals(2, last.opened().size(), last.problems().toString());
  }

  @Test
  void afterTheGraceTheOfficerWaitsForNobody() throws Exception {
    small.startLate();
    small.vote(0, codes.getFirst());
    small.stop("a2", "a3");
    small.ahead = Duration.ofMinutes(90);
    try (Network network = HttpNetwork.client(1)) {
      WaitForMembers wait = WaitForMembers.of(manifest, network, _ -> {});
      assertDoesNotThrow(() -> wait.await(Duration.ofSeconds(100)));
    }
  }

  private void withdrawMostCodes() throws Exception {
    small.startLate();
    small.vote(0, codes.getFirst());
    small.command(0, "roll", "revoke", "02", secret);
    small.command(0, "roll", "revoke", "03", secret);
    small.command(0, "roll", "replace", "04", secret, SITE);
  }

  @Test
  void withMostCodesWithdrawnCountersOpenOnlyOnTheirOperatorsWord() throws Exception {
    withdrawMostCodes();
    assertHolds("not waiting", small.command(0, "authority", "confirm", small.keys("a1"), "--yes"));
    small.ahead = Duration.ofMinutes(90);

    assertEquals(List.of(), awaitProblem("confirm` by authorities 1, 2, 3").opened());
    assertHolds("3 of 5 members were revoked or replaced", small.command(1, "status"));
    assertEquals(403, postToCounter(1, ClosingState.CONFIRM, new byte[0]));
    assertHolds("add --yes", small.command(1, "authority", "confirm", small.keys("a1")));
    for (String authority : List.of("a1", "a2")) {
      small.command(0, "authority", "confirm", small.keys(authority), "--yes");
    }
    ClusterStatus done =
        await(status -> status.opened().size() == 2 && status.problems().isEmpty());
    assertFalse(done.opened().contains(3));
  }

  @Test
  void aConfirmationOutlastsARestart() throws Exception {
    withdrawMostCodes();
    small.ahead = Duration.ofMinutes(90);
    awaitProblem("confirm` by authorities 1, 2, 3");
    small.stop("r1", "r2", "r3", "r4");
    for (String authority : List.of("a1", "a2")) {
      small.command(0, "authority", "confirm", small.keys(authority), "--yes");
      small.stop(authority);
      small.start(authority);
    }
    small.start("r1", "r2", "r3", "r4");
    await(
            status ->
                status.opened().size() == 2
                    || String.join("\n", status.problems())
                        .contains("confirm` by authorities 1, 2"))
        .problems()
        .forEach(problem -> assertFalse(problem.contains("confirm"), problem));
  }
}
