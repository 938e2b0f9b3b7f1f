package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.quorate.audit.Mirror;
import org.quorate.boardclient.reading.ForkException;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.replica.restoring.TailCopy;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "mirror",
    description = "Copy the public record to a folder that any web server can serve.",
    footer = {
      "",
      "Run it again to resume or to update. It checks heads and hashes, but not",
      "ballots: run `quorate audit` on the copy for that. Once the copy holds a result,",
      "it audits the copy itself, and writes the file `result` for the members' pages.",
      "",
      "Examples:",
      "  quorate mirror https://vote.example.org/record/ --out record/ --id ID",
      "  quorate mirror election/ --replicas --out record/ --follow"
    })
final class MirrorCommand implements Callable<Integer> {
  @Mixin private RecordOptions source;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "The copy's folder.")
  private Path out;

  @Option(names = "--follow", description = "Keep copying new entries until stopped.")
  private boolean follow;

  @Option(
      names = "--saved",
      description =
          "With --replicas, for restoring a board: copy all that any replica has"
              + " committed, even if it has no quorum.")
  private boolean saved;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "REPLICA",
      description = "With --saved: take nothing past the saved head from these, such as replica-2.")
  private List<String> without = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    if (saved && !source.readsReplicas()) {
      throw new IllegalArgumentException("--saved needs --replicas");
    }
    if (!saved && !without.isEmpty()) {
      throw new IllegalArgumentException("--without needs --saved");
    }
    if (saved && follow) {
      throw new IllegalArgumentException(
          "--saved copies once. Stop the mirror that follows, and run this without --follow");
    }
    return follow ? Mirror.throughOutages(this::run, System.err::println) : run();
  }

  private int run() throws Exception {
    source.requireLog("mirror");
    return source.use(
        (record, id) -> {
          try (PublicRecord read = saved ? SavedRecord.of(record) : record) {
            return copy(read, id);
          }
        });
  }

  private int copy(PublicRecord record, Optional<String> id) throws Exception {
    Mirror mirror = Mirror.open(record, out, id, Progress.to(System.err)).withResult();
    try {
      if (follow) {
        mirror.withCounters(source.counters()).follow(System.err::println);
      }
      SignedHead head = (saved ? mirror.withEverySource() : mirror).update();
      System.out.println(out + " holds " + head.size() + " entries, root " + head.root());
      mirror.warning().ifPresent(text -> System.err.println("warning: " + text));
      copyTail(record, head.size())
          .filter(whole -> whole.size() > head.size())
          .ifPresent(
              whole ->
                  System.out.printf(
                      "With the file `tail`, which only a restore reads: %d entries, root %s%n",
                      whole.size(), whole.root()));
      return 0;
    } catch (ForkException e) {
      throw new IllegalStateException(mirror.describe(e), e);
    }
  }

  /** A copy's tail is no part of the record, so a wrong one does not fail the mirror. */
  private Optional<TreeHead> copyTail(PublicRecord record, long size) throws IOException {
    TailCopy tails = new TailCopy(ElectionFolder.readManifest(out), without, System.err::println);
    if (source.readsReplicas()) {
      return saved ? Optional.of(tails.update(record, out)) : Optional.empty();
    }
    try {
      return tails.takeFrom(record, size, out);
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      System.err.println(
          "note: no file `tail` was copied, which only a restore reads: " + e.getMessage());
      return Optional.empty();
    }
  }
}
