package org.quorate.lab.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Command;

/** The bench, crowd, coercion and secrecy commands. */
class LabCommandsTest {
  private static final String REAL = "111111111000000000";
  private static final String CLAIMED = "000000000111111111";

  @TempDir Path dir;

  /** The launcher must know the names without the lab, whose folder a release may lack. */
  @Test
  void theLauncherAddsTheLabForJustItsCommands() throws IOException {
    String launcher = Files.readString(Path.of(System.getProperty("quorate.home"), "quorate"));
    assertEquals(
        new LabCommands()
            .commands().stream()
                .map(command -> command.getAnnotation(Command.class).name())
                .sorted()
                .toList(),
        Stream.of(launcher.replaceFirst("(?s).*\n  (demo [^)]*)\\).*", "$1").split(" \\| "))
            .sorted()
            .toList());
  }

  @Test
  void benchPrintsOneObjectWithItsFiveFigures() {
    String json = run(0, "bench", "--json", "--seconds", 0, "--batch", 4, "--spoiled", 1);
    assertEquals(
        "{\"ballot_bytes\": 2878, \"voter_us\": N, \"mask_us\": N, \"seal_us\": N, \"verify_us\": N}",
        json.strip().replaceAll("[0-9]+\\.[0-9]", "N"));
    assertTrue(run(1, "bench", "--answers-per-lane", 19).contains("answers per lane"));
  }

  @Test
  void crowdListsItsScenariosAndRunsOne() {
    assertTrue(run(0, "crowd").lines().toList().contains("evening"));
    assertTrue(run(0, "crowd", "killed", "--small").contains(" 0 lost."));
    assertTrue(run(1, "crowd", "picnic").contains("there is no scenario picnic"));
  }

  @Test
  void aForgedTranscriptPassesUntilTheSealerLeaks() throws IOException {
    Path real = dir.resolve("real");
    Path lie = dir.resolve("lie");
    Path k = dir.resolve("k");
    run(0, "coercion", "record", real, "--answers", REAL, "--absent", "2,5,6", "--leak", k);
    run(0, "coercion", "forge", real, lie, "--answers", CLAIMED);
    assertTrue(run(0, "coercion", "check", real).contains(REAL));
    assertTrue(run(0, "coercion", "check", lie).contains(CLAIMED));
    assertTrue(run(0, "coercion", "check", real, "--leak", k).contains(REAL));
    assertTrue(run(1, "coercion", "check", lie, "--leak", k).contains("[1, 3, 4, 7]"));
    assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(real)));
  }

  @Test
  void aProgramThatSignsAHashMustBeDeceivedDuringTheSession() {
    Path real = dir.resolve("real");
    Path lie = dir.resolve("lie");
    String program = "--program=hash-in-signature";
    run(0, "coercion", "record", real, "--answers", REAL, program);
    assertTrue(run(1, "coercion", "forge", real, lie, "--answers", CLAIMED).contains("--claim"));
    run(0, "coercion", "record", lie, "--answers", REAL, "--claim", CLAIMED, program);
    assertTrue(run(0, "coercion", "check", lie).contains(CLAIMED));
  }

  @Test
  void badInputGetsItsCause() throws IOException {
    Path file = dir.resolve("file");
    assertTrue(run(1, "coercion", "record", file, "--answers", "10").contains("has 18 questions"));
    assertTrue(
        run(1, "coercion", "record", file, "--answers", REAL, "--absent", "2,3,4,5")
            .contains("too few"));
    Files.writeString(file, "a letter");
    assertTrue(run(1, "coercion", "check", file).contains("not a transcript"));
    assertTrue(run(1, "coercion", "record", file, "--answers", REAL).contains("exists already"));
    assertTrue(run(1, "secrecy", "--colluders", 8).contains("from 1 to 7"));
  }

  @Test
  void threeColludersCanExplainAnyAnswersAndFourReadTheBallot() {
    assertTrue(run(0, "secrecy", "--claim", CLAIMED).contains(CLAIMED + "  fits"));
    assertTrue(
        run(0, "secrecy", "--second-ballot").contains("Version 2: one authority reads nothing"));
    assertTrue(run(1, "secrecy", "--colluders", "1,3,5,7").contains("They read the ballot"));
  }
}
