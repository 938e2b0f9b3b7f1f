package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.testing.Eventually;
import org.quorate.base.testing.KnownBug;
import org.quorate.client.orders.AmendmentList;
import org.quorate.client.reading.LastEntries;
import org.quorate.election.CounterFileNames;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.Credential;
import org.quorate.tlog.Policy;

/** A board is restored from a copy that lacks the registrar's last amendments. */
@Timeout(240)
class RestoredRollTest extends RestoreFixture {
  @Test
  void noRevokedCodeVotesAndEveryNewOneDoes() throws Exception {
    open(1, 10, "");
    mirror("earlier", 1);
    String married = codesIn(roll(0, 1, "add", "N1", "--name=Married", SITE)).getFirst();
    mirror("copy", 2);
    small.stop("a1", "a2", "a3");
    assertHolds("can still take", export(1, 1, "copy", "early"));
    roll(0, 1, "revoke", "01");
    roll(0, 1, "revoke", "02");
    String newcomer = codesIn(roll(0, 1, "add", "02", "--name=Newcomer", SITE)).getFirst();
    loseDisks();

    assertHolds("roll export", restore(1, "r1"));
    export(0, 1, "earlier", "stale");
    assertHolds("another copy", restore(1, "r1", list("stale")));
    export(0, 1, "copy", "list");
    byte[] bytes = Files.readAllBytes(dir.resolve("list"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(dir.resolve("damaged"), bytes);
    assertHolds("cannot use", restore(1, "r1", list("damaged")));

    restoreAll(5, list("list"));
    small.vote(5, firstCode(0));
    small.vote(5, firstCode(1));
    small.vote(0, married);
    small.vote(0, newcomer);
    assertFalse(Cli.notesOf(() -> roll(0, 1, "waiting")).contains("lost"));
  }

  @Test
  void anOldCopyOfHerFileNeedsTheOperatorsWordAndTheLossIsReported() throws Exception {
    open(1, 10, "");
    Files.copy(secret(1), secret(0), StandardCopyOption.COPY_ATTRIBUTES);
    roll(0, 1, "revoke", "03");
    mirror("copy", 2);
    small.stop("a1", "a2", "a3");
    roll(0, 1, "revoke", "01");
    loseDisks();
    export(0, 0, "copy", "list");
    assertHolds("old copy", restore(1, "r1", list("list")));
    restoreAll(2, list("list"), "--registrar-file-lost");
    assertHolds("\"01\"", Cli.notesOf(() -> roll(0, 1, "waiting")));
  }

  /**
   * Registrar 1 has not yet seen the last change logged, and registrar 2 has not signed another.
   */
  @Test
  void twoRegistrarsEachGiveTheirList() throws Exception {
    open(2, 10, "");
    mirror("copy", 1);
    small.stop("a1", "a2", "a3");
    roll(3, 1, "revoke", "03", "--request", dir.resolve("unsigned"));
    Object[] rename = {"replace", "01", "--new-id=N1", SITE, "--request", dir.resolve("request")};
    roll(3, 1, rename);
    roll(0, 2, rename);
    loseDisks();
    for (int k : List.of(1, 2)) {
      export(0, k, "copy", "list-" + k);
    }
    assertHolds("registrar 2", restore(1, "r1", list("list-1")));
    assertHolds("twice", restore(1, "r1", list("list-1"), list("list-1")));
    restoreAll(2, list("list-2"), list("list-1"));
    assertEquals(1, codesIn(roll(0, 1, rename)).size());
    assertEquals(1, small.states().revoked().cardinality());
    assertHolds("has not voted", roll(0, 2, "lookup", "N1"));
  }

  /** Her backup is as old as the copy, so only a node that saw the revocation can tell. */
  @Test
  void aBackupAsOldAsTheCopyIsRefusedWhileAnyNodeRemembersMore() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    Files.copy(secret(1), secret(0));
    roll(0, 1, "revoke", "01");
    small.awaitStatus("Open until");
    small.stop("r1", "r2", "r3");
    export(0, 0, "copy", "list", "--wait=1");
    assertHolds("her newest file", restore(1, "r1", list("list")));
  }

  /**
   * The limit of B766: her backup gives the very amendments that were all before the revocation.
   */
  @Test
  void aRevocationThatNoReachableNodeOrFileHoldsIsLostUntilHerNewestFileIsFound() throws Exception {
    open(1, 10, "");
    // A board that stops before its first block would need another late start.
    roll(0, 1, "revoke", "03");
    mirror("copy", 2);
    Files.copy(secret(1), secret(0));
    small.stop(REPLICAS);
    export(0, 1, "copy", "complete", "--wait=1");
    small.start(REPLICAS);
    small.awaitStatus("Open until");
    small.stop("a1", "a2", "a3");
    roll(0, 1, "revoke", "01");
    loseDisks();

    export(0, 0, "copy", "list");
    assertEquals(amendmentsIn("complete"), amendmentsIn("list"));
    restoreAll(2, list("list"));
    small.vote(0, firstCode(0));
    assertHolds("the code has voted", Cli.notesOf(() -> roll(0, 1, "waiting")));
  }

  /** Registrar 1 knows only that she asked, so the operators are told to find out. */
  @Test
  void aRequestThatTheSecondRegistrarsBackupLacksIsReported() throws Exception {
    open(2, 10, "");
    mirror("copy", 1);
    Files.copy(secret(2), secret(0));
    small.stop("a1", "a2", "a3");
    Object[] revoke = {"revoke", "01", "--request", dir.resolve("request")};
    roll(3, 1, revoke);
    roll(0, 2, revoke);
    loseDisks();
    export(0, 1, "copy", "list-1");
    assertHolds("no change", export(0, 0, "copy", "list-2"));
    assertHolds("\"01\"", export(0, 2, "copy", "newest"));
    assertHolds(
        "only one registrar's list has: 1", restore(0, "r1", list("list-1"), list("list-2")));
  }

  /** B968: no node that saw the revocation has kept its disk. */
  @Test
  void aListFromBeforeTheBoardsReturnIsRefused() throws Exception {
    open(1, 10, "");
    roll(0, 1, "revoke", "03");
    mirror("copy", 2);
    small.stop("r3", "r4");
    Eventually.holds(
        "an export while two replicas have no quorum",
        () ->
            Cli.attempt(
                        "roll",
                        "export",
                        "--election",
                        small.election,
                        "--secret",
                        secret(1),
                        "--from",
                        dir.resolve("copy"),
                        "--out",
                        dir.resolve("marked"))
                    .status()
                == 0);
    small.stop("r1", "r2");
    assertHolds("will refuse", Cli.notesOf(() -> export(0, 1, "copy", "unmarked", "--wait=1")));
    small.start(REPLICAS);
    small.awaitStatus("Open until");
    small.stop("a1", "a2", "a3");
    roll(0, 1, "revoke", "01");
    loseDisks();

    assertHolds("may lack later amendments", restore(1, "r1", list("marked")));
    assertHolds("may lack later amendments", restore(1, "r1", list("unmarked")));
    export(0, 1, "copy", "newest");
    assertHolds("Restored 3 entries", restore(0, "r1", list("newest")));
  }

  private List<Amendment> amendmentsIn(String list) throws IOException {
    ElectionFolder folder = ElectionFolder.open(small.election);
    return AmendmentList.read(dir.resolve(list), folder.manifest(), folder).amendments().stream()
        .map(AmendmentList.Signed::amendment)
        .toList();
  }

  /** B976: the first registrar's file is the only copy, and it lacks the second's signature. */
  @Test
  void aRevocationThatHerBackupLacksIsSignedAgainOnHerWord() throws Exception {
    open(2, 10, "");
    mirror("copy", 1);
    Files.copy(secret(2), secret(0));
    small.stop("a1", "a2", "a3");
    Object[] revoke = {"revoke", "01", "--request", dir.resolve("request")};
    roll(3, 1, revoke);
    roll(0, 2, revoke);
    loseDisks();
    // B1080: she has not seen how it ended.
    assertHolds("The change for \"01\" was interrupted", export(0, 1, "copy", "list-1"));
    assertHolds("no code of", export(1, 0, "copy", "list-2", "--revoked=nobody"));
    export(0, 0, "copy", "list-2", "--revoked=01");
    restoreAll(2, list("list-1"), list("list-2"));
    assertEquals(1, small.states().revoked().cardinality());
  }

  /** B5: her whole machine is lost after a first restore. */
  @Test
  void theCountersRememberTheRoundOfAnEarlierRestore() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    small.stop(REPLICAS);
    restore(0, "r1", "--registrar-file-lost");
    Files.move(dir.resolve("r1-new"), dir.resolve("r1-first"));
    Files.delete(small.election.resolve("restored-1"));
    assertHolds("--era 1", restore(1, "r1", "--registrar-file-lost"));
    assertHolds("era 1", restore(0, "r1", "--registrar-file-lost", "--era=1"));
  }

