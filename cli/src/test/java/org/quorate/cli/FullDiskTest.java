package org.quorate.cli;

import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The exit status of a process that cannot write. */
@Timeout(240)
class FullDiskTest {
  @TempDir Path dir;

  private String run(int status, String script, Object... words) throws Exception {
    List<String> line = new ArrayList<>(List.of("bash", "-c", script, "bash"));
    line.addAll(Programs.quorate(List.of("-XX:-UsePerfData"), words));
    try (Programs programs = new Programs(dir)) {
      return programs.run(status, line);
    }
  }

  @Test
  void aCommandWhoseOutputIsLostDoesNotSucceed() throws Exception {
    Path record = Path.of("../testdata/vectors/version-2/record").toAbsolutePath();
    assertHolds("could not write", run(1, "exec \"$@\" > /dev/full", "audit", record, "--json"));
  }

  @Test
  void aNodeThatCannotWriteAsItStartsExitsAsOneThatIsRunningDoes() throws Exception {
    SmallElection small = new SmallElection(dir, "");
    try {
      small.command(0, "roll", "publish", small.members, "--secret=" + dir.resolve("roll.secret"));
      small.sign();
      for (String node : List.of("replica r1", "authority a1")) {
        String[] parts = node.split(" ", -1);
        Object[] start = {
          parts[0], "run", small.keys(parts[1]), "--election", small.election, "--data", parts[1]
        };
        run(74, "ulimit -f 0; exec \"$@\"", start);
      }
    } finally {
      small.close();
    }
  }
}
