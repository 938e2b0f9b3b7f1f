package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.AuthorityKeyring;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.LocalElection;

class KeysCommandTest {
  @TempDir Path dir;

  private static void expect(int status, String complaint, Object... words) {
    String output = Cli.run(status, words);
    assertTrue(output.contains(complaint), output);
  }

  @Test
  void keysAreNeverOverwritten() throws IOException {
    Path keys = dir.resolve("keys");
    expect(0, "", "keys", "new", "replica", "--keys", keys, "--card", dir.resolve("card"));
    byte[] made = Files.readAllBytes(keys);
    expect(
        1, "exists already", "keys", "new", "officer", "--keys", keys, "--card", dir.resolve("b"));
    expect(
        1, "exists already", "keys", "new", "officer", "--keys", dir.resolve("b"), "--card", keys);
    expect(2, "--card", "keys", "new", "officer", "--keys", keys);
    assertArrayEquals(made, Files.readAllBytes(keys));
  }

  @Test
  void aBackupPassesOnlyIfItWouldBringTheAuthorityBack() throws IOException {
    LocalElection election = LocalElection.offline(2, 4).members(10).create(dir);
    Path folder = election.electionDir();
    Path backup = Files.copy(election.authorityKeyFile(1), dir.resolve("backup"));
    Path otherCard = dir.resolve("card");
    election.authorityKeys(2).card().write(otherCard);
    Path cut = Files.write(dir.resolve("cut"), Arrays.copyOf(Files.readAllBytes(backup), 200));
    AuthorityKeyring.generate().write(dir.resolve("stranger"));

    expect(0, "", "keys", "check", backup, "--election", folder);
    expect(1, "the card is that of", "keys", "check", backup, "--card", otherCard);
    expect(1, "damaged or incomplete", "keys", "check", cut, "--election", folder);
    expect(1, "no authority with", "keys", "check", dir.resolve("stranger"), "--election", folder);
    expect(1, "does not exist", "keys", "check", dir.resolve("lost"), "--election", folder);
    AuthorityKeyring.erase(backup);
    expect(1, "were erased", "keys", "check", backup, "--election", folder);
  }
}
