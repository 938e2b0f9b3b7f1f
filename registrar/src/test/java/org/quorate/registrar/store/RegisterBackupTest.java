package org.quorate.registrar.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.Progress;
import org.quorate.memberlist.MemberList;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.issue.Registrar;

class RegisterBackupTest {
  private static final String PASSPHRASE = "for tests only";

  @TempDir Path dir;
  private OpenRoll roll;
  private Path backup;

  @BeforeEach
  void backUp() throws IOException {
    roll = new OpenRoll(dir, 2, 6, 1);
    backup = dir.resolve("backup");
    make(roll.secret(1), backup);
  }

  private static void make(Path source, Path out) throws IOException {
    RegisterBackup.make(source, out, () -> PASSPHRASE, _ -> {});
  }

  private static void assertKept(String why, Path source, Path out) throws IOException {
    byte[] before = Files.readAllBytes(out);
    assertRefused(why, () -> make(source, out));
    assertArrayEquals(before, Files.readAllBytes(out));
  }

  private static RegisterTables unlocked(Path file) throws IOException {
    try (Database database = new Database(file)) {
      byte[] keys = database.list("SELECT keys FROM head", row -> row.getBytes(1)).getFirst();
      return RegisterTables.open(file, RegisterKey.NONE.orUnlocked(keys, () -> PASSPHRASE));
    }
  }

  @Test
  void whoeverFindsItGetsNoSpareNoKeyAndNoName() throws IOException {
    roll.correct(MemberRow.named("M1", "Corrected Name", ""));
    make(roll.secret(1), backup);

    String bytes = Files.readString(backup, StandardCharsets.ISO_8859_1);
    try (RegisterTables own = roll.desk(1).turns().connect();
        RegisterTables copy = unlocked(backup)) {
      int spare = own.spares().nextSetBit(0);
      for (String secret : List.of(own.spare(spare), own.head.get(3), "Corrected", "example.org")) {
        assertFalse(bytes.contains(secret), secret);
      }
      assertEquals(own.spare(spare), copy.spare(spare));
      assertEquals(own.find("M1"), copy.find("M1"));
      assertEquals(new TransactionRows(own).totals(), new TransactionRows(copy).totals());
    }
    assertRefused("needs a passphrase", () -> roll.desk(backup).lookUp("M1"));
    assertFalse(Files.exists(Path.of(roll.secret(1) + ".copying")));
  }

  @Test
  void norDoesACopyOfTheSeedGiveAnyCode() throws IOException {
    Path seed = frozen("secret-1", "seed");
    frozen("secret-1.ids", "seed.ids");
    frozen("secret-1.other", "seed.other");
    Path copy = dir.resolve("copy");
    make(seed, copy);

    assertFalse(Files.readString(copy).contains(Files.readAllLines(seed).getLast()));
    Path frozen = Path.of("../testdata/vectors/registrars");
    assertRefused(
        "needs a passphrase",
        () ->
            new Registrar(
                    MemberList.of(frozen.resolve("members.csv")),
                    frozen.resolve("election"),
                    copy,
                    Progress.NONE)
                .issueCodes(OpenRoll.SITE, dir.resolve("stolen.csv")));
    for (String note : List.of(".ids", ".other")) {
      assertEquals(-1, Files.mismatch(Path.of(seed + note), Path.of(copy + note)));
    }
    assertKept("copy", seed, copy);
  }

