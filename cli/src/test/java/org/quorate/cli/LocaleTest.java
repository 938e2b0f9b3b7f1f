package org.quorate.cli;

import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocaleTest {
  @Test
  void numbersAreWrittenAlikeWhateverDigitsTheMachineUses(@TempDir Path dir) throws Exception {
    Path list = Files.writeString(dir.resolve("members.csv"), "id,name\n1,Al\n,Bo\n");
    List<String> arabic = List.of("-Duser.language=ar", "-Duser.country=EG");
    try (Programs programs = new Programs(dir)) {
      assertHolds("line 3:", programs.run(1, Programs.quorate(arabic, "roll", "check", list)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"LANG=zz_ZZ.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.UTF-8 LC_TIME=zz_ZZ", "LANG=C"})
  void theLauncherKeepsAccentsWhateverLocaleIsNamed(String locale, @TempDir Path dir)
      throws Exception {
    Path launcher = MixedReleasesTest.launcherIn(dir);
    var classes = new Manifest();
    classes.getMainAttributes().putValue("Manifest-Version", "1.0");
    classes
        .getMainAttributes()
        .putValue(
            "Class-Path",
            Stream.of(System.getProperty("java.class.path").split(":", -1))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(dir.resolve("lib")).resolve("classes.jar");
    new JarOutputStream(Files.newOutputStream(jar), classes).close();
    // The shell makes the bytes, since this JVM's own locale may lack the letter.
    String script =
        "exec env -i PATH=\"$PATH\" JAVA_HOME=\"$1\" $2 bash \"$0\" keys $'Zo\\xc3\\xab'";
    try (Programs programs = new Programs(dir)) {
      assertHolds(
          "Zoë",
          programs.run(
              2,
              List.of(
                  "bash",
                  "-c",
                  script,
                  launcher.toString(),
                  System.getProperty("java.home"),
                  locale)));
    }
  }
}
