package org.quorate.replica.worker;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The CPU time of this process's threads, by their names. It leaves out compiler and collector. */
final class ThreadTimes {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Map<Long, Long> before = new HashMap<>();

  /** Describes all since the last call, in microseconds for each ballot. */
  String take(int ballots) {
    Map<String, Long> nanos = new TreeMap<>();
    for (ThreadInfo thread : threads.dumpAllThreads(false, false, 0)) {
      long now = threads.getThreadCpuTime(thread.getThreadId());
      if (now > 0) {
        long used = now - before.getOrDefault(thread.getThreadId(), 0L);
        before.put(thread.getThreadId(), now);
        nanos.merge(thread.getThreadName().replaceAll("[-0-9]+$", ""), used, Long::sum);
        nanos.merge("ALL", used, Long::sum);
      }
    }
    return nanos.entrySet().stream()
        .filter(group -> group.getValue() / ballots >= 5_000)
        .map(group -> group.getKey() + "=" + group.getValue() / ballots / 1000)
        .collect(Collectors.joining(" ", "  threads ", ""));
  }
}
