package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.quorate.authority.Fixture.eventually;
import static org.quorate.election.OperatorHold.NONE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.election.HoldFile;
import org.quorate.election.OperatorHold;
import org.quorate.net.Health;
import org.quorate.net.Request;
import org.quorate.protocol.entries.CloseHold;
import org.quorate.protocol.entries.Stance;
import org.quorate.protocol.entries.Stances;

/** The operator's last hold stands, whatever is lost, late or left over. */
class OwnHoldTest extends OneAuthority {
  private void useTheKeyFile() throws IOException {
    writesBesideKeys = true;
    restart();
  }

  private void loseTheDataFolder() throws IOException {
    node.close();
    Files.move(folder.resolve("data"), folder.resolve("lost"));
  }

  /** As release 0.5.0 wrote it, dated this many seconds after the opening. */
  private Path writeDated(Path parent, int date, Instant until) throws IOException {
    Instant givenAt = Fixture.OPENS.plusSeconds(date);
    Path file = parent.resolve("extensions/hold-1");
    PendingFile.replace(
        file,
        CloseHold.sign(fixture.manifest, 1, fixture.authority(1).secrets(), givenAt, until)
            .encode());
    return file;
  }

  @Test
  void onlyItsOwnAuthorityGivesOneAndALateRequestUndoesNothing() {
    byte[] late = nextHold(NONE).encode(fixture.manifest);
    assertEquals(403, askAs(2, "POST", late).status());
    assertEquals(422, askAs(1, "POST", new byte[3]).status());
    assertEquals(200, hold(LATER));
    assertEquals(409, askAs(1, "POST", late).status());
    assertEquals(LATER, holdsUntil());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itOutlastsTheDataFolderAndAnOldElectionFolder(boolean withdraws) throws IOException {
    useTheKeyFile();
    assertEquals(200, hold(withdraws ? NONE : LATER));
    loseTheDataFolder();
    writeDated(fixture.election.electionDir(), 86_400, withdraws ? LATER : NONE);
    start();
    assertEquals(withdraws ? null : LATER, holdsUntil());
  }

  @Test
  void oneFromATimeWithNoKeyFileMovesBesideIt() throws IOException {
    useTheKeyFile();
    assertEquals(200, hold(NONE));
    writesBesideKeys = false;
    restart();
    assertEquals(200, hold(LATER));
    useTheKeyFile();
    loseTheDataFolder();
    start();
    assertEquals(LATER, holdsUntil());
  }

  @Test
  void aTimeWithNoKeyFileAndNoNewHoldChangesNothing() throws IOException {
    useTheKeyFile();
    assertEquals(200, hold(LATER));
    writesBesideKeys = false;
    restart();
    useTheKeyFile();
    assertEquals(LATER, holdsUntil());
  }

  @Test
  void aDamagedOneKeepsTheCloseBackUntilTheOperatorGivesAnother() throws IOException {
    assertEquals(200, hold(LATER));
    node.close();
    Files.write(holdFile().path(), new byte[3]);
    start();
    passTheDeadline();
    assertHoldsTheClose();
    assertEquals(Health.State.DAMAGED, status().state());
    assertEquals(200, hold(NONE));
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  @Test
  void oneThatRotsWhileItRunsIsWrittenAgain() throws IOException {
    assertEquals(200, hold(LATER));
    Path file = holdFile().path();
    PendingFile.replace(file, new byte[3]);
    eventually("a repair", () -> file.toFile().length() > 3);
    assertEquals(LATER, holdFile().read().until());
  }

  @Test
  void oneThatCannotBeStoredIsRefusedAndKeepsTheCloseBack() throws IOException {
    node.close();
    Files.delete(holdFile().path());
    Files.createDirectories(holdFile().path().resolve("in the way"));
    start();
    assertEquals(507, hold(LATER));
    passTheDeadline();
    assertHoldsTheClose();
  }

  /** A fast clock dated the one that the upgrade finds. */
  @Test
  void aDatedOneIsTakenOnceAndThenGivesWay() throws IOException {
    node.close();
    Files.delete(holdFile().path());
    Path stored = writeDated(folder.resolve("data"), 86_401, LATER);
    writeDated(fixture.election.electionDir(), 86_400, NONE);
    writesBesideKeys = true;
    start();
    assertEquals(LATER, holdsUntil());
    assertFalse(Files.exists(stored));

    node.close();
    holdFile().write(holdFile().read().next(NONE));
    writeDated(fixture.election.electionDir(), 86_402, LATER);
    start();
    assertNull(holdsUntil());
  }

  @Test
  void anotherElectionsHoldsKeepNothingBack() throws IOException {
    Fixture rehearsal = new Fixture(folder.resolve("rehearsal"), 5);
    OperatorHold other = OperatorHold.UNSET.next(LATER);
    assertEquals(422, askAs(1, "POST", other.encode(rehearsal.manifest)).status());
    node.close();
    Files.delete(holdFile().path());
    new HoldFile(rehearsal.manifest, holdFile().folder()).write(other);
    var secrets = rehearsal.authority(1).secrets();
    PendingFile.replace(
        fixture.election.electionDir().resolve("extensions/hold-1"),
        CloseHold.sign(rehearsal.manifest, 1, secrets, Fixture.OPENS, LATER).encode());
    start();
    passTheDeadline();
    assertEquals(Fixture.CLOSES, signedDeadline());
    assertNull(holdsUntil());
    assertEquals(Health.READY, status().health());
  }

  @Test
  void aDamagedDatedOneKeepsTheCloseBackToo() throws IOException {
    node.close();
    Files.delete(holdFile().path());
    Files.write(writeDated(folder.resolve("data"), 2, LATER), new byte[3]);
    writeDated(fixture.election.electionDir(), 1, NONE);
    start();
    passTheDeadline();
    assertHoldsTheClose();
    assertEquals(200, hold(NONE));
    assertEquals(OperatorHold.UNSET.next(NONE), holdFile().read());
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  /** As another counter shows what the operator signed, so many seconds after the opening. */
  private void hearOfLater(int date, boolean waives) {
    var secrets = fixture.authority(1).secrets();
    Instant signedAt = Fixture.OPENS.plusSeconds(date);
    Stances hers = new Stances();
    Stance signing = hers.follow(fixture.manifest, 1, secrets, LATER, false, signedAt);
    Stance stance =
        waives ? hers.follow(fixture.manifest, 1, secrets, LATER, true, signedAt) : signing;
    assertEquals(
        200,
        ask(Request.post(SignatureList.PATH, fixture.election.extension(1, LATER).encode()))
            .status());
    assertEquals(
        200,
        ask(Request.post(SignatureList.STORED_STANCES, Stances.encode(List.of(stance)))).status());
  }

  @Test
  void withNoneHerLatestStanceDecidesInWhateverOrderTheyCome() throws IOException {
    hearOfLater(1, true);
    hearOfLater(1, false);
    restart();
    assertNull(holdsUntil());
    hearOfLater(2, false);
    hearOfLater(1, true);
    restart();
    assertEquals(LATER, holdsUntil());
  }

  @Test
  void anOldOneGivesWayToATimeThatSheHasSignedElsewhereSince() throws IOException {
    assertEquals(200, hold(NONE));
    hearOfLater(1, false);
    restart();
    assertEquals(LATER, holdsUntil());

    node.close();
    holdFile().write(holdFile().read().next(NONE));
    start();
    assertNull(holdsUntil());
  }

  @Test
  void aWithdrawalMovesWithTheDataFolder() throws IOException {
    useTheKeyFile();
    hearOfLater(1, false);
    assertEquals(200, hold(NONE));
    node.close();
    Files.delete(holdFile().path());
    start();
    assertNull(holdsUntil());
  }

  @Test
  void anOldDataFoldersWithdrawalUndoesNoNewerHold() throws IOException {
    assertEquals(200, hold(NONE));
    HoldFile inData = holdFile();
    OperatorHold old = inData.read();
    useTheKeyFile();
    assertEquals(200, hold(LATER));
    node.close();
    inData.write(old);
    start();
    assertEquals(LATER, holdsUntil());
  }
}
