package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.quorate.base.PendingFile;
import org.quorate.election.SmallFile;

/**
 * Tells a {@link Register} that was put back from a backup, which cannot know what it has handed
 * out since. The stamp lies beside it, and states when the file last changed, which no copying tool
 * can set. It cannot see a snapshot of a whole disk.
 */
record RegisterStamp(Path register) {
  /** Whether the register is just as the last command left it. */
  boolean isCurrent() throws IOException {
    byte[] now = text();
    return Files.exists(file()) && Arrays.equals(SmallFile.read(file(), now.length), now);
  }

  void renew() throws IOException {
    PendingFile.replaceSecret(file(), text());
  }

  void remove() throws IOException {
    PendingFile.delete(file());
  }

  private Path file() throws IOException {
    return Path.of(register.toRealPath() + ".stamp");
  }

  private byte[] text() throws IOException {
    return ("quorate-register-stamp/1 " + Files.getAttribute(register, "unix:ctime") + "\n")
        .getBytes(US_ASCII);
  }
}
