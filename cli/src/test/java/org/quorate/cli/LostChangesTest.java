package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.CounterFileNames;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;

/** The registrar's file is ahead of a board that has lost its last amendments. */
@Timeout(240)
class LostChangesTest extends RestoreFixture {
  /** The operators go on without the journal, which the authorities get back only afterwards. */
  private void loseTheLog() throws Exception {
    small.stop(REPLICAS);
    small.stop(AUTHORITIES);
    for (String authority : AUTHORITIES) {
      Files.move(journalsOf(authority), dir.resolve(authority + "-journals"));
    }
    loseMachines(AUTHORITIES);
    startEmpty();
    for (String replica : REPLICAS) {
      restore(0, replica, "--yes", "--without=registrar");
    }
    small.stop(AUTHORITIES);
    for (String authority : AUTHORITIES) {
      lose(journalsOf(authority));
      Files.move(dir.resolve(authority + "-journals"), journalsOf(authority));
    }
    small.start(AUTHORITIES);
    startRestored();
  }

  private Path journalsOf(String authority) {
    return dir.resolve(authority + "-data/journals");
  }

  private void assertLookUp(String id, String wanted) {
    assertHolds(wanted, roll(0, 1, "lookup", id));
  }

  private String notes() {
    return Cli.notesOf(() -> roll(0, 1, "waiting"));
  }

