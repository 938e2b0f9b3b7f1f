package org.quorate.lab.drill.soak;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quorate.lab.drill.Folders;

/**
 * What one process holds. It is read from Linux's /proc.
 *
 * @param heapBytes what is left of its heap after a full collection
 * @param nativeBytes its resident memory outside the heap, without mapped files
 * @param files its open files and sockets
 * @param diskBytes the size of its data folder
 */
record Holding(long heapBytes, long nativeBytes, long files, long threads, long diskBytes) {
  /** A heap with compressed pointers lies below this address, and other memory above. */
  private static final long HEAP_ENDS = 32L << 30;

  private static final int PATIENCE_S = 30;
  private static final Pattern TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)$");
  private static final Pattern MAPPING = Pattern.compile("([0-9a-f]+)-[0-9a-f]+ .*");

  /** The process pauses for its collection. */
  static Holding of(long pid, Path data, Path scratch) throws IOException, InterruptedException {
    Path proc = Path.of("/proc", Long.toString(pid));
    return new Holding(
        liveHeap(pid, scratch),
        outsideHeap(Files.readAllLines(proc.resolve("smaps"))),
        count(proc.resolve("fd")),
        count(proc.resolve("task")),
        Folders.size(data));
  }

  private static long liveHeap(long pid, Path scratch) throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process asked =
        new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
            .redirectErrorStream(true)
            .redirectOutput(scratch.toFile())
            .start();
    try {
      var _ = asked.waitFor(PATIENCE_S, TimeUnit.SECONDS);
    } finally {
      asked.destroyForcibly();
    }
    Matcher total = TOTAL.matcher(Files.readString(scratch));
    if (!total.find()) {
      throw new IOException("process " + pid + " did not show its heap");
    }
    return Long.parseLong(total.group(1));
  }

  static long outsideHeap(List<String> smaps) {
    long kib = 0;
    boolean isHeap = false;
    for (String line : smaps) {
      Matcher mapping = MAPPING.matcher(line);
      if (mapping.matches()) {
        isHeap = Long.compareUnsigned(Long.parseUnsignedLong(mapping.group(1), 16), HEAP_ENDS) < 0;
      } else if (!isHeap && line.startsWith("Anonymous:")) {
        kib += Long.parseLong(line.replaceAll("\\D", ""));
      }
    }
    return kib << 10;
  }

  private static long count(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.count();
    }
  }
}
