package org.quorate.desk.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import org.quorate.base.PendingFile;
import org.quorate.election.SmallFile;
import org.quorate.protocol.definition.Manifest;

/**
 * The latest deadline that the desk has seen in a vote's log, for when it asks no node or none
 * answers. The log owns that fact, so a file that is lost is only written again.
 */
public final class SeenDeadline {
  private static final int MAX_BYTES = 64;

  private final Path file;
  private final Instant planned;

  /** {@code secret} is the registrar's file. */
  public SeenDeadline(Path secret, Manifest manifest) {
    file = ControlRoom.folderBeside(secret, manifest).resolve("deadline-1");
    planned = manifest.definition().closes();
  }

  public Instant get() {
    try {
      return Instant.parse(new String(SmallFile.read(file, MAX_BYTES), UTF_8));
    } catch (IOException | IllegalArgumentException | DateTimeParseException _) {
      return planned;
    }
  }

  void note(Instant logged) throws IOException {
    if (logged.isAfter(planned) && logged.isAfter(get())) {
      PendingFile.replace(file, logged.toString().getBytes(UTF_8));
    }
  }
}
