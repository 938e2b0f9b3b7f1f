package org.quorate.voter.terminal;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.DataFolder;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.line.Ticket;

/** Her earliest ticket, which shows a later run that she came in time. Thread-safe. */
final class SavedTicket {
  private static final String FILE = "ticket";
  private static final int VERSION = 1;

  private final DataFolder folder;
  private @Nullable Ticket earliest;

  SavedTicket(DataFolder folder, Manifest manifest, int member) {
    this.folder = folder;
    try (InputStream file = Files.newInputStream(folder.resolve(FILE))) {
      Ticket saved =
          ByteReader.whole(
              file.readNBytes(1 + Ticket.BYTES + 1),
              in -> {
                in.version(VERSION);
                return Ticket.read(manifest.parameters(), in);
              });
      earliest = saved.isFor(manifest, member) ? saved : null;
    } catch (IOException | IllegalArgumentException absentOrDamaged) {
      earliest = null;
    }
  }

  synchronized @Nullable Ticket get() {
    return earliest;
  }

  synchronized void offer(Ticket ticket) throws IOException {
    if (earliest == null || ticket.time() < earliest.time()) {
      earliest = ticket;
      folder.write(FILE, ticket.write(new ByteWriter().u8(VERSION)).bytes());
    }
  }
}
