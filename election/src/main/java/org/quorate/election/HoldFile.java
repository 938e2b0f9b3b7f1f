package org.quorate.election;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Optional;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Sizes;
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

  /**
   * Empty only if the file is absent.
   *
   * @throws IOException if it is damaged or cannot be read
   */
  public Optional<CloseHold> read() throws IOException {
    return read(path());
  }

  /** The same for the copy that a counter keeps beside this key file. */
  public Optional<CloseHold> readBeside(Path keyFile) throws IOException {
    return read(
        SigningRecord.folder(keyFile)
            .resolve(CounterFileNames.of(CounterFileNames.HOLD, manifest)));
  }

  private Optional<CloseHold> read(Path file) throws IOException {
    if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      return Optional.empty();
    }
    byte[] bytes = SmallFile.read(file, MAX_BYTES);
    try {
      CloseHold hold = CloseHold.decode(manifest, bytes);
      Require.that(hold.authority() == authority, "it is another authority's");
      return Optional.of(hold);
    } catch (IllegalArgumentException e) {
      byte[] form =
          new CloseHold(1, CloseHold.NONE, CloseHold.NONE, new byte[Sizes.SIGNATURE]).encode();
      throw NotSignedHere.orDamaged(file, bytes, form, e);
    }
  }
}
