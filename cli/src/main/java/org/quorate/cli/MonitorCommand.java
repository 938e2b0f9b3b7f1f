package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.quorate.audit.ElectionFiles;
import org.quorate.audit.Monitor;
import org.quorate.client.reading.Directory;
import org.quorate.client.reading.PublicRecord;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "monitor",
    description = "Compare the heads of all replicas and authorities, and keep evidence of forks.",
    footer = {
      "",
      "With --once it exits 0 if it found no conflict, 3 if it wrote evidence,",
      "and 1 if no replica showed a certified head.",
      "",
      "Examples:",
      "  quorate monitor election/ --out evidence/",
      "  quorate monitor election/ --once --head record/checkpoint"
    })
final class MonitorCommand implements Callable<Integer> {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final int FOUND_EVIDENCE = 3;

  @Parameters(
      paramLabel = "DIR_OR_URL",
      description = "Where the manifest is: the election's folder or a public record.")
  private String place;

  @Mixin private ExpectedId id;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      defaultValue = "evidence",
      description = "Where evidence files go (default: ${DEFAULT-VALUE}).")
  private Path out;

  @Option(
      names = "--head",
      paramLabel = "FILE",
      description = "A checkpoint that someone else was shown, to compare too. May be repeated.")
  private List<Path> heads = new ArrayList<>();

  @Option(names = "--once", description = "Ask every node once, then exit.")
  private boolean once;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Manifest manifest;
    try (PublicRecord record = PublicRecord.at(place)) {
      manifest = ElectionFiles.manifest(record, id.get());
    }
    Consumer<String> log = System.out::println;
    try (Network network = Directory.of(HttpNetwork.client(1), manifest);
        Monitor monitor = new Monitor(manifest, network, out, log)) {
      for (Path head : heads) {
        monitor.offer(head);
      }
      while (true) {
        boolean hasHead = monitor.round();
        if (once) {
          return !monitor.evidence().isEmpty() ? FOUND_EVIDENCE : hasHead ? 0 : 1;
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
