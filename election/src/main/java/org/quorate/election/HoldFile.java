package org.quorate.election;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.CloseHold;

/** An authority's latest {@link CloseHold}, beside the {@link ExtensionFiles} of a folder. */
public record HoldFile(Manifest manifest, Path parent, int authority) {
  private static final int MAX_BYTES = 256;

  public Path path() {
    return parent.resolve("extensions").resolve("hold-" + authority);
  }

  /** Returns once it is on stable storage. */
  public void write(CloseHold hold) throws IOException {
    PendingFile.replace(path(), hold.encode());
  }

  /** Empty if the file is absent or damaged. Every signed deadline then stands. */
  public Optional<CloseHold> read() throws IOException {
    if (!Files.exists(path())) {
      return Optional.empty();
    }
    try {
      return Optional.of(CloseHold.decode(manifest, SmallFile.read(path(), MAX_BYTES)))
          .filter(hold -> hold.authority() == authority);
    } catch (IllegalArgumentException damaged) {
      return Optional.empty();
    }
  }
}
