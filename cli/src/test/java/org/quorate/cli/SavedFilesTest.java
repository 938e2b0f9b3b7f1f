package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.codesIn;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Syncs;

/** What a command says it has saved outlasts a power cut. */
@Timeout(240)
class SavedFilesTest {
  @TempDir Path dir;
  private SmallElection small;
  private String secret;
  private Path out;

  @BeforeEach
  void define() throws IOException {
    small = new SmallElection(dir, "");
    secret = "--secret=" + dir.resolve("registrar/secret");
    out = dir.resolve("out");
    small.command(0, "roll", "publish", small.members, secret);
  }

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  @Test
  void aSite() throws Exception {
    small.sign();
    Syncs.during(() -> small.command(0, "site", "--out", out.resolve("site"))).assertDurable(out);
  }

  @Test
  void aPreview() throws Exception {
    Syncs.during(() -> run(0, "preview", dir.resolve("election.toml"), "--out", out))
        .assertDurable(out);
  }

  @Test
  void aBallotItsReceiptAndAMirrorOfThem() throws Exception {
    small.signAndStart();
    small.startLate();
    Path codes = dir.resolve("codes.csv");
    small.command(0, "roll", "issue", small.members, secret, SITE, "--out", codes);
    Path code = Files.writeString(dir.resolve("code"), codesIn(Files.readString(codes)).getFirst());
    Object[] vote = {
      "vote",
      small.id(),
      "--code-file=" + code,
      "--answers=yes",
      "--data=" + out.resolve("state/quorate"),
      "--receipt=" + out.resolve("receipt")
    };
    Syncs.during(() -> small.command(0, vote)).assertDurable(out);
    assertTrue(Files.exists(out.resolve("receipt")));

    Path copy = dir.resolve("backup/record");
    Syncs.Action mirror = () -> run(0, "mirror", small.election, "--replicas", "--out", copy);
    Syncs.during(mirror).assertDurable(copy.getParent());
    // The first run may have been killed before a sync, so a second trusts none of its.
    Syncs.during(mirror).assertDurable(copy.resolve("tile"));
  }
}
