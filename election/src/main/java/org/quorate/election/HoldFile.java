package org.quorate.election;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Optional;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Manifest;

/**
 * The place of an {@link OperatorHold}. Only a counter creates it, so a command that finds it
 * beside its keys knows that a counter reads it.
 */
public record HoldFile(Manifest manifest, Path folder) {
  private static final int MAX_BYTES = 256;

  /** Empty unless the keys are in a file that can be found by name, as a pipe cannot. */
  public static Optional<HoldFile> beside(Manifest manifest, Path keyFile) throws IOException {
    return Files.isRegularFile(keyFile)
        ? Optional.of(new HoldFile(manifest, SigningRecord.folder(keyFile)))
        : Optional.empty();
  }

  public Path path() {
    return folder.resolve(CounterFileNames.of("close-hold", manifest));
  }

  /** Whole or not. */
  public boolean exists() {
    return Files.exists(path(), LinkOption.NOFOLLOW_LINKS);
  }

  /** Returns once it is on stable storage. The counter may be another user than the writer. */
  public void write(OperatorHold hold) throws IOException {
    PendingFile.replace(path(), hold.encode(manifest));
  }

  /** Throws IllegalArgumentException if its bytes are wrong. */
  public OperatorHold read() throws IOException {
    return OperatorHold.decode(manifest, SmallFile.read(path(), MAX_BYTES));
  }
}
