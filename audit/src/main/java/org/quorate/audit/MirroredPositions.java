package org.quorate.audit;

import static org.quorate.boardclient.reading.MirroredBallots.MEMBERS_IN_A_FILE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.quorate.base.ByteWriter;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.Entries;
import org.quorate.boardclient.reading.MirroredBallots;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;

/**
 * A mirror's folder {@code positions}, which says where each member's ballot is in the log. With it
 * the page and the terminal make her receipt again after the nodes are gone. They prove what they
 * find there, so a wrong file can only withhold a receipt.
 */
final class MirroredPositions {
  static final String NAME = MirroredBallots.FOLDER;

  private final int[] positions;

  MirroredPositions(Manifest manifest) {
    positions = new int[manifest.parameters().members()];
  }

  /** Takes entries that an audit has passed. */
  void add(Entries passed) {
    int position = Math.toIntExact(passed.start());
    for (byte[] entry : passed.entries()) {
      if (Entry.kind(entry) == Entry.Kind.BALLOT) {
        positions[Entry.member(entry)] = position;
      }
      position++;
    }
  }

  int files() {
    return Math.ceilDiv(positions.length, MEMBERS_IN_A_FILE);
  }

  static String path(int file) {
    return NAME + "/" + file;
  }

  byte[] bytes(int file) {
    ByteWriter out = new ByteWriter().u8(MirroredBallots.VERSION);
    int first = file * MEMBERS_IN_A_FILE;
    for (int i = 0; i < Math.min(MEMBERS_IN_A_FILE, positions.length - first); i++) {
      out.u32(positions[first + i]);
    }
    return out.bytes();
  }

  static void remove(Path folder) throws IOException {
    if (Files.isDirectory(folder.resolve(NAME))) {
      try (Stream<Path> files = Files.list(folder.resolve(NAME))) {
        for (Path file : files.toList()) {
          PendingFile.delete(file);
        }
      }
    }
  }

  void writeTo(Path folder) throws IOException {
    for (int file = 0; file < files(); file++) {
      PendingFile.replace(folder.resolve(path(file)), bytes(file));
    }
  }
}
