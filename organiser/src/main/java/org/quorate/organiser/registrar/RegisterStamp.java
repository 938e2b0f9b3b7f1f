package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.PendingFile;
import org.quorate.election.SmallFile;

/**
 * Tells a {@link Register} that was put back from a backup, which cannot know what it has handed
 * out since. The stamp lies beside it, and states when the file last changed, which no copying tool
 * can set. It cannot see a snapshot of a whole disk.
 */
record RegisterStamp(Path register) {
  private static final String KIND = "quorate-register-stamp/1 ";
  private static final Pattern WRITING =
      Pattern.compile(KIND + "(\\S+) writing from (\\d{1,18})\n");

  /** Whether the register is as the last command left it, even by being killed. */
  boolean isCurrent(long length) throws IOException {
    String found = Files.exists(file()) ? new String(SmallFile.read(file(), 100), US_ASCII) : "";
    Matcher writing = WRITING.matcher(found);
    return writing.matches()
        ? writing.group(1).equals(Files.getAttribute(file(), "creationTime").toString())
            && length >= Long.parseLong(writing.group(2))
        : found.equals(text());
  }

  /**
   * Call it before a write, with the length of the register's journal. Every older copy is shorter,
   * and a copy of the stamp has another birth time.
   */
  void announce(long length) throws IOException {
    try (PendingFile stamp = PendingFile.openPrivate(file())) {
      stamp.write(0, (KIND + stamp.born() + " writing from " + length + "\n").getBytes(US_ASCII));
      stamp.commit();
    }
  }

  void renew() throws IOException {
    PendingFile.replacePrivate(file(), text().getBytes(US_ASCII));
  }

  void remove() throws IOException {
    PendingFile.delete(file());
  }

  private Path file() throws IOException {
    return Path.of(register.toRealPath() + ".stamp");
  }

  private String text() throws IOException {
    return KIND + Files.getAttribute(register, "unix:ctime") + "\n";
  }
}
