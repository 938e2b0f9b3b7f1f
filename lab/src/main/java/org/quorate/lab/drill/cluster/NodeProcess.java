package org.quorate.lab.drill.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Fatal;
import org.quorate.base.Json;
import org.quorate.lab.drill.Folders;
import org.quorate.lab.drill.disk.DiskState;
import org.quorate.lab.drill.disk.PlayedDisk;
import org.quorate.lab.drill.node.Conduct;
import org.quorate.lab.drill.node.DrillNode;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Fault.Kind;
import org.quorate.lab.drill.workload.Workload;

/** One node's JVM. Its state follows from the faults in force, so faults may overlap freely. */
public final class NodeProcess {
  private static final Duration STARTING = Duration.ofSeconds(15);

  private final NodeSpec spec;
  private final Path log;
  private final List<Fault> inForce = new ArrayList<>();

  /** The size to which each full-disk fault in force has shrunk the disk. */
  private final Map<Fault, Long> diskBytes = new HashMap<>();

  private final Map<Long, Sample> samples = new LinkedHashMap<>();
  private final List<Crash> crashes = new ArrayList<>();
  private Jvm jvm;
  private Workload workload;
  private Path election;
  private Path data;
  private @Nullable Process process;
  private @Nullable Pause pause;
  private Cores cores = Cores.ANY;
  private long startedAt;

  /** Where the process's part of the log begins. */
  private long logFrom;

  private boolean hasHadFullDisk;
  private boolean retired;
  private long clockAheadMs;

  /** A node that stopped although the drill did not stop it. */
  public record Crash(NodeSpec node, String description) {}

  NodeProcess(NodeSpec spec, Jvm jvm, Workload workload, Path election, Path data, Path log) {
    this.workload = workload;
    this.spec = spec;
    this.election = election;
    this.data = data;
    this.log = log;
    this.jvm = jvm.pausesBeside(log);
  }

  public NodeSpec spec() {
    return spec;
  }

  public synchronized Path data() {
    return data;
  }

  /** Its process, if that has been running for a while and no fault is in force. */
  public synchronized OptionalLong undisturbedPid() {
    return process != null
            && inForce.isEmpty()
            && System.nanoTime() - startedAt > STARTING.toNanos()
        ? OptionalLong.of(process.pid())
        : OptionalLong.empty();
  }

  /** Kills it. It will start again on this release. */
  synchronized void stopToUpgrade() throws IOException {
    noticeCrash();
    kill();
    jvm = jvm.upgraded();
  }

  /** Has the same JVM stop its node and start one of another election. */
  synchronized void moveTo(Workload otherWorkload, Path otherElection, Path otherData)
      throws IOException {
    workload = otherWorkload;
    election = otherElection;
    data = otherData;
    settle();
  }

  synchronized void confine(Cores to) throws IOException {
    cores = to;
    if (process != null) {
      cores.confine(process);
    }
  }

  synchronized void setClock(Duration ahead) throws IOException {
    clockAheadMs = ahead.toMillis();
    settle();
  }

  /** Puts a fault in force. A rollback needs {@link #keepCopy} to have been called for it. */
  public synchronized void begin(Fault fault) throws IOException {
    noticeCrash();
    if (fault.kind() == Kind.FULL_DISK) {
      long free = (long) Objects.requireNonNullElse(fault.freeMib(), 0) << 20;
      diskBytes.put(fault, Folders.size(data) + free);
    }
    inForce.add(fault);
    settle();
    if (fault.kind() == Kind.WIPE || fault.kind() == Kind.ROLLBACK) {
      Folders.delete(data);
    }
    if (fault.kind() == Kind.ROLLBACK && Files.exists(copyFor(fault))) {
      Folders.copy(copyFor(fault), data);
    }
  }

  public synchronized void end(Fault fault) throws IOException {
    noticeCrash();
    inForce.remove(fault);
    diskBytes.remove(fault);
    settle();
    Process running = process;
    if (fault.kind() == Kind.FULL_DISK && running != null) {
      long from = logFrom;
      var _ =
          running
              .onExit()
              .thenRunAsync(() -> restartIfOutOfSpace(running, from), Thread::startVirtualThread);
    }
  }

