package org.quorate.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.registrar.OtherProcess;

class SentLogLockTest {
  static final class SecondMailing {
    private SecondMailing() {}

    public static void main(String[] args) throws IOException {
      SentLog.open(Path.of(args[0])).close();
      System.out.println("a second mailing got the log");
    }
  }

  @Test
  void aMailingKeepsItsLockWhileItsMessagesAreCounted(@TempDir Path dir) throws Exception {
    Path log = dir.resolve("mail.sent");
    try (var _ = SentLog.open(log)) {
      var _ = SentLog.countsIn(log);
      assertHolds("another command is sending", OtherProcess.output(SecondMailing.class, log));
    }
  }

  @Test
  void aWriteThatFailsHalfwayDoesNotTearTheLog(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("mail.sent");
    assertHolds("one write failed", OtherProcess.output(CrampedMailing.class, file));
    SentLog.open(file).close();
    assertEquals(new SentLog.Counts(2, 0, 0, List.of()), SentLog.countsIn(file));
  }

  /** A limit on its files' size stands for a disk that is full for a moment. */
  static final class CrampedMailing {
    private CrampedMailing() {}

    public static void main(String[] args) throws Exception {
      try (SentLog log = SentLog.open(Path.of(args[0]))) {
        log.note(SentLog.key("first"), SentLog.State.SENT);
        limitFilesTo(String.valueOf(Files.size(Path.of(args[0])) + 10));
        assertThrows(IOException.class, () -> log.note(SentLog.key("torn"), SentLog.State.UNKNOWN));
        limitFilesTo("unlimited");
        log.note(SentLog.key("second"), SentLog.State.SENT);
      }
      System.out.println("one write failed");
    }

    private static void limitFilesTo(String bytes) throws Exception {
      Process limit =
          new ProcessBuilder(
                  "prlimit", "--pid=" + ProcessHandle.current().pid(), "--fsize=" + bytes + ":")
              .start();
      assertTrue(limit.waitFor(Duration.ofMinutes(1)) && limit.exitValue() == 0, "prlimit failed");
    }
  }
}
