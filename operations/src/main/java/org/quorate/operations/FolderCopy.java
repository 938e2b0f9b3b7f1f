package org.quorate.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.quorate.base.PendingFile;

/**
 * The election folder's copy of something that a command is about to send. A bad disk stops the
 * command before it sends, and never hides that it has.
 */
public final class FolderCopy implements AutoCloseable {
  private final Path target;
  private final PendingFile file;

  /** Stores the bytes under a name that no node reads. */
  public FolderCopy(Path target, byte[] content) throws IOException {
    this.target = target;
    try {
      file = PendingFile.stage(target, content);
    } catch (IOException e) {
      throw new IOException(
          "nothing was changed, since %s cannot be written: %s".formatted(target, e), e);
    }
  }

  /** Gives the file its name. Returns what the operator must be told if that fails. */
  public Optional<String> keep() {
    try {
      file.commit();
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "It could not be kept in %s (%s). Mend that, and run this again.".formatted(target, e));
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      // A temporary file that is left does no harm.
    }
  }
}
