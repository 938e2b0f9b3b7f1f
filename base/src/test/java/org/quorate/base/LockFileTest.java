package org.quorate.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockFileTest {
  @TempDir Path dir;

  /** Holds the lock until its input ends. */
  static final class LockHolder {
    private LockHolder() {}

    public static void main(String[] args) throws IOException {
      try (var _ =
          LockFile.await(Path.of(args[2]), Path.of("it"), Duration.ofMinutes(1), _ -> {})) {
        System.out.println("held");
        System.in.transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  /** Takes one lock, and then a second. */
  static final class TakesTwoLocks {
    private TakesTwoLocks() {}

    public static void main(String[] args) throws IOException {
      try (var _ = LockFile.take(Path.of(args[0]), "taken")) {
        System.out.println("held");
        LockFile.await(Path.of(args[1]), Path.of("it"), Duration.ofMinutes(1), _ -> {}).close();
      }
    }
  }

  private static Process start(Class<?> main, String... args) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                main.getName()));
    command.addAll(List.of(args));
    return new ProcessBuilder(command).start();
  }

  @Test
  void twoProcessesMayWaitForEachOtherIfOneThenLetsGo() throws Exception {
    Path first = dir.resolve("first");
    Path second = dir.resolve("second");
    try (LockFile mine = LockFile.take(second, "taken")) {
      Process other = start(TakesTwoLocks.class, first.toString(), second.toString());
      try {
        assertTrue(other.inputReader(UTF_8).lines().anyMatch("held"::equals));
        LockFile.await(
                first, Path.of("it"), Duration.ofMinutes(1), _ -> assertDoesNotThrow(mine::close))
            .close();
        assertTrue(other.waitFor(Duration.ofMinutes(1)), "the other still waits");
        assertEquals(0, other.exitValue());
      } finally {
        other.destroyForcibly();
      }
    }
  }

  @Test
  void aWaitNamesTheHolderAndEnds() throws Exception {
    Path file = dir.resolve("lock");
    Process other = start(LockHolder.class, "roll", "waiting", file.toString());
    try {
      assertTrue(other.inputReader(UTF_8).lines().anyMatch("held"::equals));
      List<String> told = new ArrayList<>();
      IOException end =
          assertThrows(
              IOException.class,
              () -> LockFile.await(file, Path.of("it"), Duration.ofMillis(2100), told::add));
      String holder = "process " + other.pid() + " (`quorate roll waiting`)";
      assertEquals(List.of("waiting up to 2 s for " + holder + ", which is using it."), told);
      assertTrue(end.toString().contains(holder), end::toString);
      assertThrows(IOException.class, () -> LockFile.take(file, "held"));
      LockFile.await(file, Path.of("it"), Duration.ofMinutes(1), _ -> other.destroyForcibly())
          .close();
    } finally {
      other.destroyForcibly();
    }
  }

  @Test
  void aSecondThreadIsKeptOutUnderAnyNameOfTheFolder() throws IOException {
    Path alias = Files.createSymbolicLink(dir.resolve("alias"), dir).resolve("lock");
    try (var _ = LockFile.take(dir.resolve("lock"), "held")) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertEquals(
            "held",
            assertThrows(IOException.class, () -> LockFile.take(alias, "held")).getMessage());
      }
    }
    LockFile.take(alias, "held").close();
  }
}
