package org.quorate.lab.drill.time;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** A process's own list of its collector's pauses, in a file that outlasts the process. */
public final class Pauses {
  /** The system property that names the file. */
  private static final String FILE = "drill.pauses";

  /** It ended at {@code atMs} after 1970. */
  record Pause(long atMs, int ms) {}

  private Pauses() {}

  /** The JVM option that has {@link #noteIfAsked} write beside this log. */
  public static String option(Path log) {
    return "-D" + FILE + "=" + log.toString().replaceFirst("\\.log$", ".pauses");
  }

  public static void noteIfAsked() {
    String file = System.getProperty(FILE);
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> note(Path.of(file)));
    }
  }

  /** Adds a line to the file for each pause from now on. */
  public static void note(Path logs, String process) throws IOException {
    note(file(Files.createDirectories(logs), process));
  }

  private static void note(Path file) {
    PrintStream out;
    try {
      out = new PrintStream(new FileOutputStream(file.toFile(), true), true);
    } catch (IOException unwritable) {
      return; // The drill's verdicts do not need it.
    }
    for (GarbageCollectorMXBean collector : collectors()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (news, _) -> {
                var info =
                    GarbageCollectionNotificationInfo.from((CompositeData) news.getUserData());
                out.print(news.getTimeStamp() + " " + info.getGcInfo().getDuration() + "\n");
              },
              null,
              null);
    }
  }

  /** Those of this JVM's collectors whose time stops it. */
  public static List<GarbageCollectorMXBean> collectors() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> !collector.getName().matches(".*(Concurrent|Cycles).*"))
        .toList();
  }

  static List<Pause> read(Path logs, String process) {
    try {
      return Files.readAllLines(file(logs, process)).stream()
          .filter(line -> line.matches("\\d{1,15} \\d{1,9}"))
          .map(line -> line.split(" ", -1))
          .map(words -> new Pause(Long.parseLong(words[0]), Integer.parseInt(words[1])))
          .toList();
    } catch (IOException none) {
      return List.of();
    }
  }

  private static Path file(Path logs, String process) {
    return logs.resolve(process + ".pauses");
  }
}
