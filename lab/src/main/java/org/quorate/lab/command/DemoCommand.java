package org.quorate.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.Demo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Run a small election on this machine, with 7 authorities and 4 replicas.",
    footer = {
      "%nExamples:",
      "  quorate demo                 cast, close, count and audit, then stop",
      "  quorate demo --out demo-run  also keep the public record and the report",
      "  quorate demo --serve         links to vote with, and a desk for more votes"
    })
final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--serve",
      description = "Run a standing service instead: five organisations, a desk, and an open vote.")
  private boolean serve;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "With --serve: the pages' port on 127.0.0.1. Default: any free one.")
  private int port;

  @Option(names = "--out", paramLabel = "DIR", description = "Keep the files in this folder.")
  private @Nullable Path out;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (serve) {
      Demo.serve(out, port, System.out, System.err);
      return 0;
    }
    return Demo.run(out, System.out, System.err) ? 0 : 1;
  }
}
