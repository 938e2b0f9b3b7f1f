package org.quorate.lab.drill.judge;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quorate.audit.EvidenceFile;
import org.quorate.audit.Monitor;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.history.SeenHead;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.ForkEvidence;

/** Follows the election as an outsider: compares heads, and looks for an early result. */
final class Watcher implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Probe probe;
  private final Monitor monitor;
  private final BooleanSupplier closeOrdered;
  private final Set<SeenHead> heads = ConcurrentHashMap.newKeySet();
  private final Set<Integer> openedEarly = ConcurrentHashMap.newKeySet();
  private final Background<Boolean> looking;
  private final Background<Boolean> monitoring;

  Watcher(
      Manifest manifest,
      Network network,
      Path evidenceFolder,
      BooleanSupplier closeOrdered,
      Consumer<String> say)
      throws IOException {
    this.probe = new Probe(manifest, network);
    this.monitor = new Monitor(manifest, network, evidenceFolder, _ -> {});
    this.closeOrdered = closeOrdered;
    looking = new Background<>("watcher", this::look);
    monitoring = new Background<>("monitor", () -> monitor(say));
  }

  private boolean look() throws InterruptedException {
    while (true) {
      probe.heads().values().forEach(h -> heads.add(new SeenHead(h.size(), h.root().base64())));
      Set<Integer> opened = new TreeSet<>();
      probe.authorities().forEach((j, status) -> addIf(opened, j, status.opened()));
      probe.results().forEach((j, result) -> addIf(opened, j, result.yes() != null));
      if (!closeOrdered.getAsBoolean()) {
        openedEarly.addAll(opened);
      }
      Thread.sleep(PAUSE);
    }
  }

  private boolean monitor(Consumer<String> say) throws IOException, InterruptedException {
    boolean told = false;
    while (true) {
      monitor.round();
      if (!told && !monitor.evidence().isEmpty()) {
        told = true;
        say.accept("the monitor has evidence against replicas " + accused());
      }
      Thread.sleep(PAUSE);
    }
  }

  private static void addIf(Set<Integer> set, int authority, boolean condition) {
    if (condition) {
      set.add(authority);
    }
  }

  Set<SeenHead> heads() {
    return Set.copyOf(heads);
  }

  Set<Integer> openedEarly() {
    return Set.copyOf(openedEarly);
  }

  /** Who signed two heads, or a lone false one, by the monitor's files as checked offline. */
  Set<Integer> accused() throws IOException {
    Set<Integer> accused = new TreeSet<>();
    for (Path file : monitor.evidence()) {
      ForkEvidence evidence = EvidenceFile.check(file).evidence();
      accused.addAll(evidence.doubleSigners());
      Stream.of(evidence.smaller(), evidence.larger())
          .filter(head -> !head.certified())
          .forEach(head -> accused.addAll(head.signers()));
    }
    return accused;
  }

  @Override
  public void close() {
    looking.close();
    monitoring.close();
    monitor.close();
  }
}
