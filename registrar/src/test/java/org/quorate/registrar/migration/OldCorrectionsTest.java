package org.quorate.registrar.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.store.CheckedLines;
import org.quorate.registrar.store.Register;

/** Release 0.5.0 wrote the register and its notes. Al's code is number 1, and Cy's is 0. */
class OldCorrectionsTest {
  private static final Path FROZEN = Path.of("../testdata/vectors/registrars");
  private static final List<String> AS_ON_THE_ROLL = List.of("al@example.org", "2 High St");

  private final Manifest manifest = ElectionFolder.readManifest(FROZEN.resolve("election"));
  private final Path register;
  private final Path notes;

  OldCorrectionsTest(@TempDir Path folder) throws IOException {
    register = Files.copy(FROZEN.resolve("register"), folder.resolve("register"));
    Files.setPosixFilePermissions(register, PosixFilePermissions.fromString("rw-------"));
    notes = Files.copy(FROZEN.resolve("addresses-of-0.5.0"), folder.resolve("mail.addresses"));
  }

  private static String sentElsewhere(String how, String election, int code) {
    var fields = List.of(election.substring(0, 16), String.valueOf(code), "0123456789abcdef");
    return new String(CheckedLines.encode("quorate-" + how + "/1", fields), UTF_8);
  }

  /** Al's e-mail address and Cy's street. */
  private List<String> migrated() throws IOException {
    try (Register now = OpenRoll.offline(register, manifest, _ -> {}).open()) {
      return List.of(
          now.find("12").orElseThrow().email(),
          String.join("", now.find("3").orElseThrow().details().cells()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCorrectionCountsThoughTheUncorrectedFileWasMailedToo(boolean afterIt) throws IOException {
    String correction = sentElsewhere("mailed", manifest.idHex(), 1);
    String uncorrected = Files.readString(notes);
    Files.writeString(notes, afterIt ? correction + uncorrected : uncorrected + correction);
    assertEquals(List.of("", "2 High St"), migrated());
  }

  @Test
  void oneThatOnlyALetterWentByCountsToo() throws IOException {
    Files.writeString(notes, sentElsewhere("posted", manifest.idHex(), 0));
    assertEquals(List.of("al@example.org", ""), migrated());
  }

  @Test
  void anotherElectionsDoesNot() throws IOException {
    Files.writeString(notes, sentElsewhere("mailed", "f".repeat(64), 1), APPEND);
    assertEquals(AS_ON_THE_ROLL, migrated());
  }

  @Test
  void aTornLastLineIsLeftOutAndTheOthersCount() throws IOException {
    Files.writeString(notes, sentElsewhere("mailed", manifest.idHex(), 1) + "torn", APPEND);
    assertEquals(List.of("", "2 High St"), migrated());
  }

  @Test
  void aDamagedLineStopsTheMigrationAndLosesNothing() throws IOException {
    String whole = Files.readString(notes);
    Files.writeString(notes, "x" + whole);
    String said = assertThrows(IOException.class, this::migrated).toString();
    assertTrue(said.contains("mail.addresses is damaged"), said);
    assertEquals(-1, Files.mismatch(FROZEN.resolve("register"), register));
    Files.writeString(notes, whole);
    assertEquals(AS_ON_THE_ROLL, migrated());
  }
}
