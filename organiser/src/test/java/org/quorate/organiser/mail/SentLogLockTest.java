package org.quorate.organiser.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.organiser.registrar.OpenRoll.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.organiser.OtherProcess;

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
    try (SentLog log = SentLog.open(file)) {
      log.note(SentLog.key("first"), SentLog.State.SENT);
      // What a full disk leaves of a line, here longer than the next.
      Files.writeString(
          file, "SITE https://vote.example.org/" + "x".repeat(80), StandardOpenOption.APPEND);
      log.note(SentLog.key("second"), SentLog.State.SENT);
    }
    SentLog.open(file).close();
    assertEquals(new SentLog.Counts(2, 0, 0), SentLog.countsIn(file));
  }
}
