package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.Futures;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;

/** A board is restored from a copy that lacks the registrar's last amendments. */
@Timeout(240)
class RestoredRollTest extends RestoreFixture {
  @Test
  void noRevokedCodeVotesAndEveryNewOneDoes() throws Exception {
    open(1, 10, "");
    String married = codesIn(roll(0, 1, "add", "N1", "--name=Married", SITE)).getFirst();
    mirror("copy", 2);
    assertHolds("can still take", restore(1, "r1", from("copy")));
    roll(0, 1, "revoke", "01");
    roll(0, 1, "revoke", "02");
    String newcomer = codesIn(roll(0, 1, "add", "02", "--name=Newcomer", SITE)).getFirst();
    loseDisksUnseen();

    restoreAll(5, from("copy"));

    small.vote(5, firstCode(0));
    small.vote(5, firstCode(1));
    small.vote(0, married);
    small.vote(0, newcomer);
    assertFalse(Cli.notesOf(() -> roll(0, 1, "waiting")).contains("lost"));
  }

  /**
   * B1304, B1427, B1429, B1550, B1707, B1709 and B1791: her newest file and an authority are lost
   * too. The copy has some of the changes, and her backup has none.
   */
  @Test
  void anOldCopyOfHerFileGoesOnAndNobodyHasTwoCodes() throws Exception {
    open(1, 10, "");
    backUp(1);
    String second = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();
    roll(0, 1, "revoke", "03");
    mirror("copy", 3);
    String third = codesIn(roll(0, 1, "replace", "01", SITE, "--email=new@example.org")).getFirst();
    String withdrawn = codesIn(roll(0, 1, "replace", "02", SITE)).getFirst();
    roll(0, 1, "revoke", "02");
    String again = codesIn(roll(0, 1, "add", "02", SITE)).getFirst();
    String newcomer = codesIn(roll(0, 1, "add", "N1", "--name=Newcomer", SITE)).getFirst();
    lose(secret(1));
    loseDisksUnseen();
    loseMachines("a2");

    restoreAll(8, from("copy"));

    for (String revoked : List.of(firstCode(0), firstCode(1), firstCode(2), second, withdrawn)) {
      small.vote(5, revoked);
    }
    assertHolds("a member already", roll(1, 0, "add", "N1", "--name=Newcomer", SITE));
    String fourth = codesIn(roll(0, 0, "replace", "04", SITE)).getFirst();
    for (String code : List.of(third, again, newcomer, fourth)) {
      small.vote(0, code);
    }
    assertEquals(6, small.states().activated().cardinality());
  }

  /**
   * B976 and B1080: registrar 1 has not seen the last changes logged, registrar 2 has not signed
   * another, and her file is lost.
   */
  @Test
  void twoRegistrarsTakeNoPart() throws Exception {
    open(2, 10, "");
    mirror("copy", 1);
    backUp(2);
    roll(3, 1, "revoke", "03", "--request", dir.resolve("unsigned"));
    Object[] revoke = {"revoke", "02", "--request", dir.resolve("revocation")};
    Object[] rename = {"replace", "01", "--new-id=N1", SITE, "--request", dir.resolve("request")};
    for (Object[] change : List.of(revoke, rename)) {
      roll(3, 1, change);
      roll(0, 2, change);
    }
    lose(secret(2));
    loseDisksUnseen();

    restoreAll(3, from("copy"));

    assertEquals(1, codesIn(roll(0, 1, rename)).size());
    assertEquals(2, small.states().revoked().cardinality());
    assertHolds("has not voted", roll(0, 0, "lookup", "N1"));
  }

  @Test
  void theJournalOutlastsTheLossOfEveryAuthorityInTurn() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    backUp(1);
    String hers = codesIn(roll(0, 1, "add", "N1", "--name=Newcomer", SITE)).getFirst();
    lose(secret(1));
    for (String authority : AUTHORITIES) {
      loseMachines(authority);
      Eventually.holds(authority + " is healthy", () -> isHealthy(authority));
    }
    loseDisksUnseen();

    restoreAll(2, from("copy"));

    assertHolds("Newcomer", roll(0, 0, "lookup", "N1"));
    small.vote(0, hers);
  }

  private boolean isHealthy(String authority) throws IOException {
    Definition definition = ElectionFolder.readManifest(small.election).definition();
    Endpoint counter = Endpoints.counter(definition, 1 + List.of(AUTHORITIES).indexOf(authority));
    Duration limit = Duration.ofSeconds(30);
    try (Network network = HttpNetwork.client(1)) {
      return Futures.awaitIo(network.send(counter, Request.get("/health"), limit), limit).status()
          == 200;
    }
  }

  /** B968: only a replica has seen the change, which came after the board had stopped once. */
  @Test
  void anAmendmentThatOneReplicaStillHasIsTheVeryEntry() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "03");
    mirror("copy", 2);
    small.stop(REPLICAS);
    small.start(REPLICAS);
    small.awaitStatus("Open until");
    roll(0, 1, "revoke", "01");
    mirror("later", 3);
    small.stop("r1", "r2", "r3");

    String gone = "--without=replica-1,replica-2,replica-3";
    assertHolds("Restored 3 entries", restore(0, "r1", from("copy"), gone));
  }

  /** B5: a counter answers every question, but cannot keep the note of the restore. */
  @Test
  void noFolderIsRestoredUntilEachCounterHasNotedItOrIsNamed() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    small.stop(REPLICAS);
    Files.createDirectories(dir.resolve("a2-data/restored-1/in-the-way"));
    Object[] options = {
      from("copy"), "--wait=0", "--without=replica-1,replica-2,replica-3,replica-4"
    };

    assertHolds("--without authority-2,", restore(1, "r1", options));
    assertFalse(Files.exists(dir.resolve("r1-new/sequencer")));
    restore(0, "r1", with(options, "--without=authority-2", "--era=1"));
  }

  /** B5: her whole machine is lost after a first restore. */
  @Test
  void theCountersRememberTheRoundOfAnEarlierRestore() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    small.stop(REPLICAS);
    Object[] options = {from("copy"), "--without=replica-1,replica-2,replica-3,replica-4"};
    restore(0, "r1", options);
    lose(dir.resolve("r1-new"));
    Files.delete(small.election.resolve("restored-1"));

    assertHolds("--era 1", restore(1, "r1", options));
    assertHolds("era 1", restore(0, "r1", with(options, "--era=1")));
  }
}
