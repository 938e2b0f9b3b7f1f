package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.lab.fixture.Cli;

/** {@code roll replace --new-id}. */
@Timeout(240)
class NewIdTest extends DeskFixture {
  @Test
  void sheKeepsHerDetailsAndOneAmendmentMovesHerVote() throws Exception {
    open(1, 10, "");
    String code = codesIn(roll(0, 1, "replace", "01", "--new-id=N1", SITE)).getFirst();
    CredentialStates states = small.states();
    assertEquals(1, states.revoked().cardinality());
    assertEquals(1, states.activated().cardinality());
    assertHolds("has the id \"N1\" now", roll(0, 1, "lookup", "01"));
    String waiting = roll(0, 1, "waiting");
    assertHolds("\"N1\",\"Ada\",\"ada@example.org\"", waiting);
    assertFalse(waiting.contains("\"01\""), waiting);

    refused("has the id \"N1\" now", "add", "01", "--name=Other", SITE);
    refused("has the id \"N1\" now", "revoke", "01");
    refused("has the id \"N1\" now", "replace", "01", "--new-id=N2", SITE);
    small.vote(5, firstCode(0));
    small.vote(0, code);
    roll(0, 1, "add", "01", "--name=Other", "--another-person", SITE);
    assertHolds("has not voted", roll(0, 1, "lookup", "01"));
    assertHolds("has voted", roll(0, 1, "lookup", "N1"));
  }

  @Test
  void herOldIdGetsHerNoSecondCode() throws Exception {
    open(1, 10, "");
    roll(0, 1, "replace", "01", "--new-id=N1", SITE);
    refused("has the id \"N1\" now", "add", "1", SITE);
    roll(0, 1, "replace", "N1", "--new-id=01", SITE);
    assertHolds("has not voted", roll(0, 1, "lookup", "01"));
  }

  @Test
  void theNextHolderOfHerOldIdInheritsNothing() throws Exception {
    open(1, 10, "");
    roll(0, 1, "replace", "01", "--new-id=N1", SITE);
    Path codes = dir.resolve("new.csv");
    refused("has the id \"N1\" now", "add", "01", SITE);
    roll(0, 1, "add", "01", "--another-person", SITE, "--out", codes);
    assertFalse(Files.readString(codes).contains("ada@example.org"), Files.readString(codes));
  }

  @Test
  void herFirstIdLeadsToHerAndNotToTheNextHolderOfHerSecond() throws Exception {
    open(1, 10, "");
    roll(0, 1, "replace", "01", "--new-id=N1", SITE);
    roll(0, 1, "replace", "N1", "--new-id=N2", SITE);
    refused("has the id \"N2\" now", "add", "N1", SITE);
    roll(0, 1, "add", "N1", "--name=Other", "--another-person", SITE);
    assertHolds("has the id \"N2\" now", roll(0, 1, "lookup", "01"));
    refused("has the id \"N2\" now", "replace", "01", "--new-id=N1", SITE);
  }

  @Test
  void aRefusalLeavesHerIdAsItWas() throws Exception {
    open(1, 1, "");
    small.vote(0, firstCode(2));
    List<String> before = linesOf(secret(1));
    assertHolds("has voted", Cli.notesOf(() -> roll(1, 1, "replace", "03", "--new-id=N3", SITE)));
    assertEquals(before, linesOf(secret(1)));
    refused("a member already", "replace", "01", "--new-id=02", SITE);
    refused("a member already", "replace", "01", "--new-id=2", SITE);
    refused("the id that she has", "replace", "01", "--new-id=01", SITE);
    refused("no member", "replace", "09", "--new-id=N9", SITE);
    refused(
        "one member",
        "replace",
        "--list",
        small.members,
        "--new-id=N1",
        SITE,
        "--out",
        dir.resolve("new.csv"));
    roll(0, 1, "replace", "01", "--new-id=1", SITE);
    refused("no spare codes", "replace", "02", "--new-id=N2", SITE);
  }
}
