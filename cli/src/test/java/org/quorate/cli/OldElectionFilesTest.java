package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.lab.fixture.Cli;

/** B2051. Release 0.6.0 must still read the registrar's files of an election of version 2. */
@Timeout(60)
class OldElectionFilesTest {
  private static final String MAIL = " --smtp=smtp://127.0.0.1:1 --from=vote@example.org";
  private static final String ELECTION = " --election=DIR/election";
  private static final String SECRET = " --secret=DIR/registrar/roll.secret";
  private static final String CODES = " DIR/registrar/codes.csv" + ELECTION;
  private static final String WHY = "on Quorate 0.6.0";

  @TempDir Path dir;

  private Map<Path, Integer> contents() throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    try (Stream<Path> files = Files.list(dir.resolve("registrar"))) {
      for (Path file : files.toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }

  @ParameterizedTest
  @CsvSource({
    "mail send" + CODES + MAIL + " --wait=0," + WHY,
    "mail remind" + CODES + MAIL + " --wait=0," + WHY,
    "mail letters" + CODES + " --out=DIR/letters," + WHY,
    "desk serve --site=https://vote.example.org/ --listen=127.0.0.1:0"
        + (ELECTION + SECRET + MAIL + "," + WHY),
    "desk add ann" + ELECTION + SECRET + "," + WHY,
    "desk remove olive" + ELECTION + SECRET + "," + WHY,
    "desk staff" + ELECTION + SECRET + "," + WHY,
    "desk add ann" + SECRET + ",--election"
  })
  void aCommandThatWouldChangeTheirFormatIsRefused(String command, String reason) throws Exception {
    String archive = "../testdata/version-2-release-0.5.0/election.tar.gz";
    ProcessBuilder unpack =
        new ProcessBuilder(
            "tar", "xzf", archive, "-C", dir.toString(), "./election", "./registrar");
    assertEquals(0, unpack.start().waitFor());
    Files.copy(
        Path.of("../testdata/desk-format-1/roll.secret.desk"),
        dir.resolve("registrar/roll.secret.desk"));
    Map<Path, Integer> before = contents();
    for (Path file : before.keySet()) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }
    Object[] words =
        Stream.of(command.split(" ")).map(word -> word.replace("DIR", dir.toString())).toArray();
    assertHolds(reason, Cli.run(1, words));
    assertEquals(before, contents());
  }
}
