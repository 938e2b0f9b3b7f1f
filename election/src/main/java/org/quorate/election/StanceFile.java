package org.quorate.election;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Stance;
import org.quorate.protocol.entries.Stances;

/** The election folder's copy of the stances that one authority's operator has signed there. */
public record StanceFile(Manifest manifest, Path election, int authority) {
  public static final int MAX_BYTES = 1 << 17;

  public Path path() {
    return election.resolve("stances-" + authority);
  }

  /** None if it is absent, damaged or another election's: the counters have copies. */
  public List<Stance> read() {
    try {
      return Stances.decode(manifest, SmallFile.read(path(), MAX_BYTES));
    } catch (IOException | IllegalArgumentException e) {
      return List.of();
    }
  }

  public void write(List<Stance> stances) throws IOException {
    PendingFile.replace(path(), Stances.encode(stances));
  }
}
