package org.quorate.registrar.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.sqlite.SQLiteJDBCLoader;

/**
 * Loads SQLite's native library, which the driver must unpack into a folder that allows programs.
 */
final class SqliteLibrary {
  private static final String FOLDER = "org.sqlite.tmpdir";

  private SqliteLibrary() {}

  /** Unless a folder is set, it takes the temporary one, the database's or the user's home. */
  static synchronized void load(Path database) throws IOException {
    if (System.getProperty(FOLDER) == null) {
      List<Path> folders =
          List.of(
              Path.of(System.getProperty("java.io.tmpdir")),
              requireNonNull(database.toAbsolutePath().getParent()),
              Path.of(System.getProperty("user.home")));
      Path usable =
          folders.stream()
              .filter(SqliteLibrary::allowsPrograms)
              .findFirst()
              .orElseThrow(() -> new IOException(cannotLoadFrom(folders)));
      System.setProperty(FOLDER, usable.toString());
    }
    try {
      SQLiteJDBCLoader.initialize();
    } catch (Exception e) {
      throw new IOException(cannotLoadFrom(System.getProperty(FOLDER)), e);
    }
  }

  private static String cannotLoadFrom(Object folders) {
    return "cannot load SQLite's library from %s. Add -D%s=FOLDER to JAVA_OPTS, with a folder that you can write and that is not mounted noexec."
        .formatted(folders, FOLDER);
  }

  private static boolean allowsPrograms(Path folder) {
    try {
      Path trial =
          Files.createTempFile(
              folder,
              "sqlite",
              null,
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      boolean allowed = Files.isExecutable(trial);
      Files.delete(trial);
      return allowed;
    } catch (IOException unwritable) {
      return false;
    }
  }
}