  /** B1304: her backup lacks a new code that the copy has, and both lack the next one. */
  @Test
  void aNamedMemberLosesHerCodeInTheCopyAndNobodyGetsHerLostOne() throws Exception {
    open(1, 10, "");
    Files.copy(secret(1), secret(0));
    String second = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();
    mirror("copy", 2);
    small.stop("a1", "a2", "a3");
    String third = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();
    loseDisks();
    assertHolds("leave her out", export(1, 0, "copy", "list", "--revoked=01"));
    assertHolds("takes \"01\"", export(0, 0, "copy", "list", "--revoked=01"));
    restoreAll(3, list("list"), "--registrar-file-lost");
    small.vote(5, second);
    assertNotEquals(third, codesIn(roll(0, 0, "replace", "02", SITE)).getFirst());
  }

  @Test
  void aReplacementThatOnlyTheFirstRegistrarHasIsPutBack() throws Exception {
    open(2, 10, "");
    mirror("copy", 1);
    Files.copy(secret(2), secret(0));
    small.stop("a1", "a2", "a3");
    Object[] replace = {"replace", "01", SITE, "--request", dir.resolve("request")};
    roll(3, 1, replace);
    roll(0, 2, replace);
    roll(0, 1, replace);
    loseDisks();
    export(0, 1, "copy", "list-1");
    export(0, 0, "copy", "list-2");
    assertHolds(
        "Restored 2 entries",
        restore(0, "r1", list("list-1"), list("list-2"), "--registrar-file-lost"));
  }

