package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.quorate.organiser.registrar.OpenRoll.assertHolds;
import static org.quorate.organiser.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.organiser.Database;

class LatestBackupTest {
  private static final Holder M1 = OpenRoll.id("M1");
  private static final Holder CORRECTED = Holder.named("M2", "", "right@example.net");
  @TempDir Path dir;
  private OpenRoll roll;
  private Path backup;

  @BeforeEach
  void backUp() throws IOException {
    roll = new OpenRoll(dir, 1, 6, 3);
    backup = dir.resolve("backup");
    RegisterBackup.make(roll.secret(1), backup, _ -> {});
  }

  private static List<Object> content(Path file) throws IOException {
    try (RegisterTables tables = RegisterTables.open(file, RegisterKey.NONE)) {
      List<Object> all = new ArrayList<>(List.of(tables.spares(), tables.lines(0, Long.MAX_VALUE)));
      tables.forEachMember(member -> all.add(tables.with(Likeness.idTerm(member.id()))));
      return all;
    }
  }

  @Test
  void itHasEveryConfirmedChange() throws IOException {
    Holder late = Holder.named("N1", "Nia", "n@example.org").with(Map.of("Branch", "North"));
    for (Database.Work change :
        List.<Database.Work>of(
            () -> roll.correct(CORRECTED),
            () -> roll.amend(Amender.Action.ADD, late),
            () -> roll.amend(Amender.Action.REVOKE, OpenRoll.id("M3")),
            () ->
                roll.amender(1, Amender.Action.REPLACE, Amender.Permit.NONE)
                    .rename("M1", OpenRoll.id("X1"), _ -> {}))) {
      List<Object> before = content(backup);
      change.run();
      assertNotEquals(before, content(backup));
      assertEquals(content(roll.secret(1)), content(backup));
    }
  }