  @Test
  void aRevocationIsRestoredThoughEveryDataFolderIsLost() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "01");
    Path kept =
        dir.resolve("a2.key.signed")
            .resolve(CounterFileNames.of("head", ElectionFolder.readManifest(small.election)));
    Eventually.holds("a head beside the keys", () -> kept.toFile().length() > 0);
    small.stop(REPLICAS);
    small.stop(AUTHORITIES);
    for (String authority : AUTHORITIES) {
      lose(dir.resolve(authority + "-data"));
    }
    small.start(AUTHORITIES);
    startEmpty();

    restoreAll(2, "--yes", "--without=registrar");
    small.vote(5, firstCode(0));
  }

  @Test
  void aRevokedCodeThatHasVotedIsAlwaysReported() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "01");
    loseTheLog();
    assertHolds("\"01\"", notes());
    small.vote(0, firstCode(0));
    assertLookUp("01", " has voted.");
    assertHolds("\"01\"", notes());
    small.ahead = Duration.ofMinutes(90);
    small.awaitStatus("authorities have opened");
    assertHolds("\"01\"", notes());
  }

  @Test
  void aBallotIsNotTakenForThatOfTheNewcomerWhoHasHerId() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "02");
    Object[] add = {"add", "02", "--name=Newcomer", "--email=new@example.org", SITE};
    String hers = codesIn(roll(0, 1, add)).getFirst();
    loseTheLog();
    small.vote(0, firstCode(1));
    String said = roll(0, 1, "lookup", "02");
    assertHolds("Newcomer", said);
    assertFalse(said.contains("\", has voted"), said);
    assertHolds("--another-person", said);
    roll(0, 1, "repost", "--another-person=02");
    assertHolds("has not voted", roll(0, 1, "lookup", "02"));
    small.vote(0, hers);
  }

  @Test
  void nobodyGetsASecondVoteAndTheCodesThatWentOutCanVote() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "01");
    roll(0, 1, "replace", "02", SITE);
    String third = codesIn(roll(0, 1, "replace", "03", SITE)).getFirst();
    loseTheLog();

    assertHolds("\"03\"", notes());
    refused("roll repost", "add", "01", SITE);
    refused("roll repost", "replace", "03", SITE);
    small.vote(0, firstCode(0));
    small.vote(0, firstCode(1));
    assertHolds("Posted again: 1.", roll(0, 1, "repost"));
    small.vote(0, third);

    assertLookUp("01", " has voted.");
    assertLookUp("02", " has voted.");
    assertHolds("a member already", roll(1, 1, "add", "01", SITE, "--another-person"));
    assertHolds("has voted", Cli.notesOf(() -> roll(1, 1, "replace", "02", SITE)));
    String waiting = roll(0, 1, "waiting");
    assertFalse(waiting.contains("bo@example.org"), waiting);
  }

  @Test
  void allAreRepeatedSoThatNoRevokedCodeComesBack() throws Exception {
    open(1, 10, "");
    String strangers = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();
    roll(0, 1, "replace", "02", SITE);
    roll(0, 1, "replace", "01", SITE, "--out", dir.resolve("hers.csv"));
    roll(0, 1, "revoke", "02");
    loseTheLog();

    refused("roll repost", "add", "250", "--name=Bo", "--email=bo@example.org", SITE);
    assertHolds("Posted again: 4.", roll(0, 1, "repost"));
    assertHolds("replaced", small.vote(5, strangers));
    small.vote(0, codesIn(Files.readString(dir.resolve("hers.csv"))).getFirst());
    assertLookUp("02", "it was revoked");
    assertFalse(notes().contains("lost"));
  }

  /** One was added before the revocation, and one after it. */
  @Test
  void onceARevokedCodeHasVotedEveryAdditionWaitsForTheRegistrarsWord() throws Exception {
    open(1, 10, "");
    String before = codesIn(roll(0, 1, "add", "249", "--name=Ann", SITE)).getFirst();
    roll(0, 1, "revoke", "01");
    String after = codesIn(roll(0, 1, "add", "250", "--name=Ada", SITE)).getFirst();
    roll(0, 1, "replace", "02", SITE);
    loseTheLog();
    small.vote(0, firstCode(0));

    assertHolds("Posted again: 1.", roll(1, 1, "repost"));
    assertHolds("--another-person", roll(0, 1, "lookup", "249"));
    refused("--another-person", "replace", "250", SITE);
    refused("--another-person", "add", "251", "--name=Al", SITE);
    refused("no lost addition", "repost", "--another-person=03");
    assertHolds("Posted again: 1.", roll(1, 1, "repost", "--another-person=250"));
    small.vote(0, after);
    CredentialStates states = small.states();
    Manifest manifest = ElectionFolder.readManifest(small.election);
    assertFalse(states.activated().get(Credential.parse(manifest, before).member()));
  }

  @Test
  void aChangeOfIdIsLostWholeOrNotAtAll() throws Exception {
    open(1, 10, "");
    roll(0, 1, "replace", "01", "--new-id=N1", SITE);
    loseTheLog();
    small.vote(0, firstCode(0));
    assertLookUp("N1", " has voted.");
    assertHolds("Posted again: 0.", roll(0, 1, "repost"));
    assertTrue(small.states().activated().isEmpty());
    refused("a member already", "add", "N1", SITE);
  }

  /** Registrar 2 has sent out her half of the spare, which registrar 1 never saw logged. */
  @Test
  void aSpareThatTheSecondRegistrarHasUsedIsNotRequestedAgain() throws Exception {
    open(2, 10, "");
    Object[] first = {"replace", "01", SITE, "--request", dir.resolve("request")};
    roll(3, 1, first);
    roll(0, 2, first);
    loseTheLog();
    small.vote(
        0, firstCode(0) + " " + codesIn(Files.readString(dir.resolve("codes-2"))).getFirst());
    Object[] second = {"replace", "02", SITE, "--request", dir.resolve("request")};
    roll(3, 1, second);
    roll(0, 2, second);
    roll(0, 1, second);
  }

  /** A request that registrar 2 must refuse would bar every other change to that member. */
  @Test
  void norIsItRequestedWhenNoOtherSpareIsLeft() throws Exception {
    open(2, 1, "");
    Object[] first = {"replace", "01", SITE, "--request", dir.resolve("request")};
    roll(3, 1, first);
    roll(0, 2, first);
    loseTheLog();
    small.vote(
        0, firstCode(0) + " " + codesIn(Files.readString(dir.resolve("codes-2"))).getFirst());
    assertHolds(
        "no spare codes left",
        roll(1, 1, "replace", "02", SITE, "--request", dir.resolve("request")));
    Object[] revoke = {"revoke", "02", "--request", dir.resolve("request")};
    roll(3, 1, revoke);
    roll(0, 2, revoke);
    assertLookUp("02", "it was revoked");
  }

  /** Registrar 1 has not yet seen the second change logged. */
  @Test
  void theSecondOfTwoRegistrarsRepeatsAllOfHerChanges() throws Exception {
    open(2, 10, "");
    Object[] replace = {"replace", "01", SITE, "--request", dir.resolve("request")};
    Object[] revoke = {"revoke", "01", "--request", dir.resolve("request")};
    roll(3, 1, replace);
    roll(0, 2, replace);
    assertLookUp("01", "a new code");
    roll(0, 1, replace);
    roll(3, 1, revoke);
    roll(0, 2, revoke);
    loseTheLog();

    assertHolds("Posted again: 2.", roll(0, 2, "repost"));
    assertLookUp("01", "it was revoked");
  }
}
