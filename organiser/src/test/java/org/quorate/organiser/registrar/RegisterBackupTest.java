package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.organiser.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.ElectionFolder;
import org.quorate.organiser.Database;

class RegisterBackupTest {
  @TempDir Path dir;
  private OpenRoll roll;
  private Path backup;

  @BeforeEach
  void backUp() throws IOException {
    roll = new OpenRoll(dir, 2, 6, 1);
    backup = dir.resolve("backup");
    roll.backUpAndDetach(backup);
  }

  private static void assertKept(String why, Path source, Path out) throws IOException {
    byte[] before = Files.readAllBytes(out);
    assertRefused(why, () -> RegisterBackup.make(source, out, _ -> {}));
    assertArrayEquals(before, Files.readAllBytes(out));
  }

  @ParameterizedTest
  @ValueSource(strings = {"register", "register-of-format-4", "register-of-format-5"})
  void aFileOfAnyFormatGivesWayOnlyToItsOwnSuccessor(String sample) throws IOException {
    Path frozen = Path.of("../testdata/vectors/registrars");
    Path theirs = Files.copy(frozen.resolve(sample), dir.resolve("theirs"));
    assertKept("another election", roll.secret(1), theirs);

    Path live =
        Files.setPosixFilePermissions(
            Files.copy(theirs, dir.resolve("live")), PosixFilePermissions.fromString("rw-------"));
    RegisterBackup.make(live, theirs, _ -> {});
    new RegisterTurns(live, ElectionFolder.readManifest(frozen.resolve("election")), _ -> {})
        .open()
        .close();
    RegisterBackup.make(live, theirs, _ -> {});
    assertEquals(-1, Files.mismatch(live, theirs));
  }

  @Test
  void theOtherRegistrarsFileIsKept() throws IOException {
    assertKept("or registrar", roll.secret(1), roll.secret(2));
  }

  @Test
  void aNewerBackupIsKeptEvenOnceTheOldCopyHasGrownLonger() throws IOException {
    byte[] old = Files.readAllBytes(roll.secret(1));
    roll.correct(Holder.named("M1", "Only In The Backup", ""));
    roll.backUpAndDetach(backup);
    Files.write(roll.secret(1), old);
    for (String name : List.of("Al", "Bo", "Cy")) {
      assertKept("has changes", roll.secret(1), backup);
      roll.correct(Holder.named("M2", name, ""));
    }
  }

  @Test
  void aLinkLeadsToTheBackupAndANewPassphraseIsNotNeeded() throws IOException {
    Path link = Files.createSymbolicLink(dir.resolve("latest"), backup);
    RegisterFiles.relock(roll.secret(1), () -> "for tests only", _ -> {});
    RegisterBackup.make(roll.secret(1), link, _ -> {});
    assertTrue(Files.isSymbolicLink(link));
    assertEquals(-1, Files.mismatch(roll.secret(1), backup));
  }

  @Test
  void aDamagedRegisterDoesNotReplaceItsBackup() throws IOException {
    byte[] bytes = Files.readAllBytes(roll.secret(1));
    Arrays.fill(bytes, bytes.length - 4096, bytes.length, (byte) 0);
    Files.write(roll.secret(1), bytes);
    assertKept("damaged", roll.secret(1), backup);
  }

  @ParameterizedTest
  @ValueSource(strings = {"head", "spares", "members", "journal"})
  void norDoesALockedOneWithADamagedLine(String table) throws IOException {
    roll.correct(Holder.named("M1", "Al", ""));
    RegisterFiles.relock(roll.secret(1), () -> "for tests only", _ -> {});
    try (Database file = new Database(roll.secret(1))) {
      file.run(
          "UPDATE %s SET line = substr(line, 2) WHERE rowid = (SELECT min(rowid) FROM %1$s)"
              .formatted(table));
    }
    assertKept("damaged", roll.secret(1), backup);
  }

  private Path frozen(String sample, String name) throws IOException {
    Path copy = Files.copy(Path.of("../testdata/vectors/registrars", sample), dir.resolve(name));
    return Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rw-------"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"register", "register-of-format-4"})
  void norDoesADamagedOneOfAnEarlierFormat(String sample) throws IOException {
    Path live = frozen(sample, "live");
    Files.writeString(
        live, Files.readString(live, ISO_8859_1).replace("al@example", "am@example"), ISO_8859_1);
    assertKept("damaged", live, frozen(sample, "good"));
  }

  @Test
  void aBackupOfFormat4WithOtherChangesIsKept() throws IOException {
    Path longer = frozen("register-to-mend", "live");
    new RegisterTurns(
            longer,
            ElectionFolder.readManifest(Path.of("../testdata/vectors/registrars/election")),
            _ -> {})
        .open()
        .close();
    assertKept("has changes", longer, frozen("register-of-format-4", "newer"));
  }

  @Test
  void aNewerBackupIsKeptThoughTheOldCopyHasANewPassphrase() throws IOException {
    byte[] old = Files.readAllBytes(roll.secret(1));
    roll.correct(Holder.named("M1", "Only In The Backup", ""));
    roll.backUpAndDetach(backup);
    Files.write(roll.secret(1), old);
    roll.correct(Holder.named("M2", "Al", ""));
    RegisterFiles.relock(roll.secret(1), () -> "a new passphrase", _ -> {});
    assertKept("not replaced", roll.secret(1), backup);
  }
}
