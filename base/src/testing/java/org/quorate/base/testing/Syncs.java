package org.quorate.base.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** The files and folders that this JVM synced while an action ran, in order. */
public record Syncs(List<Path> synced) {
  public interface Action {
    void run() throws Exception;
  }

  public static Syncs during(Action action) throws Exception {
    Path dump = Files.createTempFile("syncs", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(dump);
      return new Syncs(
          RecordingFile.readAllEvents(dump).stream()
              .sorted(Comparator.comparing(RecordedEvent::getStartTime))
              .map(event -> Path.of(event.getString("path")).toAbsolutePath())
              .toList());
    } finally {
      Files.delete(dump);
    }
  }

  /**
   * Asserts that all in this new folder would outlast a power cut, and so would its name. A file is
   * synced under a temporary name, so the files of each folder are only counted.
   */
  public void assertDurable(Path top) throws IOException {
    List<String> faults = new ArrayList<>();
    try (Stream<Path> all = Files.walk(top)) {
      for (Path folder : all.filter(Files::isDirectory).toList()) {
        if (!synced.contains(folder.getParent())) {
          faults.add("the name of " + folder + " is not synced");
        }
        List<Path> files = synced.stream().filter(path -> isFileIn(folder, path)).toList();
        try (Stream<Path> held = Files.list(folder)) {
          if (held.filter(path -> isFileIn(folder, path) && path.toFile().length() > 0).count()
              > files.stream().distinct().count()) {
            faults.add("a file in " + folder + " is not synced");
          }
        }
        if (!files.isEmpty() && synced.lastIndexOf(folder) < synced.lastIndexOf(files.getLast())) {
          faults.add("the name of a file in " + folder + " is not synced");
        }
      }
    }
    assertEquals(List.of(), faults);
  }

  private static boolean isFileIn(Path folder, Path path) {
    return folder.equals(path.getParent()) && !Files.isDirectory(path);
  }
}
