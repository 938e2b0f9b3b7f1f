package org.quorate.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.protocol.roll.Credential;

/** In processes of their own, since the passphrase's file is named by the environment. */
@Timeout(120)
class PassphraseTest {
  @TempDir Path dir;

  private String run(int status, String current, String next, String line) throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    command.command().addAll(List.of(line.split(" ", -1)));
    for (var given :
        Map.of("QUORATE_PASSPHRASE_FILE", current, "QUORATE_NEW_PASSPHRASE_FILE", next)
            .entrySet()) {
      if (!given.getValue().isEmpty()) {
        Path file = Files.writeString(dir.resolve(given.getKey()), given.getValue());
        command.environment().put(given.getKey(), file.toString());
      }
    }
    Process process = command.directory(dir.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(status, process.waitFor(), output);
    return output;
  }

  @Test
  void lockedKeysOpenOnlyWithTheirPassphraseHoweverItsFileIsSaved() throws Exception {
    String make = "keys new authority --keys key --card card --passphrase";
    String check = "keys check key --card card";
    assertTrue(run(1, "", "short", make).contains("12 characters"));
    run(0, "", "caf\u00e9 au lait, merci\n", make);
    assertFalse(Files.readString(dir.resolve("key")).contains("secrets"));
    assertTrue(run(1, "", "", check).contains("QUORATE_PASSPHRASE_FILE"));
    assertTrue(run(1, "cafe au lait, merci", "", check).contains("passphrase is wrong"));
    run(0, "\ufeffcafe\u0301 au lait, merci\r\n", "another long phrase", "keys passphrase key");
    run(0, "another long phrase", "", "keys passphrase key --remove");
    run(0, "", "", check);
  }

  @Test
  void aRegistrarsSecretStaysLockedFromTheRollToTheHelpDesk() throws Exception {
    String first = "the first long phrase";
    String second = "the second long phrase";
    String files = " --election election --secret secret ";
    Path secret = dir.resolve("secret");
    SmallElection small = new SmallElection(dir, "");
    try {
      small.command(0, "roll", "publish", small.members, "--secret", secret);
      run(0, "", first, "keys passphrase secret");
      assertFalse(Files.readString(secret, ISO_8859_1).contains("seed"));
      small.signAndStart();
      small.startLate();
      run(0, first, "", "roll issue members.csv" + files + SITE + " --out codes.csv");
      assertHolds(
          "QUORATE_PASSPHRASE_FILE", small.command(1, "roll", "waiting", "--secret", secret));
      String code = codesIn(run(0, first, "", "roll replace 02" + files + SITE)).getFirst();
      assertFalse(Files.readString(secret, ISO_8859_1).contains("@example.org"));
      run(0, first, second, "keys passphrase secret");
      assertHolds("passphrase is wrong", run(1, first, "", "keys passphrase secret --remove"));
      run(0, second, "", "keys passphrase secret --remove");
      String plain = Files.readString(secret, ISO_8859_1);
      assertTrue(plain.contains("bo@example.org"));
      byte[] sent = Credential.parse(ElectionFolder.readManifest(small.election), code).secret();
      assertFalse(plain.contains(HexFormat.of().formatHex(sent)));
      assertHolds("the latest", small.command(0, "roll", "lookup", "Bo", "--secret", secret));
      small.vote(0, code);

      // A backup is encrypted though the file is not, and takes its place with later changes.
      String backUp = "roll backup --secret secret --out backup";
      assertHolds("QUORATE_NEW_PASSPHRASE_FILE", run(1, "", "", backUp));
      run(0, "", first, backUp);
      small.command(0, "roll", "correct", "03", "--email=new@example.org", "--secret", secret);
      Files.move(dir.resolve("backup"), secret, StandardCopyOption.REPLACE_EXISTING);
      assertHolds("new@example.org", run(0, first, "", "roll lookup 03" + files.stripTrailing()));
      assertFalse(Files.readString(secret, ISO_8859_1).contains("@example.org"));
    } finally {
      small.close();
    }
  }

  @Test
  void aLockedRegisterOfAnEarlierReleaseStaysLocked() throws Exception {
    Path frozen = Path.of("../testdata/vectors/registrars");
    Files.copy(
        frozen.resolve("election/manifest"),
        Files.createDirectory(dir.resolve("election")).resolve("manifest"));
    Path secret = Files.copy(frozen.resolve("register-locked-by-0.5.0"), dir.resolve("secret"));
    Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-------"));
    Files.writeString(dir.resolve("calls.csv"), "id\n007\n");
    String convert =
        "roll convert calls.csv --id-column id --election election --secret secret --out ";
    assertHolds("passphrase is wrong", run(1, "another long phrase", "", convert + "1.csv"));
    assertEquals(-1, Files.mismatch(frozen.resolve("register-locked-by-0.5.0"), secret));
    assertHolds("a newer format", run(0, "for tests only", "", convert + "1.csv"));
    assertFalse(Files.readString(secret, ISO_8859_1).contains("example"));
    assertHolds("QUORATE_PASSPHRASE_FILE", run(1, "", "", convert + "2.csv"));
    assertHolds("On the roll: 1", run(0, "for tests only", "", convert + "2.csv"));
  }

  @Test
  void aKeyFileMayBeReadByItsGroupAndByNobodyElse() throws IOException {
    Path keys = dir.resolve("key");
    Path card = dir.resolve("card");
    Cli.run(0, "keys", "new", "replica", "--keys", keys, "--card", card);
    Files.setPosixFilePermissions(keys, PosixFilePermissions.fromString("r--r-----"));
    Cli.run(0, "keys", "check", keys, "--card", card);
    for (String mode : List.of("rw-r--r--", "rw----r--")) {
      Files.setPosixFilePermissions(keys, PosixFilePermissions.fromString(mode));
      assertTrue(Cli.run(1, "keys", "check", keys, "--card", card).contains("chmod 600"));
      assertTrue(
          Cli.run(1, "replica", "run", "--election", dir, "--keys", keys, "--data", dir)
              .contains("chmod 600"));
    }
  }
}
