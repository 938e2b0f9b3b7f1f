package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.SetUp;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Terms;

class OldVersionTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nobodyHelpsToSetUpANewElectionOfAnOldVersion(int version) throws Exception {
    SmallElection small = new SmallElection(dir, "");
    try {
      Definition current = SetUp.readDefinition(small.election);
      Definition old = current.with(version, version == 1 ? Terms.NONE : current.terms(), 1);
      Files.write(small.election.resolve("definition"), old.encode());
      small.command(0, "roll", "publish", small.members, "--secret", dir.resolve("secret"));
      String cause = "of version " + version;
      assertHolds(cause, small.command(1, "election", "table", small.keys("a1")));
      assertHolds(cause, small.command(1, "election", "escrow-key", small.keys("a1")));
      assertHolds(cause, small.command(1, "election", "sign", small.keys("a1"), "--yes"));
      assertHolds(cause, small.command(1, "election", "assemble"));
      assertHolds("define the election again", small.command(1, "election", "check"));
      assertFalse(Files.exists(small.election.resolve("signatures")));
    } finally {
      small.close();
    }
  }
}
