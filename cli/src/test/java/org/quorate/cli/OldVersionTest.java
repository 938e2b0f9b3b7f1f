package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.SetUp;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Terms;

class OldVersionTest {
  @TempDir Path dir;

  @Test
  void nobodyHelpsToSetUpANewElectionOfVersion1() throws Exception {
    SmallElection small = new SmallElection(dir, "");
    try {
      Definition old = SetUp.readDefinition(small.election).with(1, Terms.NONE);
      Files.write(small.election.resolve("definition"), old.encode());
      small.command(0, "roll", "publish", small.members, "--secret", dir.resolve("secret"));
      assertHolds("version 1", small.command(1, "election", "table", small.keys("a1")));
      assertHolds("version 1", small.command(1, "election", "sign", small.keys("a1"), "--yes"));
      assertHolds("version 1", small.command(1, "election", "check"));
      assertFalse(Files.exists(small.election.resolve("signatures")));
    } finally {
      small.close();
    }
  }
}
