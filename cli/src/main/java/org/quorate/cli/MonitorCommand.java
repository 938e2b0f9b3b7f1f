package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.CopyWatch;
import org.quorate.audit.ElectionFiles;
import org.quorate.audit.Monitor;
import org.quorate.audit.PageWatch;
import org.quorate.audit.PageWatch.Verdict;
import org.quorate.base.Fatal;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.voter.site.Site;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "monitor",
    description = {
      "Compare the heads of all replicas and authorities, and keep evidence of forks.",
      "With --page, also check that the hosted voting page is the release's own."
    },
    footer = {
      "",
      "With --once it exits 0 if it found no conflict, 3 if it found one or --out has",
      "evidence of a fork, and 1 if it could not tell: no replica showed a certified",
      "head, some head could not be compared, or the page could not be fetched.",
      "",
      "Examples:",
      "  quorate monitor election/ --out evidence/",
      "  quorate monitor election/ --page https://vote.example.org/ \\",
      "    --election-file election.toml",
      "  quorate monitor election/ --once --head record/checkpoint"
    })
final class MonitorCommand implements Callable<Integer> {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration MEAN_PAGE_PAUSE = Duration.ofSeconds(30);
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

  @Option(
      names = "--page",
      paramLabel = "URL",
      description =
          "The voting page's address. Add any --language, --texts or --checker that `quorate site` was given.")
  private @Nullable URI page;

  @Mixin private SiteOptions site;

  @Option(names = "--once", description = "Ask every node once, then exit.")
  private boolean once;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (page != null && place.contains("://") && id.get().isEmpty()) {
      throw new IllegalArgumentException(
          "add --id. Without it, the host that is being checked could choose the election.");
    }
    Manifest manifest;
    try (PublicRecord record = PublicRecord.at(place)) {
      manifest = ElectionFiles.manifest(record, id.get());
    }
    Consumer<String> log = System.out::println;
    if (page != null && !site.hasElectionFile()) {
      log.accept(
          "note: without --election-file, the site's descriptions, links and contact are not checked. Nor are its pictures and colour.");
    }
    try (Network network = RecordOptions.network(place, manifest, 1);
        Monitor monitor = new Monitor(manifest, network, out, log);
        PageWatch pages = page == null ? null : watch(page, manifest, log)) {
      for (Path head : heads) {
        monitor.offer(head);
      }
      String named = VotingSite.isAt(place) ? VotingSite.recordOf(place) : place;
      CopyWatch copies = new CopyWatch(monitor, named, pages, log);
      monitor.round();
      if (once) {
        Verdict seen = copies.round();
        boolean compared = monitor.settle();
        return monitor.hasConflict() || seen == Verdict.DIFFERENT
            ? FOUND_EVIDENCE
            : compared && seen == Verdict.SAME ? 0 : 1;
      }
      // On a thread of its own, so that a slow host cannot hold up the watch for forks.
      try (RepeatedTask _ =
          new RepeatedTask("copies", Duration.ZERO, () -> checkAndRest(copies), Fatal::stop)) {
        while (true) {
          monitor.round();
          Thread.sleep(PAUSE);
        }
      }
    }
  }

  private PageWatch watch(URI address, Manifest manifest, Consumer<String> log) throws IOException {
    Site own = site.site(manifest);
    return site.hasElectionFile()
        ? new PageWatch(address, own.files(), out.resolve("page"), log)
        : new PageWatch(address, own::filesLike, out.resolve("page"), log);
  }

  /** The rest is random, so that the host cannot know the monitor by its rhythm. */
  private static void checkAndRest(CopyWatch copies) throws IOException, InterruptedException {
    copies.round();
    Thread.sleep(new SecureRandom().nextLong(2 * MEAN_PAGE_PAUSE.toMillis()));
  }
}
