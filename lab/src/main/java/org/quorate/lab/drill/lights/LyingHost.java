package org.quorate.lab.drill.lights;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.lab.drill.workload.LightFault;

/** Keeps the lights in a folder, as a host with a workload's faults would serve them. */
final class LyingHost implements LightFeed.Host {
  private final Path folder;
  private final List<LightFault> faults;
  private final DoubleSupplier seconds;
  private final double keptS;

  /** Each file's versions, by when they came. */
  private final Map<String, NavigableMap<Double, byte[]>> versions = new HashMap<>();

  /** When the version came that the folder has. */
  private final Map<String, Double> served = new HashMap<>();

  /** {@code seconds} counts from the start of the load. */
  LyingHost(Path folder, List<LightFault> faults, DoubleSupplier seconds) {
    this.folder = folder;
    this.faults = faults;
    this.seconds = seconds;
    keptS = faults.stream().mapToDouble(LyingHost::ageOf).max().orElse(0);
  }

  @Override
  public synchronized void put(String name, byte[] file) throws IOException {
    if (name.equals(Directory.FILE)) {
      LightFeed.folder(folder).put(name, file);
      return;
    }
    double now = seconds.getAsDouble();
    NavigableMap<Double, byte[]> all = versions.computeIfAbsent(name, _ -> new TreeMap<>());
    all.put(now, file);
    all.headMap(Objects.requireNonNullElse(all.floorKey(now - keptS), all.firstKey())).clear();
    serve(name, all, now);
  }

  /** Brings the folder up to date with the faults. */
  synchronized void refresh() throws IOException {
    for (var file : versions.entrySet()) {
      serve(file.getKey(), file.getValue(), seconds.getAsDouble());
    }
  }

  private void serve(String name, NavigableMap<Double, byte[]> all, double now) throws IOException {
    LightFault fault = faults.stream().filter(one -> one.activeAt(now)).findFirst().orElse(null);
    if (fault != null && fault.how() == LightFault.How.FREEZE) {
      return;
    }
    var due = all.floorEntry(now - (fault == null ? 0 : ageOf(fault)));
    if (due == null || (fault != null && fault.how() == LightFault.How.WITHHOLD)) {
      served.remove(name);
      Files.deleteIfExists(folder.resolve(name));
    } else if (!due.getKey().equals(served.put(name, due.getKey()))) {
      LightFeed.folder(folder).put(name, due.getValue());
    }
  }

  private static double ageOf(LightFault fault) {
    return Objects.requireNonNullElse(fault.ageS(), 0.0);
  }
}
