package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.base.PendingFile;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.client.reading.RecordSource;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.tlog.Tile;

/**
 * A mirror's folder {@code positions}, which says where each member's ballot is in the log. With it
 * the voting page makes her receipt again after the nodes are gone. The page proves what it finds
 * there, and no audit reads it.
 */
final class MirroredPositions {
  static final String NAME = "positions";

  private static final int VERSION = 1;
  private static final int MEMBERS_IN_A_FILE = 4096;

  private MirroredPositions() {}

  /** Writes the files once the copy has a result, and so an audited log that takes no ballot. */
  static void writeIfDue(Manifest manifest, CertifiedLog log, Path folder) throws IOException {
    Path files = folder.resolve(NAME);
    if (!Files.isRegularFile(folder.resolve(MirroredResult.NAME))) {
      return;
    }
    int[] positions = new int[manifest.parameters().members()];
    RecordSource stored = RecordSource.folder(folder);
    for (long bundle = 0; bundle < Tile.count(0, log.size()); bundle++) {
      List<byte[]> entries = log.bundleIn(stored, bundle).entries();
      for (int i = 0; i < entries.size(); i++) {
        if (Entry.kind(entries.get(i)) == Entry.Kind.BALLOT) {
          positions[Entry.member(entries.get(i))] = Math.toIntExact(bundle * Tile.WIDTH + i);
        }
      }
    }
    for (int file = 0; file <= (positions.length - 1) / MEMBERS_IN_A_FILE; file++) {
      ByteWriter out = new ByteWriter().u8(VERSION);
      int first = file * MEMBERS_IN_A_FILE;
      for (int i = 0; i < Math.min(MEMBERS_IN_A_FILE, positions.length - first); i++) {
        out.u32(positions[first + i]);
      }
      PendingFile.replace(files.resolve(Integer.toString(file)), out.bytes());
    }
  }
}
