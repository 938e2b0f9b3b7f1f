package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A mistyped or linked path never costs a file, and never makes a secret public. */
@Timeout(240)
class TypedPathsTest {
  private static final Path RECORD = Path.of("../testdata/vectors/version-2/record");

  @TempDir Path dir;
  private SmallElection small;

  @AfterEach
  void stop() throws Exception {
    if (small != null) {
      small.close();
    }
  }

  private String roll(int status, String secret, String verb, Object... words) {
    Object[] line = new Object[words.length + 3];
    line[0] = "roll";
    line[1] = verb;
    line[2] = "--secret=" + dir.resolve(secret);
    System.arraycopy(words, 0, line, 3, words.length);
    return small.command(status, line);
  }

  @Test
  void aRequestReplacesNothingButARequest() throws IOException {
    small = new SmallElection(dir, "registrars = 2");
    for (int registrar : List.of(1, 2, 1)) {
      roll(0, "secret-" + registrar, "publish", small.members, "--registrar", registrar);
    }
    small.signAndStart();
    small.startLate();
    roll(0, "secret-1", "issue", small.members, SITE, "--out", dir.resolve("codes"));
    Files.writeString(dir.resolve("passphrase"), "one line with no end");

    for (String name : List.of("codes", "secret-1", "a1.key", "passphrase")) {
      Path file = dir.resolve(name);
      byte[] before = Files.readAllBytes(file);
      assertHolds("exists already", roll(1, "secret-1", "revoke", "01", "--request", file));
      assertArrayEquals(before, Files.readAllBytes(file), name);
    }
    Path inPublic = small.election.resolve("request");
    assertHolds("is public", roll(1, "secret-1", "revoke", "01", "--request", inPublic));
    roll(3, "secret-1", "revoke", "01", "--request", dir.resolve("request"));
    roll(3, "secret-1", "revoke", "02", "--request", dir.resolve("request"));
  }

  @Test
  void aBackupMadeOfHardLinksIsNeverScrubbed() throws IOException {
    small = new SmallElection(dir, "");
    roll(0, "secret", "publish", small.members);
    small.sign();
    keepsBackupOf("r1.key", () -> run(0, "keys", "passphrase", "--remove", dir.resolve("r1.key")));
    keepsBackupOf(
        "secret", () -> roll(0, "secret", "issue", small.members, SITE, "--out=" + dir + "/codes"));
    keepsBackupOf("secret", () -> run(0, "keys", "passphrase", "--remove", dir.resolve("secret")));
    String data = "--data=" + Files.createDirectory(dir.resolve("data"));
    keepsBackupOf(
        "a1.key", () -> small.command(0, "authority", "erase", "--force", small.keys("a1"), data));
  }

  private void keepsBackupOf(String name, Runnable command) throws IOException {
    Path backup = Files.createLink(dir.resolve("backup"), dir.resolve(name));
    byte[] before = Files.readAllBytes(backup);
    command.run();
    assertArrayEquals(before, Files.readAllBytes(backup), name);
    Files.delete(backup);
  }

  @Test
  void noLinkLeadsASecretIntoThePublicFolder() throws IOException {
    small = new SmallElection(dir, "");
    Path link = Files.createSymbolicLink(dir.resolve("link"), small.election);
    Files.createSymbolicLink(dir.resolve("deep"), Files.createDirectory(link.resolve("sub")));
    Path outside = Files.createDirectory(dir.resolve("outside"));
    Files.createSymbolicLink(small.election.resolve("way-out"), outside);
    for (String secret :
        List.of("link/secret", "link/new/secret", "deep/../secret", "link/way-out/secret")) {
      assertHolds("is public", roll(1, secret, "publish", small.members));
      assertFalse(Files.exists(dir.resolve(secret)), secret);
    }
    String secret = "--secret=" + small.election.resolve("secret");
    assertHolds("is public", run(1, "roll", "publish", small.members, secret, "--election", link));
    roll(0, "election/../secret", "publish", small.members);
  }

  @Test
  void aCardDoesNotReplaceItsKeysThroughALink() throws IOException {
    Path card = Files.createSymbolicLink(dir.resolve("link"), dir).resolve("mine");
    run(1, "keys", "new", "officer", "--keys", dir.resolve("mine"), "--card", card);
    assertFalse(Files.exists(card));
  }

  @Test
  void aMirrorOrAResultReplacesNoFileOfSomethingElse() throws IOException {
    for (String name : List.of("roll", "policy", "checkpoint", "result")) {
      keeps("mirror", name);
    }
    for (String name : List.of("result.json", "result.csv", "result.html")) {
      keeps("result", name);
    }
    for (String command : List.of("mirror", "result", "mirror", "result")) {
      run(0, command, RECORD, "--out", dir.resolve("again"));
    }
  }

  private void keeps(String command, String name) throws IOException {
    Path out = Files.createTempDirectory(dir, command);
    Path hers = Files.writeString(out.resolve(name), "her own");
    assertHolds(hers.toString(), run(1, command, RECORD, "--out", out));
    assertEquals("her own", Files.readString(hers));
  }
}