  /** A write that failed as the fault ended stops the node only afterwards. */
  private synchronized void restartIfOutOfSpace(Process ended, long from) {
    try {
      if (diskBytes.isEmpty() && ranOutOfSpace(ended, from)) {
        settle();
      }
    } catch (IOException e) {
      crashes.add(new Crash(spec, spec.name() + " could not be started again: " + e));
    }
  }

  private boolean ranOutOfSpace(Process ended, long from) {
    if (ended.exitValue() != Fatal.EXIT_STATUS) {
      return false;
    }
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(from);
      String said = new String(in.readAllBytes(), UTF_8);
      int stop = said.indexOf(Fatal.STOPPING);
      return stop >= 0 && said.indexOf(PlayedDisk.NO_SPACE, stop) >= 0;
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Copies the data folder as it is at this instant; the node is stopped while that takes. */
  public synchronized void keepCopy(Fault rollback) throws IOException {
    Folders.delete(copyFor(rollback));
    try (Pause _ = process == null || pause != null ? null : new Pause(process.pid())) {
      Folders.copy(data, copyFor(rollback));
    }
  }

  private Path copyFor(Fault rollback) {
    return data.resolveSibling(spec.name() + ".at-" + rollback.atS() + "-less-" + rollback.ageS());
  }

  /** Starts, kills, pauses or instructs the process, as the faults in force require. */
  synchronized void settle() throws IOException {
    noticeCrash();
    if (retired || inForce.stream().anyMatch(fault -> fault.kind().endsProcess())) {
      kill();
      return;
    }
    if (process == null) {
      List<String> command =
          jvm.command(DrillNode.class, List.of(Json.MAPPER.writeValueAsString(spec)));
      logFrom = log.toFile().length();
      hasHadFullDisk = false;
      process =
          new ProcessBuilder(cores.confine(command))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
              .start();
      startedAt = System.nanoTime();
    }
    hasHadFullDisk |= !diskBytes.isEmpty();
    instruct(process.getOutputStream());
    boolean paused = inForce.stream().anyMatch(fault -> fault.kind() == Kind.PAUSE);
    if (paused && pause == null) {
      pause = new Pause(process.pid());
    } else if (!paused) {
      resume();
    }
  }

  private void instruct(OutputStream input) {
    Conduct conduct =
        new Conduct(
            election.toString(),
            data.toString(),
            inForce.stream().anyMatch(fault -> fault.kind() == Kind.ISOLATE),
            delayMs(Kind.SLOW),
            inForce.stream().map(Fault::how).filter(Objects::nonNull).toList(),
            clockAheadMs,
            false,
            workload.roundTripMs(),
            workload.playsDisks()
                ? new DiskState(
                    delayMs(Kind.SLOW_DISK),
                    diskBytes.values().stream().reduce(Long.MAX_VALUE, Math::min))
                : null);
    try {
      input.write((Json.MAPPER.writeValueAsString(conduct) + "\n").getBytes(UTF_8));
      input.flush();
    } catch (IOException e) {
      // The node has just exited, which the next look at it reports as a crash.
    }
  }

  private int delayMs(Kind kind) {
    return inForce.stream()
        .filter(fault -> fault.kind() == kind)
        .mapToInt(fault -> Objects.requireNonNull(fault.delayMs()))
        .sum();
  }

  private void kill() throws IOException {
    if (process != null) {
      sample(process);
      process.destroyForcibly().onExit().join();
      process = null;
    }
    resume();
  }

  private void resume() throws IOException {
    if (pause != null) {
      pause.close();
      pause = null;
    }
  }

  /** Kills the process for good. */
  synchronized void retire() throws IOException {
    retired = true;
    settle();
  }

  synchronized List<Sample> samples() {
    if (process != null) {
      sample(process);
    }
    return List.copyOf(samples.values());
  }

  synchronized List<Crash> crashes() {
    noticeCrash();
    return List.copyOf(crashes);
  }

  private void sample(Process running) {
    samples.merge(
        running.pid(), Sample.of(spec.role(), spec.name(), running.toHandle()), Sample::atLeast);
  }

  private void noticeCrash() {
    if (process != null && !process.isAlive()) {
      String description =
          "%s exited with status %d; see %s".formatted(spec.name(), process.exitValue(), log);
      // A node may stop when a write fails. It is started again when its faults next change.
      if (diskBytes.isEmpty() && !(hasHadFullDisk && ranOutOfSpace(process, logFrom))) {
        crashes.add(new Crash(spec, description));
      }
      process = null;
    }
  }
}