  /** B1304, B1427 and B1429: only she remembers the last changes. */
  @Test
  void aReplacementThatSheRemembersIsMadeAgainAndNoLostCodeVotes() throws Exception {
    open(1, 10, "");
    Files.copy(secret(1), secret(0));
    String kept = codesIn(roll(0, 1, "replace", "02", SITE)).getFirst();
    roll(0, 1, "revoke", "03");
    mirror("copy", 3);
    small.stop("a1", "a2", "a3");
    String newcomers = codesIn(roll(0, 1, "add", "N1", "--name=Newcomer", SITE)).getFirst();
    String lost = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();
    loseDisks();
    assertHolds("a restore keeps it", export(1, 0, "copy", "list", "--revoked=02"));
    assertHolds("off the roll already", export(1, 0, "copy", "list", "--revoked=03"));
    export(0, 0, "copy", "list", "--replaced=01");
    export(0, 0, "copy", "list", "--replaced=01");
    restoreAll(4, list("list"));
    small.vote(5, firstCode(0));
    small.vote(0, kept);
    for (String id : List.of("01", "04")) {
      String code = codesIn(roll(0, 0, "replace", id, SITE)).getFirst();
      assertFalse(List.of(newcomers, lost).contains(code), "two members hold one code");
      small.vote(0, code);
    }
    assertEquals(3, small.states().activated().cardinality());
  }

