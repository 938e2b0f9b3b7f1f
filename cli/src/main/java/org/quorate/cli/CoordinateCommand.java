package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.quorate.setup.Coordinator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "coordinate",
    description =
        "Organiser: invite the parties, and pass their files on until all have the election.",
    footer = {
      "%nRun it again to go on after a stop, or after correcting the file.",
      "%nExample:",
      "  quorate election coordinate election.toml --election election \\",
      "    --address setup.example.org:7000"
    })
final class CoordinateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The election file. It needs no cards.")
  private Path file;

  @Mixin private ElectionCommand.Folder folder;
  @Mixin private Confirmation confirmation;

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where the parties reach this machine.")
  private String address;

  @Option(
      names = "--reset",
      paramLabel = "PARTY",
      description =
          "Give a party, such as 'authority North', a new invitation, and forget its keys.")
  private List<String> reset = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Coordinator.run(file, folder.dir, address, reset, new TerminalOperator(confirmation));
    System.out.println("Every party has the election. Publish its id, and run `quorate site`.");
    return 0;
  }
}
