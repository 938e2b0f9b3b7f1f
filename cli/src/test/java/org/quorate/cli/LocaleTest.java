package org.quorate.cli;

import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocaleTest {
  @Test
  void numbersAreWrittenAlikeWhateverDigitsTheMachineUses(@TempDir Path dir) throws Exception {
    Path list = Files.writeString(dir.resolve("members.csv"), "id,name\n1,Al\n,Bo\n");
    List<String> arabic = List.of("-Duser.language=ar", "-Duser.country=EG");
    try (Programs programs = new Programs(dir)) {
      assertHolds("line 3:", programs.run(1, Programs.quorate(arabic, "roll", "check", list)));
    }
  }
}