  @Test
  void anotherElectionsOrRegistrarsFileIsKept() throws IOException {
    assertKept("or registrar", roll.secret(1), roll.secret(2));
    assertKept("another election", roll.secret(1), frozen("register-of-format-5", "theirs"));
    assertKept("members.csv", roll.secret(1), dir.resolve("members.csv"));
    assertKept("secret-1", roll.secret(1), roll.secret(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"register", "register-of-format-4"})
  void aFileThatIsYetToBeMigratedNeitherReplacesNorIsReplaced(String sample) throws IOException {
    Path earlier = frozen(sample, "earlier");
    assertKept("earlier release", earlier, backup);
    assertKept("earlier", roll.secret(1), earlier);
  }

  /** B1017 and B2010: her file and the journal are lost, and an older copy goes on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewerBackupIsKeptEvenOnceTheOldCopyHasGrownLonger(boolean hasNewPassphrase)
      throws IOException {
    byte[] old = Files.readAllBytes(roll.secret(1));
    roll.correct(MemberRow.named("M1", "Only In The Backup", ""));
    make(roll.secret(1), backup);
    Files.write(roll.secret(1), old);
    assertKept("has changes", roll.secret(1), backup);
    roll.emptyAuthorities();
    roll.repost(1);
    for (String name : List.of("Al", "Bo", "Cy")) {
      roll.correct(MemberRow.named("M2", name, ""));
      Path source = roll.secret(1);
      if (hasNewPassphrase) {
        source = roll.copyOf(1, name);
        RegisterFiles.relock(source, () -> "a new passphrase", _ -> {});
      }
      assertKept("has changes", source, backup);
    }
  }

  /** B2010. */
  @Test
  void soIsOneWhoseChangesAnEarlierReleaseMade() throws IOException {
    assertKept(
        "an earlier release",
        frozen("register-of-format-5", "live"),
        frozen("register-of-format-5", "earlier"));
  }

  @Test
  void anOlderBackupIsReplacedThoughTheFileHasANewPassphrase() throws IOException {
    roll.correct(MemberRow.named("M1", "Al", ""));
    make(roll.secret(1), backup);
    roll.correct(MemberRow.named("M2", "Bo", ""));
    RegisterFiles.relock(roll.secret(1), () -> "a new passphrase", _ -> {});
    make(roll.secret(1), backup);
    assertEquals(-1, Files.mismatch(roll.secret(1), backup));
  }

  @Test
  void aLinkLeadsToTheBackupAndALockedFileKeepsItsPassphrase() throws IOException {
    Path link = Files.createSymbolicLink(dir.resolve("latest"), backup);
    RegisterFiles.relock(roll.secret(1), () -> "another passphrase", _ -> {});
    make(roll.secret(1), link);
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
  @CsvSource({"head,line", "spares,line", "members,line", "journal,line", "transactions,bytes"})
  void norDoesALockedOneWithADamagedLine(String table, String column) throws IOException {
    roll.correct(MemberRow.named("M1", "Al", ""));
    RegisterFiles.relock(roll.secret(1), () -> PASSPHRASE, _ -> {});
    try (Database file = new Database(roll.secret(1))) {
      file.run(
          "UPDATE %s SET %s = substr(%2$s, 2) WHERE rowid = (SELECT min(rowid) FROM %1$s)"
              .formatted(table, column));
    }
    assertKept("damaged", roll.secret(1), backup);
  }

  @Test
  void noneIsMadeWhereItsDiskIsNotMounted() {
    assertRefused("no folder", () -> make(roll.secret(1), dir.resolve("usb/backup")));
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootLeavesEveryFileToTheRegistrar(@TempDir Path hers) throws IOException {
    Path secret = Files.copy(roll.secret(1), hers.resolve("roll.secret"));
    Files.setAttribute(hers, "unix:uid", 1234);
    Files.setAttribute(secret, "unix:uid", 1234);
    make(secret, hers.resolve("backup"));
    RegisterFiles.relock(secret, () -> PASSPHRASE, _ -> {});
    try (Stream<Path> files = Files.list(hers)) {
      for (Path file : files.toList()) {
        assertEquals(1234, Files.getAttribute(file, "unix:uid"), file::toString);
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootLeavesHersAloneInAFolderWhereAnyoneMayWrite(@TempDir Path shared) throws IOException {
    Path hers = shared.resolve("backup");
    make(roll.secret(1), hers);
    Files.setPosixFilePermissions(shared, PosixFilePermissions.fromString("rwxrwxrwx"));
    for (Path path : List.of(hers, roll.secret(1))) {
      Files.setAttribute(path, "unix:uid", 1234);
    }
    assertKept("Run this as her", roll.secret(1), hers);
    assertEquals(1234, Files.getAttribute(hers, "unix:uid"));
  }

  private Path frozen(String sample, String name) throws IOException {
    Path copy = Files.copy(Path.of("../testdata/vectors/registrars", sample), dir.resolve(name));
    return Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rw-------"));
  }
}
