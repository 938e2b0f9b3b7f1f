package org.quorate.lab.drill.judge;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import org.quorate.base.LockFile;
import org.quorate.lab.drill.Folders;

/** A drill's output folder. It replaces an earlier drill's files, and touches nobody else's. */
public final class OutputFolder implements AutoCloseable {
  private static final String MARKER = ".drill";
  private static final List<String> NAMES =
      List.of(
          "board",
          "receipts",
          "evidence",
          "logs",
          "cluster",
          "history.jsonl",
          "resources.csv",
          "resources.md",
          "long-workload.json",
          "report.json",
          "report.html");

  private final LockFile lock;

  private OutputFolder(LockFile lock) {
    this.lock = lock;
  }

  public static OutputFolder claim(Path root) throws IOException {
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw new IOException(root + " is not a folder; give --out a new or empty folder");
    }
    Files.createDirectories(root);
    for (String name : Files.exists(root.resolve(MARKER)) ? List.<String>of() : NAMES) {
      if (Files.exists(root.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
        throw new IOException(
            root.resolve(name) + " exists and is not from a drill; give --out another folder");
      }
    }
    LockFile lock =
        LockFile.take(
            root.resolve(MARKER),
            "another drill is writing to " + root + "; give --out another folder");
    for (String name : NAMES) {
      Folders.delete(root.resolve(name));
    }
    return new OutputFolder(lock);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