  @Test
  void whileItIsAwayNoChangeIsMadeAndLookupsGoOn() throws IOException {
    List<Object> before = content(roll.secret(1));
    Path away = Files.move(backup, dir.resolve("away"));
    assertRefused("needs the backup", () -> roll.correct(CORRECTED));
    assertRefused("needs the backup", () -> roll.amend(Amender.Action.REPLACE, M1));
    assertRefused("needs the backup", () -> roll.amend(Amender.Action.REVOKE, M1));
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      assertRefused("needs the backup", () -> desk.replace(roll.member("M1")));
      assertHolds("has not voted", roll.desk(1).lookUp("M2"));
      assertHolds("changes are refused", roll.notes);
      assertEquals(before, content(roll.secret(1)));
      assertEquals(0, roll.board.amendments());
      Files.move(away, backup);
      desk.mailed(desk.replace(roll.member("M1")));
    }
    assertEquals(content(roll.secret(1)), content(backup));
  }

  /** B1704. */
  @Test
  void whileItIsAwayLookupsGoOnThoughTheBoardHasNews() throws IOException {
    roll.board.posts = MemoryBoard.Posts.TAKEN_UNANSWERED;
    assertRefused("did not answer", () -> roll.amend(Amender.Action.REPLACE, M1));
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    roll.board.vote(roll.member("M2").index());
    List<Object> before = content(roll.secret(1));
    Path away = Files.move(backup, dir.resolve("away"));

    assertEquals(4, roll.desk(1).printWaiting(OutputStream.nullOutputStream()));
    assertHolds("\"M1\" has a new code", roll.notes);
    assertHolds("has voted", roll.desk(1).lookUp("M2"));
    assertHolds("until its backup is back", roll.desk(1).lookUp("M1"));
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      desk.refresh();
      assertEquals(Optional.of(CodeState.CHANGING), desk.stateOf(roll.member("M1")));
      assertEquals(Optional.of(CodeState.VOTED), desk.stateOf(roll.member("M2")));
      assertRefused("needs the backup", () -> desk.replace(roll.member("M1")));
      assertEquals(before, content(roll.secret(1)));
      Files.move(away, backup);
      desk.refresh();
      assertEquals(Optional.of(CodeState.UNSENT), desk.stateOf(roll.member("M1")));
    }
    roll.amend(Amender.Action.REPLACE, M1);
    assertTrue(roll.board.canVote(roll.handed.getFirst().holder().index()));
    assertEquals(1, roll.board.amendments());
  }

  @Test
  void aNewBackupSaysThatTheEarlierOneWasNotCompared() throws IOException {
    Files.move(backup, dir.resolve("away"));
    RegisterBackup.make(roll.secret(1), dir.resolve("another"), roll.notes::add);
    assertHolds("keep the earlier backup", roll.notes);
  }

  @Test
  void noChangeIsMadeWhileACommandHasItOpen() throws IOException {
    try (var _ = new RegisterTurns(backup, roll.manifest, _ -> {}).open()) {
      assertRefused("is using", () -> roll.correct(CORRECTED));
    }
  }

  @Test
  void oneThatIsBehindCatchesUpAtALookUp() throws IOException {
    byte[] earlier = Files.readAllBytes(backup);
    roll.correct(CORRECTED);
    Files.write(backup, earlier);
    assertHolds(CORRECTED.email(), roll.desk(1).lookUp("M2"));
    assertEquals(content(roll.secret(1)), content(backup));
  }

  @Test
  void aCodeWaitsIfItGoesAwayDuringThePost() throws IOException {
    roll.board.afterPost = () -> backup.toFile().delete();
    assertRefused("needs the backup", () -> roll.amend(Amender.Action.REPLACE, M1));
    assertEquals(List.of(), roll.handed);
    RegisterBackup.make(roll.secret(1), dir.resolve("another"), _ -> {});
    roll.amend(Amender.Action.REPLACE, M1);
    assertTrue(roll.board.canVote(roll.handed.getFirst().holder().index()));
    assertEquals(1, roll.board.amendments());
  }

  /** SQLite opens the pipe as the backup's rollback file, and waits for a writer. */
  @Test
  @Timeout(120)
  void aDiskThatHangsRefusesAChangeAndHoldsUpNothing() throws Exception {
    Path pipe = Path.of(backup + "-journal");
    assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    LatestBackup latest = new LatestBackup(roll.secret(1), Duration.ofMillis(200), roll.notes::add);
    try (RegisterTables own = RegisterTables.open(roll.secret(1), RegisterKey.NONE)) {
      latest.restore(own, false);
      assertRefused("does not answer", () -> latest.require(own, own.spares()));
      assertRefused("does not answer", () -> RegisterBackup.make(roll.secret(1), backup, _ -> {}));
    } finally {
      try (var _ = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        Files.delete(pipe);
      }
    }
  }

  @Test
  void aRegisterFromASnapshotTakesItsChangesBackAndPrintsNoCodeTwice() throws IOException {
    roll.board.posts = MemoryBoard.Posts.TAKEN_UNANSWERED;
    assertRefused("did not answer", () -> roll.amend(Amender.Action.REPLACE, M1));
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    byte[] snapshot = Files.readAllBytes(roll.secret(1));
    roll.amend(Amender.Action.REPLACE, M1);
    roll.correct(CORRECTED);
    Files.write(roll.secret(1), snapshot);
    new RegisterStamp(roll.secret(1)).renew();
    roll.amend(Amender.Action.REPLACE, M1);
    assertFalse(roll.board.canVote(roll.handed.getFirst().holder().index()));
    assertEquals(CORRECTED.email(), roll.member("M2").email());
  }

  @Test
  void oneWithOtherChangesIsLeftAlone() throws IOException {
    byte[] earlier = Files.readAllBytes(backup);
    roll.correct(CORRECTED);
    Files.write(backup, earlier);
    try (Register other = new RegisterTurns(backup, roll.manifest, _ -> {}).open()) {
      other.correct(List.of(roll.member("M1").withEmail("only@example.net")));
    }
    List<Object> before = content(backup);
    assertRefused("has other changes", () -> roll.amend(Amender.Action.REPLACE, M1));
    assertEquals(before, content(backup));
  }

  @Test
  void aLookAtItDoesNotKeepItFromBeingReplaced() throws IOException {
    new RegisterTurns(backup, roll.manifest, _ -> {}).open().close();
    roll.correct(CORRECTED);
    RegisterBackup.make(roll.secret(1), backup, _ -> {});
    assertEquals(-1, Files.mismatch(roll.secret(1), backup));
  }

  @Test
  void itGetsANewPassphraseWithItsRegister() throws IOException {
    roll.correct(CORRECTED);
    RegisterFiles.relock(roll.secret(1), () -> "for tests only", _ -> {});
    assertEquals(-1, Files.mismatch(roll.secret(1), backup));
  }

  @Test
  void aLockedOneThatHasFollowedCanBeReplaced() throws IOException {
    roll.correct(CORRECTED);
    RegisterFiles.relock(roll.secret(1), () -> "for tests only", _ -> {});
    byte[] keys;
    try (Database file = new Database(roll.secret(1))) {
      keys = file.list("SELECT keys FROM head", row -> row.getBytes(1)).getFirst();
    }
    try (RegisterTables own =
        RegisterTables.open(
            roll.secret(1), RegisterKey.NONE.orUnlocked(keys, () -> "for tests only"))) {
      List<String> line = own.lines(0, 1).getFirst();
      own.append(line.getFirst(), line.subList(1, line.size()));
      new LatestBackup(roll.secret(1), roll.notes::add).update(own, own.spares(), true);
    }
    assertEquals(2, RegisterBackup.Copy.at(backup).lines());

    RegisterBackup.make(roll.secret(1), backup, _ -> {});
    assertEquals(-1, Files.mismatch(roll.secret(1), backup));
  }

  @Test
  void rootLeavesEveryFileToTheRegistrar(@TempDir Path hers) throws IOException {
    assumeTrue(Files.getAttribute(hers, "unix:uid").equals(0), "only root can give files away");
    Path secret = Files.copy(roll.secret(1), hers.resolve("roll.secret"));
    Files.setAttribute(hers, "unix:uid", 1234);
    Files.setAttribute(secret, "unix:uid", 1234);
    RegisterBackup.make(secret, hers.resolve("backup"), _ -> {});
    RegisterFiles.relock(secret, () -> "for tests only", _ -> {});
    try (Stream<Path> files = Files.list(hers)) {
      for (Path file : files.toList()) {
        assertEquals(1234, Files.getAttribute(file, "unix:uid"), file::toString);
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootsOwnCopyDoesNotTakeThePlaceOfHers(@TempDir Path hers) throws IOException {
    Path secret = Files.copy(roll.secret(1), hers.resolve("roll.secret"));
    for (Path path : List.of(hers, secret)) {
      Files.setAttribute(path, "unix:uid", 1234);
    }
    RegisterBackup.make(secret, hers.resolve("backup"), _ -> {});
    RegisterBackup.make(secret, dir.resolve("tonight"), _ -> {});
    Path folder = LatestBackup.of(secret).orElseThrow().resolveSibling("");
    assertEquals(
        1234, Files.getAttribute(folder, "unix:uid"), "she cannot write beside the latest backup");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewBackupOrPassphraseAfterASnapshotKeepsTheLaterChanges(boolean relocks)
      throws IOException {
    byte[] snapshot = Files.readAllBytes(roll.secret(1));
    roll.correct(CORRECTED);
    Files.write(roll.secret(1), snapshot);
    if (relocks) {
      RegisterFiles.relock(roll.secret(1), () -> "for tests only", _ -> {});
    } else {
      RegisterBackup.make(roll.secret(1), dir.resolve("tonight"), _ -> {});
    }
    assertEquals(1, RegisterBackup.Copy.at(roll.secret(1)).lines());
  }

  @Test
  void sparesThatItHasLostStayInTheRegister() throws IOException {
    List<Object> before = content(roll.secret(1));
    try (Database damaged = new Database(backup)) {
      damaged.run("DELETE FROM spares");
    }
    roll.desk(1).open().close();
    assertEquals(before, content(roll.secret(1)));
  }

  @Test
  void aCopyOfTheFolderLeavesItAlone(@TempDir Path trial) throws IOException {
    List<Object> before = content(backup);
    Path secret = Files.copy(roll.secret(1), trial.resolve("secret"));
    Files.copy(Path.of(roll.secret(1) + ".backed-up"), trial.resolve("secret.backed-up"));
    try (Register copy = new RegisterTurns(secret, roll.manifest, roll.notes::add).open()) {
      assertRefused(
          "moved or copied",
          () -> copy.correct(List.of(roll.member("M1").withEmail("trial@example.net"))));
    }
    assertEquals(before, content(backup));
  }

  @Test
  void aSnapshotFollowsBackupsThatTakeTurns() throws IOException {
    Path note = Path.of(roll.secret(1) + ".backed-up");
    RegisterBackup.make(roll.secret(1), dir.resolve("second"), _ -> {});
    byte[] snapshot = Files.readAllBytes(roll.secret(1));
    byte[] itsNote = Files.readAllBytes(note);
    RegisterBackup.make(roll.secret(1), dir.resolve("third"), _ -> {});
    RegisterBackup.make(roll.secret(1), backup, _ -> {});
    roll.correct(CORRECTED);
    Files.write(roll.secret(1), snapshot);
    Files.write(note, itsNote);
    RegisterBackup.make(roll.secret(1), dir.resolve("second"), _ -> {});
    assertEquals(CORRECTED.email(), roll.member("M2").email());
  }

  @Test
  void noneIsMadeWhereItsDiskIsNotMounted() {
    assertRefused(
        "no folder", () -> RegisterBackup.make(roll.secret(1), dir.resolve("usb/backup"), _ -> {}));
  }

  @Test
  void aSnapshotFindsABackupThatWasMadeSinceUnderAnotherName() throws IOException {
    Path note = Path.of(roll.secret(1) + ".backed-up");
    byte[] snapshot = Files.readAllBytes(roll.secret(1));
    byte[] itsNote = Files.readAllBytes(note);
    RegisterBackup.make(roll.secret(1), dir.resolve("tonight"), _ -> {});
    roll.correct(CORRECTED);
    Files.write(roll.secret(1), snapshot);
    Files.write(note, itsNote);
    assertEquals(CORRECTED.email(), roll.member("M2").email(), "the correction is lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatIsMovedOrCopiedIntoTheRegistersPlaceWorksAtOnce(boolean moves) throws IOException {
    if (moves) {
      Files.move(backup, roll.secret(1), StandardCopyOption.REPLACE_EXISTING);
    } else {
      Files.copy(backup, roll.secret(1), StandardCopyOption.REPLACE_EXISTING);
    }
    roll.correct(CORRECTED);
    assertEquals(CORRECTED.email(), roll.member("M2").email());
    assertEquals(moves, roll.notes.toString().contains("no backup now"));
  }

  @Test
  void aDeskTakesTheLineOfACommandThatWasKilledBetweenTheTwoWrites() throws IOException {
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      Holder seen = roll.member("M1");
      var asked =
          DeskProposal.change(
              "carl", DeskProposal.Kind.CORRECTION, seen, seen.withEmail("x@example.net"));
      var killed = Register.Change.none(roll.member("M2").withEmail(CORRECTED.email()));
      desk.propose(asked);
      try (RegisterTables copy = RegisterTables.open(backup, RegisterKey.NONE)) {
        copy.apply(new ChangeJournal(), "corrected", ChangeJournal.fields(killed));
      }
      Files.move(Files.copy(backup, dir.resolve("later")), backup, StandardCopyOption.ATOMIC_MOVE);
      desk.decline(asked);
      desk.mailed(desk.replace(seen));
    }
    assertEquals(content(roll.secret(1)), content(backup));
  }

  @Test
  void aDeskThatStartsOnASnapshotWritesNothingUntilItIsBack() throws IOException {
    byte[] snapshot = Files.readAllBytes(roll.secret(1));
    roll.correct(CORRECTED);
    roll.amend(Amender.Action.REPLACE, M1);
    Files.write(roll.secret(1), snapshot);
    Path away = Files.move(backup, dir.resolve("away"));
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      assertRefused("needs the backup", desk::refresh);
      Files.move(away, backup);
      desk.refresh();
      assertEquals(CORRECTED.email(), desk.replace(roll.member("M2")).holder().email());
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootLeavesHersAloneInAFolderWhereAnyoneMayWrite(@TempDir Path shared) throws IOException {
    Path hers = shared.resolve("backup");
    RegisterBackup.make(roll.secret(1), hers, _ -> {});
    Files.setPosixFilePermissions(shared, PosixFilePermissions.fromString("rwxrwxrwx"));
    for (Path path : List.of(hers, roll.secret(1))) {
      Files.setAttribute(path, "unix:uid", 1234);
    }
    assertRefused("Run this as her", () -> RegisterBackup.make(roll.secret(1), hers, _ -> {}));
    assertEquals(1234, Files.getAttribute(hers, "unix:uid"));
  }

  @Test
  void aRehearsalsBackupIsNotTheNextRegisters(@TempDir Path again) throws IOException {
    Files.writeString(
        again.resolve("secret-1.backed-up"),
        "quorate-backup/1 " + again.toRealPath().resolve("secret-1") + "\n" + backup);
    OpenRoll real = new OpenRoll(again, 1, 6, 3);
    real.correct(CORRECTED);
    assertEquals(Optional.empty(), LatestBackup.of(real.secret(1)));
  }
}
