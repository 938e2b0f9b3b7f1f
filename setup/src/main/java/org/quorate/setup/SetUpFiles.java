package org.quorate.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.quorate.base.PendingFile;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;

/** File handling that the coordinator and the parties share. */
final class SetUpFiles {
  private SetUpFiles() {}

  /** A path beside another, whose name has this ending added. */
  static Path beside(Path path, String ending) {
    return Path.of(path.toAbsolutePath().normalize() + ending);
  }

  /** The finished election in a folder. A folder that holds anything else is refused. */
  static Optional<Manifest> finished(Path dir) throws IOException {
    if (Files.exists(dir.resolve("manifest"))) {
      return Optional.of(ElectionFolder.readManifest(dir));
    }
    if (Files.exists(dir)) {
      try (var files = Files.list(dir)) {
        if (files.findAny().isPresent()) {
          throw new IllegalArgumentException(
              dir + " holds other files. Give --election a new folder.");
        }
      }
    }
    return Optional.empty();
  }

  /** Renames a file or folder. Whatever had the name is kept, under another. */
  static void install(Path fresh, Path target, Consumer<String> say) throws IOException {
    if (Files.isDirectory(target) && finished(target).isEmpty()) {
      Files.delete(target);
    }
    if (Files.exists(target)) {
      Path aside = beside(target, ".replaced-1");
      for (int n = 2; Files.exists(aside); n++) {
        aside = beside(target, ".replaced-" + n);
      }
      PendingFile.rename(target, aside);
      say.accept("The earlier " + target + " is now " + aside + ".");
    }
    PendingFile.rename(fresh, target);
  }
}