  @Test
  void twoRegistrarsOnBackupsMakeAReplacementAgain() throws Exception {
    open(2, 10, "");
    mirror("copy", 1);
    small.stop("a1", "a2", "a3");
    loseDisks();
    export(0, 1, "copy", "list-1", "--replaced=01", "--revoked=02");
    assertHolds("registrar 1's list", export(1, 2, "copy", "list-2", "--replaced=01"));
    Object[] recalled = {"--replaced=01", "--request", dir.resolve("list-1")};
    assertHolds("was taken off the roll", export(1, 2, "copy", "list-2", recalled));
    export(0, 2, "copy", "list-2", recalled);
    restoreAll(3, list("list-1"), list("list-2"));
    assertEquals(2, small.states().revoked().cardinality());
    Object[] replace = {"replace", "01", SITE, "--request", dir.resolve("request")};
    roll(3, 1, replace);
    assertEquals(1, codesIn(roll(0, 2, replace)).size());
    assertEquals(1, codesIn(roll(0, 1, replace)).size());
  }

  /** Only a replica has seen the lost change, and her old copy makes it again. */
  @Test
  void aRevocationThatSheRemembersIsTheVeryEntryThatWasLost() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    Files.copy(secret(1), secret(0));
    small.stop(AUTHORITIES);
    roll(0, 1, "revoke", "01");
    mirror("later", 2);
    small.stop("r1", "r2", "r3");
    export(0, 0, "copy", "list", "--revoked=01", "--wait=1");
    assertHolds("Restored 2 entries", restore(0, "r1", list("list"), "--registrar-file-lost"));
  }

  private Path lastEntriesIn(String folder) throws IOException {
    Manifest manifest = ElectionFolder.readManifest(small.election);
    return dir.resolve(folder).resolve(CounterFileNames.of("last-entries", manifest));
  }

  /** Every counter has counted so many entries. */
  private void awaitCounted(int entries) throws IOException {
    Policy policy = ElectionFolder.readManifest(small.election).policy();
    for (String authority : AUTHORITIES) {
      Path file = lastEntriesIn(authority + "-data");
      Eventually.holds(file + " is written", () -> Files.exists(file));
      Eventually.sees(
          "the last entries of " + authority,
          () -> LastEntries.decode(policy, Files.readAllBytes(file)).head().size(),
          size -> size == entries);
    }
  }

  /** B1550: no list has the lost changes, and the authorities have seen them. */
  @Test
  void aReplacementThatSheRemembersIsRestoredThoughANodeSawTheLostOne() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    Files.copy(secret(1), secret(0));
    String lost = codesIn(roll(0, 1, "replace", "01", SITE, "--email=new@example.org")).getFirst();
    String forgotten = codesIn(roll(0, 1, "replace", "02", SITE)).getFirst();
    String newcomers = codesIn(roll(0, 1, "add", "N1", "--name=Newcomer", SITE)).getFirst();
    roll(0, 1, "revoke", "03");
    awaitCounted(5);
    loseDisks();
    for (int run = 0; run < 2; run++) {
      export(0, 0, "copy", "list", "--replaced=01", "--revoked=03");
    }
    assertHolds("old copy", restore(1, "r1", list("list")));
    restoreReplicas(6, list("list"), "--registrar-file-lost");
    small.awaitStatus("Open until");

    for (String revoked : List.of(firstCode(0), firstCode(1), firstCode(2), lost)) {
      small.vote(5, revoked);
    }
    small.vote(0, forgotten);
    small.vote(0, codesIn(roll(0, 0, "replace", "01", SITE)).getFirst());
    assertHolds("old copy", roll(1, 0, "add", "N1", "--name=Newcomer", SITE));
    int spare = Credential.parse(ElectionFolder.readManifest(small.election), newcomers).member();
    roll(0, 0, "correct", "N1", "--name=Newcomer", "--spare=" + spare);
    roll(0, 0, "revoke", "N1");
    small.vote(5, newcomers);
  }

  /** The authorities saw her new code, and not its revocation. */
  @Test
  void aNamedMemberLosesTheCodeThatACounterGivesBack() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    Files.copy(secret(1), secret(0));
    String second = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();
    awaitCounted(2);
    small.stop(AUTHORITIES);
    roll(0, 1, "revoke", "01");
    loseDisks();
    // B1707.
    export(0, 0, "copy", "early", "--revoked=01");
    small.start(AUTHORITIES);
    assertHolds("different counters", restore(1, "r1", list("early"), "--registrar-file-lost"));
    export(0, 0, "copy", "list", "--revoked=01");
    restoreReplicas(3, list("list"));
    small.awaitStatus("Open until");
    small.vote(5, second);
  }

  private Amendment replacementIn(String list, int member) throws IOException {
    Manifest manifest = ElectionFolder.readManifest(small.election);
    return AmendmentList.read(dir.resolve(list), manifest, ElectionFolder.open(small.election))
        .amendments()
        .stream()
        .map(AmendmentList.Signed::amendment)
        .filter(one -> one.revoke() == member)
        .findAny()
        .orElseThrow();
  }

  /** B1791. The second export names nobody. */
  @Test
  void anExportGivesUpASpareThatANewerCopyHasGivenToAnother() throws Exception {
    open(1, 10, "");
    Manifest manifest = ElectionFolder.readManifest(small.election);
    int hers = Credential.parse(manifest, firstCode(0)).member();
    mirror("copy", 1);
    Files.copy(secret(1), secret(0));
    small.stop(AUTHORITIES);
    for (int i = 0; i < 9; i++) {
      roll(0, 1, "replace", "0" + (2 + i % 3), SITE);
    }
    mirror("newer", 10);
    loseDisks();

    export(0, 0, "copy", "early", "--replaced=01");
    export(0, 0, "newer", "list");

    int last = manifest.definition().members() + 9;
    assertNotEquals(last, replacementIn("early", hers).activate());
    assertEquals(last, replacementIn("list", hers).activate());
  }

  /** B1709. */
  @Test
  void anExportStopsForAMemberWhoMayHaveBeenAddedAgain() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    Files.copy(secret(1), secret(0));
    for (String id : List.of("01", "02")) {
      roll(0, 1, "revoke", id);
      roll(0, 1, "add", id, SITE);
    }
    awaitCounted(5);
    loseDisks();
    assertHolds("added again", export(1, 0, "copy", "list", "--replaced=01"));
    assertHolds("added again", export(1, 0, "copy", "list", "--revoked=02"));
    export(0, 0, "copy", "list");
    assertHolds("Restored 5 entries", restore(0, "r1", list("list"), "--registrar-file-lost"));
  }

  /** The authorities are left as if the board had gone between its head and its entry. */
  @Test
  @KnownBug(id = "B1703", failsWith = "knows a certified log")
  void aRestoreGoesOnThoughANodeHasOnlyTheHeadOfALostAmendment() throws Exception {
    open(1, 10, "");
    mirror("copy", 1);
    Files.copy(secret(1), secret(0));
    roll(0, 1, "replace", "01", SITE);
    awaitCounted(2);
    small.stop(AUTHORITIES);
    for (String authority : AUTHORITIES) {
      Files.delete(lastEntriesIn(authority + "-data"));
      Files.deleteIfExists(lastEntriesIn(authority + ".key.signed"));
    }
    loseDisks();
    small.start(AUTHORITIES);
    export(0, 0, "copy", "list", "--replaced=01");
    assertHolds("Restored 2 entries", restore(0, "r1", list("list"), "--registrar-file-lost"));
  }
}
