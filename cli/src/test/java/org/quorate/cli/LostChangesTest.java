package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.lab.fixture.Cli;

/** The registrar's file is ahead of a board that has lost its last amendments. */
@Timeout(240)
class LostChangesTest extends DeskFixture {
  private void loseTheLog() throws Exception {
    String[] nodes = {"a1", "a2", "a3", "r1", "r2", "r3", "r4"};
    small.stop(nodes);
    for (String node : nodes) {
      Files.move(dir.resolve(node + "-data"), dir.resolve(node + "-lost"));
    }
    small.start(nodes);
    small.startLate();
    small.awaitStatus("Open until");
  }

  /** The board's states may be a moment behind a receipt. */
  private void awaitLookUp(String id, String wanted) {
    String said;
    do {
      said = roll(0, 1, "lookup", id);
    } while (!said.contains(wanted));
  }

  @Test
  void nobodyGetsASecondVoteAndTheCodesThatWentOutCanVote() throws Exception {
    open(1, 10, "");
    List<String> first = codesIn(Files.readString(dir.resolve("codes-1")));
    roll(0, 1, "revoke", "01");
    roll(0, 1, "replace", "02", SITE);
    String third = codesIn(roll(0, 1, "replace", "03", SITE)).getFirst();
    loseTheLog();

    String notes =
        Cli.notesOf(() -> assertHolds("lost the revocation", roll(1, 1, "add", "01", SITE)));
    assertHolds("\"03\" has a change that the board has lost", notes);
    small.vote(0, first.get(0));
    small.vote(0, first.get(1));
    assertHolds("posted again", Cli.notesOf(() -> roll(1, 1, "replace", "03", SITE)));
    small.vote(0, third);

    awaitLookUp("01", " has voted.");
    awaitLookUp("02", " has voted.");
    assertHolds("a member already", roll(1, 1, "add", "01", SITE));
    assertHolds("has voted", Cli.notesOf(() -> roll(1, 1, "replace", "02", SITE)));
    String waiting = roll(0, 1, "waiting");
    assertFalse(waiting.contains("bo@example.org"), waiting);
  }

  @Test
  void oneWhoseOldCodeHasVotedIsNotAddedAgainUnderHerNewId() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "01");
    roll(0, 1, "add", "250", "--name=Ada", "--email=ada@example.org", SITE);
    loseTheLog();
    small.vote(0, codesIn(Files.readString(dir.resolve("codes-1"))).getFirst());
    assertHolds("\"01\"", roll(1, 1, "add", "250", SITE));
  }

  @Test
  void allAreRepeatedInOrderSoThatNoRevokedCodeComesBack() throws Exception {
    open(1, 10, "");
    String strangers = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();
    roll(0, 1, "replace", "02", SITE);
    Object[] replace = {"replace", "01", SITE, "--out", dir.resolve("hers.csv")};
    roll(0, 1, replace);
    roll(0, 1, "revoke", "02");
    loseTheLog();

    refused("lost the revocation", "add", "250", "--name=Bo", "--email=bo@example.org", SITE);
    assertHolds("posted again", Cli.notesOf(() -> roll(1, 1, replace)));
    assertHolds("replaced", small.vote(5, strangers));
    small.vote(0, codesIn(Files.readString(dir.resolve("hers.csv"))).getFirst());
    awaitLookUp("02", "it was revoked");
  }

  @Test
  void theSameCommandWorksThoughItsFileIsThere() throws Exception {
    open(1, 10, "");
    Object[] replace = {"replace", "01", SITE, "--out", dir.resolve("hers.csv")};
    roll(0, 1, replace);
    loseTheLog();
    assertHolds("posted again", Cli.notesOf(() -> roll(1, 1, replace)));
    small.vote(0, codesIn(Files.readString(dir.resolve("hers.csv"))).getFirst());
  }

  @Test
  void anAdditionAfterARevokedCodeThatHasVotedWaitsForTheRegistrarsWord() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "01");
    Object[] add = {"add", "250", "--name=Ada", "--email=ada@example.net", SITE};
    String added = codesIn(roll(0, 1, add)).getFirst();
    roll(0, 1, "replace", "02", SITE);
    loseTheLog();
    small.vote(0, codesIn(Files.readString(dir.resolve("codes-1"))).getFirst());
    awaitLookUp("01", " has voted.");

    assertHolds("posted again", Cli.notesOf(() -> roll(1, 1, "replace", "02", SITE)));
    refused("--another-person", add);
    refused("--another-person", "replace", "250", SITE);
    Object[] another = with(new Object[] {"--another-person"}, add);
    assertHolds("posted again", Cli.notesOf(() -> roll(1, 1, another)));
    small.vote(0, added);
  }

  @Test
  void soDoesOneBeforeIt() throws Exception {
    open(1, 10, "");
    Object[] add = {"add", "250", "--name=Ada", "--email=ada@example.net", SITE};
    roll(0, 1, add);
    roll(0, 1, "revoke", "01");
    loseTheLog();
    small.vote(0, codesIn(Files.readString(dir.resolve("codes-1"))).getFirst());
    awaitLookUp("01", " has voted.");
    assertHolds("--another-person", roll(0, 1, "lookup", "250"));
    refused("--another-person", add);
  }

  @Test
  void oneWhoseAdditionIsHeldBackIsNotSaidToStandAsBefore() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "01");
    roll(0, 1, "revoke", "02");
    roll(0, 1, "add", "02", SITE);
    loseTheLog();
    small.vote(0, codesIn(Files.readString(dir.resolve("codes-1"))).getFirst());
    awaitLookUp("01", " has voted.");
    assertHolds("but not her new code", Cli.notesOf(() -> roll(1, 1, "revoke", "02")));
  }

  @Test
  void twoRegistrarsRepeatAllOfHerChangesInOneRequest() throws Exception {
    open(2, 10, "");
    Object[] replace = {"replace", "01", SITE, "--request", dir.resolve("request")};
    Object[] revoke = {"revoke", "01", "--request", dir.resolve("request")};
    roll(3, 1, replace);
    roll(0, 2, replace);
    awaitLookUp("01", "a new code");
    roll(0, 1, replace);
    roll(3, 1, revoke);
    roll(0, 2, revoke);
    awaitLookUp("01", "it was revoked");
    loseTheLog();
    roll(3, 1, revoke);
    assertHolds("posted again", Cli.notesOf(() -> roll(1, 2, revoke)));
    awaitLookUp("01", "it was revoked");
  }

  @Test
  void twoRegistrarsPostALostChangeAgainTogether() throws Exception {
    open(2, 10, "");
    Object[] revoke = {"revoke", "01", "--request", dir.resolve("request")};
    roll(3, 1, revoke);
    roll(0, 2, revoke);
    awaitLookUp("01", "it was revoked");
    loseTheLog();
    roll(3, 1, revoke);
    assertHolds("posted again", Cli.notesOf(() -> roll(1, 2, revoke)));
    assertHolds("it was revoked", roll(0, 1, "lookup", "01"));
  }
}
