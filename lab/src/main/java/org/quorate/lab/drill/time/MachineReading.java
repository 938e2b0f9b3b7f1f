package org.quorate.lab.drill.time;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.lab.drill.Words;

/**
 * Linux's running totals for some of a machine's cores, and for all of its network interfaces.
 * Other systems read as zero.
 */
record MachineReading(Map<State, Long> ticks, Map<String, Long> sentBytes) {
  /** What a core can be doing, with the columns of /proc/stat that count it. */
  enum State {
    USER(1, 2),
    KERNEL(3),
    INTERRUPTS(6, 7),
    DISK(5),
    STOLEN(8),
    IDLE(4);

    @SuppressWarnings("ImmutableEnumChecker") // Never changed.
    private final int[] columns;

    State(int... columns) {
      this.columns = columns;
    }

    @Override
    public String toString() {
      return Words.of(this);
    }
  }

  private static final int SENT_COLUMN = 9;

  static MachineReading now(List<Integer> cores) {
    return parse(system("stat"), system("net/dev"), cores);
  }

  static MachineReading parse(String stat, String interfaces, List<Integer> cores) {
    Map<State, Long> ticks = new EnumMap<>(State.class);
    for (String line : stat.lines().filter(l -> l.matches("cpu\\d.*")).toList()) {
      String[] words = line.split(" +", -1);
      if (cores.contains(Integer.valueOf(words[0].substring("cpu".length())))) {
        for (State state : State.values()) {
          long sum = Arrays.stream(state.columns).mapToLong(c -> Long.parseLong(words[c])).sum();
          ticks.merge(state, sum, Long::sum);
        }
      }
    }
    Map<String, Long> sent = new HashMap<>();
    for (String line : interfaces.lines().filter(l -> l.contains(":")).toList()) {
      String[] words = line.strip().split("[: ]+", -1);
      sent.put(words[0], Long.parseLong(words[SENT_COLUMN]));
    }
    return new MachineReading(ticks, sent);
  }

  /** Whether a part could not be read this time, as when the process has no file left. */
  boolean lacksPartOf(MachineReading earlier) {
    return (ticks.isEmpty() && !earlier.ticks.isEmpty())
        || (sentBytes.isEmpty() && !earlier.sentBytes.isEmpty());
  }

  /** By loopback, or else by the busiest other interface: a tunnel's bytes pass through several. */
  long sentSince(MachineReading earlier, boolean byLoopback) {
    return sentBytes.entrySet().stream()
        .filter(one -> one.getKey().equals("lo") == byLoopback)
        .mapToLong(one -> one.getValue() - earlier.sentBytes.getOrDefault(one.getKey(), 0L))
        .max()
        .orElse(0);
  }

  /** The thousandths of the cores' time since then that went to this state. */
  int perMilleSince(MachineReading earlier, State state) {
    long all = Arrays.stream(State.values()).mapToLong(s -> since(earlier, s)).sum();
    return all == 0 ? 0 : (int) Math.round(1000.0 * since(earlier, state) / all);
  }

  /** Linux's count of waiting for the disk can go back. */
  private long since(MachineReading earlier, State state) {
    return Math.max(0, ticks.getOrDefault(state, 0L) - earlier.ticks.getOrDefault(state, 0L));
  }

  /** The processor's name, family and model, and its widest vectors. */
  static String processor() {
    String info = system("cpuinfo");
    String flags = " " + field(info, "flags") + " ";
    return info.isEmpty()
        ? System.getProperty("os.arch")
        : "%s (%s/%s, %s)"
            .formatted(
                field(info, "model name"),
                field(info, "cpu family"),
                field(info, "model"),
                flags.contains(" avx512f ")
                    ? "AVX-512"
                    : flags.contains(" avx2 ") ? "AVX2" : "no AVX2");
  }

  private static String field(String info, String name) {
    return info.lines()
        .map(line -> line.split("\\s*:\\s*", 2))
        .filter(pair -> pair.length == 2 && pair[0].equals(name))
        .map(pair -> pair[1])
        .findFirst()
        .orElse("");
  }

  private static String system(String file) {
    try {
      return Files.readString(Path.of("/proc", file));
    } catch (IOException notLinux) {
      return "";
    }
  }
}
