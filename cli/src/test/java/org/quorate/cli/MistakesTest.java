package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.AuthorityKeyring;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.voter.site.Site;

/** Ordinary slips are put right, or are named before they do harm. */
@Timeout(60)
class MistakesTest {
  @TempDir Path dir;
  private Path folder;
  private Path keys;

  @BeforeEach
  void makeElection() throws IOException {
    LocalElection election = LocalElection.offline(2, 4).members(3).create(dir.resolve("made"));
    folder = election.electionDir();
    keys = election.authorityKeyFile(1);
  }

  private static void refused(String complaint, Object... words) {
    String output = Cli.run(1, words);
    assertTrue(output.contains(complaint), output);
  }

  @Test
  void aKeyFileSurvivesAWindowsEditor() throws IOException {
    String text = "\uFEFF" + Files.readString(keys).replace("\n", "\r\n");
    Path saved = Files.writeString(dir.resolve("saved"), text);
    Files.setPosixFilePermissions(saved, Files.getPosixFilePermissions(keys));
    assertTrue(Cli.run(0, "keys", "check", saved, "--election", folder).contains("authority 1"));
  }

  @Test
  void keysWhoseCardCannotBeWrittenAreNotLeftBehind() {
    Path fresh = dir.resolve("fresh");
    Cli.run(1, "keys", "new", "officer", "--keys", fresh, "--card", keys.resolve("card"));
    assertFalse(Files.exists(fresh));
  }

  @Test
  void secretsAreRefusedInThePublicFolder() throws IOException {
    Path inside = Files.copy(keys, folder.resolve("my.key"));
    for (String step : new String[] {"escrow-key", "sign", "check"}) {
      refused("folder is public", "election", step, "--election", folder, "--keys", inside);
    }
    Path data = folder.resolve("data");
    refused(
        "folder is public",
        "authority",
        "run",
        "--election",
        folder,
        "--keys",
        keys,
        "--data",
        data);
    assertFalse(Files.exists(data));
  }

  @Test
  void erasingWithAMistypedDataFolderDoesNotClaimSuccess() throws IOException {
    refused(
        "is not a folder",
        "authority",
        "erase",
        "--force",
        "--election=" + folder,
        "--keys=" + keys,
        "--data=" + dir.resolve("typo"));
    assertFalse(AuthorityKeyring.read(keys).secrets().isErased());
  }

  @Test
  void aTranslationThatBrowsersCannotReadIsRefused() throws IOException {
    Path texts =
        Files.writeString(dir.resolve("de"), new String(Site.englishTexts(), UTF_8), UTF_16);
    refused(
        "Save it as UTF-8",
        "site",
        "--election",
        folder,
        "--texts",
        texts,
        "--out",
        dir.resolve("s"));
  }

  @Test
  void auditingAnElectionFolderNamesTheFixFirst() {
    refused("quorate: add --replicas", "audit", folder);
    refused("with --id", "audit", dir, "--election", folder);
  }

  @Test
  void accentsArePrintedInTheCLocale() throws Exception {
    Path list = Files.writeString(dir.resolve("list"), "member_id\nZoë\nZoë\n");
    ProcessBuilder java =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "roll",
            "check",
            list.toString());
    java.environment().put("LC_ALL", "C");
    String output =
        new String(java.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    assertTrue(output.contains("Zoë"), output);
  }

  @Test
  void aSiteBeforeTheManifestNamesTheMissingStep() {
    refused("quorate election assemble", "site", "--election", dir, "--out", dir.resolve("s"));
  }
}
