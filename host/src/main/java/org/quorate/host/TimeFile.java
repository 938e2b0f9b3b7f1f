package org.quorate.host;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.Checksum;
import org.quorate.base.PendingFile;

/** A file that holds one time. A damaged one counts as missing, so it never gives a wrong time. */
record TimeFile(Path path) {
  private static final Pattern FORM = Pattern.compile("quorate/time/1 ([0-9]{1,15}) [0-9a-f]{8}\n");

  void write(Instant time) throws IOException {
    PendingFile.replace(path, text(time).getBytes(US_ASCII));
  }

  Optional<Instant> read() throws IOException {
    try {
      String text = new String(Files.readAllBytes(path), US_ASCII);
      return Optional.of(FORM.matcher(text))
          .filter(Matcher::matches)
          .map(form -> Instant.ofEpochMilli(Long.parseLong(form.group(1))))
          .filter(time -> text(time).equals(text));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static String text(Instant time) {
    String line = "quorate/time/1 " + time.toEpochMilli();
    return "%s %08x\n".formatted(line, Checksum.of(line.getBytes(US_ASCII)));
  }
}
