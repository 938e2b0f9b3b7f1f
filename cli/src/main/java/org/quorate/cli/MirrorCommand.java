package org.quorate.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.quorate.audit.Mirror;
import org.quorate.client.reading.ForkException;
import org.quorate.election.Progress;
import org.quorate.tlog.SignedHead;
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

  @Override
  public Integer call() throws Exception {
    source.requireLog("mirror");
    return source.use(
        (record, id) -> {
          Mirror mirror = Mirror.open(record, out, id, Progress.to(System.err)).withResult();
          try {
            if (follow) {
              mirror.follow(System.err::println);
            }
            SignedHead head = mirror.update();
            System.out.println(out + " holds " + head.size() + " entries, root " + head.root());
            return 0;
          } catch (ForkException e) {
            throw new IllegalStateException(mirror.describe(e), e);
          }
        });
  }
}
