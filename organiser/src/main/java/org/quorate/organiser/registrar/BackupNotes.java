package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.quorate.base.PendingFile;
import org.quorate.election.SmallFile;

/**
 * Says where a register's latest backup is. One note lies beside the register. A snapshot puts that
 * back too, so another lies beside each backup, and names any that followed it.
 */
record BackupNotes(Path register) {
  private static final String KIND = "quorate-backup/1 ";
  private static final int MAX_BYTES = 8192;

  Path own() throws IOException {
    return Path.of(register.toRealPath() + ".backed-up");
  }

  private static Path beside(Path backup) {
    return Path.of(backup + ".next");
  }

  Optional<Path> latest() throws IOException {
    if (!Files.exists(own())) {
      return Optional.empty();
    }
    return Optional.of(
        read(own())
            .orElseThrow(
                () ->
                    new IOException(
                        register + " has been moved or copied since its backup was made.")));
  }

  Optional<Path> after(Path backup) throws IOException {
    return Files.exists(beside(backup))
        ? read(beside(backup)).filter(Path::isAbsolute)
        : Optional.empty();
  }

  void nameLatest(Path backup) throws IOException {
    PendingFile.replacePrivate(own(), naming(backup));
  }

  void nameNext(Path earlier, Path backup) throws IOException {
    // It holds no secret, and root may write it in a folder that is not the registrar's.
    PendingFile.replace(beside(earlier), naming(backup));
  }

  void nameNoNext(Path backup) throws IOException {
    nameNext(backup, none());
  }

  /**
   * The backup's disk is there, the backup is not, and the register is no longer the file that was
   * copied.
   */
  boolean wasMovedIntoPlace(Path backup) throws IOException {
    return Files.notExists(backup)
        && Files.exists(beside(backup))
        && after(backup).isEmpty()
        && !read(beside(backup)).orElse(none()).equals(none());
  }

  private Path none() throws IOException {
    return Path.of("none " + Files.getAttribute(register, "creationTime"));
  }

  private byte[] naming(Path backup) throws IOException {
    return (start() + backup).getBytes(UTF_8);
  }

  private Optional<Path> read(Path note) throws IOException {
    String text = new String(SmallFile.read(note, MAX_BYTES), UTF_8);
    return text.startsWith(start())
        ? Optional.of(Path.of(text.substring(start().length())))
        : Optional.empty();
  }

  /** A note names its register too, so that a copy of the folder leaves the backup alone. */
  private String start() throws IOException {
    return KIND + register.toRealPath() + "\n";
  }
}
