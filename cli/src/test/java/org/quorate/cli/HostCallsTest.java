package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.Federation.REPLICAS;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.cli.Federation.Vote;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.host.HostFolder;
import org.quorate.host.VoteFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.setup.HostCalls;
import org.quorate.setup.HostedSetUp;

/** An organiser withdraws and extends, and an operator ends a vote by hand. */
class HostCallsTest {
  private final Network network = HttpNetwork.client(1);
  private Federation all;

  @BeforeEach
  void install(@TempDir Path dir) throws IOException {
    all = new Federation(dir);
    REPLICAS.forEach(name -> all.setRule(name, "--most-votes=1"));
    all.start(REPLICAS);
  }

  @AfterEach
  void stop() throws IOException {
    all.close();
    network.close();
  }

  private static String words(List<HostCalls.Reply> replies) {
    return replies.stream()
        .map(it -> it.organisation().name() + " " + it.words())
        .toList()
        .toString();
  }

  private VoteFolder at(String name, Vote vote) throws IOException {
    return HostFolder.open(all.dir.resolve(name)).find(vote.shortId());
  }

  @Test
  void aWithdrawnRequestLosesItsKeysAndFreesItsPlace() throws Exception {
    all.at("East", 0, "allow", all.organiser, "--most-votes=1");
    Vote vote = all.vote("Withdrawn", 60);
    try (Federation.Asking asking = vote.beginAsking()) {
      List.of("North has agreed", "South has agreed", "West has agreed", "East waits")
          .forEach(asking::await);
    }
    String id = vote.shortId();
    Path north = vote.folderAt("North");
    assertTrue(Files.exists(north.resolve("authority.key")));
    Eventually.sees(
        "all to drop it",
        () -> words(HostedSetUp.withdraw(vote.election, OrganiserKey.read(all.key))),
        said -> !said.contains("cannot be reached") && !said.contains("busy"));
    assertFalse(Files.exists(north.resolve("authority.key")));
    assertHolds(id + "  withdrawn", all.at("East", 0, "status"));
    assertHolds("this vote is withdrawn", all.at("East", 1, "agree", id, "--yes"));

    all.setRule("East", "--most-votes=1");
    vote.ask(0);
    assertNotEquals(id, vote.shortId());
    Eventually.says(
        "North refuses: it has set the vote up", () -> words(vote.calls(network).withdraw()));
    assertEquals(VoteFolder.State.RUNNING, at("North", vote).state());
  }

  @Test
  void theRecordsOfErasedVotesAreBoundedToo() throws Exception {
    Vote old = all.vote("Old", 60);
    old.ask(0);
    all.stop(REPLICAS);
    at("East", old).ending().orderErasing();
    Files.write(old.folderAt("East").resolve("record"), new byte[2_000_000]);
    all.setRule("East", "--most-votes=2", "--most-disk=1");
    all.start(List.of("East"));
    old.awaitState("East", "erased");
    // Its folder says so a moment before the service knows.
    all.stop(List.of("East"));
    all.start(List.of("East"));
    try (Federation.Asking asking = all.vote("Next", 60).beginAsking()) {
      asking.await("erased votes fill her disk");
    }
  }

  /** B2702. Members may be voting at the others. */
  @Test
  void aHostThatDropsASignedVoteDoesNotMakeTheOrganiserWithdrawIt() throws Exception {
    Vote vote = all.vote("Signed", 60);
    vote.ask(0);
    String id = vote.shortId();
    all.stop(List.of("West"));
    // As if it had missed the last step, and its operator had then erased it.
    Files.delete(vote.folderAt("West").resolve("election/manifest"));
    at("West", vote).ending().orderErasing();
    all.start(List.of("West"));
    String said = vote.ask(1);
    assertTrue(HostedSetUp.sentRequest(vote.election).isPresent(), said);
    assertEquals(id, vote.shortId());
    assertHolds("West has dropped this vote", said);
  }

  @Test
  void anExtensionNeedsTheOperatorsAndPutsOffErasing() throws Exception {
    Vote vote = all.vote("Extended", 60).open();
    vote.cast(0, vote.code(0), "yes");
    Instant planned = vote.manifest().definition().closes();
    ExtensionCall wish = new ExtensionCall(planned.plus(Duration.ofDays(5)), "A power cut");
    HostCalls calls = vote.calls(network);
    Eventually.says(
        "North refuses: the close can only be moved to a later",
        () -> words(calls.extend(new ExtensionCall(planned, ""))));
    Eventually.says(
        "[North waits for its operator, South waits for its operator, West waits for its operator]",
        () -> words(calls.extend(wish)));
    all.letSleep();
    assertHolds("quorate host extend " + vote.shortId(), all.at("North", 0, "status"));
    assertHolds("A power cut", all.at("North", 0, "extend", vote.shortId(), "--yes"));
    all.at("West", 0, "extend", vote.shortId(), "--decline");
    Eventually.says(
        "[North has approved, South waits for its operator, West has declined]",
        () -> words(calls.extend(wish)));
    assertEquals(planned, at("West", vote).closes());

    all.at("South", 0, "extend", vote.shortId(), "--yes");
    for (String name : Federation.AUTHORITIES) {
      Eventually.sees(name + " to note it", () -> at(name, vote).closes(), wish.closes()::equals);
    }
    assertEquals(vote.request().erases().plus(Duration.ofDays(5)), at("West", vote).ending().day());
    assertHolds("no later close waits", all.at("West", 1, "extend", vote.shortId(), "--yes"));
    all.ahead = Duration.ofDays(4);
    vote.cast(0, vote.code(1), "no");
  }

  @Test
  void aVoteWithNoResultHoldsItsPlaceUntilItIsErasedByHand() throws Exception {
    Vote stuck = all.vote("Stuck", 60).open();
    String id = stuck.shortId();
    all.stop(REPLICAS);
    all.ahead = Duration.ofDays(90);
    List<String> two = List.of("North", "South");
    all.start(two);
    for (String name : two) {
      Eventually.says(
          "erasing is overdue",
          () -> Cli.attempt("host", "status", "--data", all.dir.resolve(name)).out());
    }
    try (Federation.Asking next = all.vote("Next", 91 * 24 * 60).beginAsking()) {
      next.await("North refuses: it hosts up to 1 votes");
    }
    assertHolds("must be erased first", all.at("South", 1, "delete", id, "--yes"));
    all.at("South", 0, "erase", id, "--yes");
    stuck.awaitState("South", "erased");
    assertHolds("knows of no result", all.at("South", 1, "delete", id));
    assertFalse(isErased(stuck, "North"));

    all.stop(two);
    all.ahead = Duration.ofDays(121);
    all.start(two);
    try (Federation.Asking next = all.vote("Later", 122 * 24 * 60).beginAsking()) {
      next.await("North refuses: it hosts up to 1 votes");
    }
    assertFalse(isErased(stuck, "North"));
    all.at("North", 0, "erase", id, "--yes");
    stuck.awaitState("North", "erased");
    assertTrue(isErased(stuck, "North") && isErased(stuck, "South"));

    at("North", stuck).ending().orderDeleting(Instant.now().plus(all.ahead));
    assertTrue(HostFolder.open(all.dir.resolve("North")).announceChange(at("South", stuck)));
    Path folder = stuck.folderAt("North");
    Eventually.holds("its folder is gone", () -> !Files.exists(folder));
  }

  private static boolean isErased(Vote vote, String name) throws IOException {
    return AuthorityKeyring.read(vote.folderAt(name).resolve("authority.key")).secrets().isErased();
  }
}
