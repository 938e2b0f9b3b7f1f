package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.quorate.client.reading.Directory;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.net.Network;
import org.quorate.organiser.LaterClose;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "extend",
    description = "Authority: sign a later closing time. It cannot be taken back.",
    footer = {
      "%nIt takes effect once the threshold of authorities have signed the same time. It",
      "works while the board is down, even past the old closing time.",
      "%nExample:",
      "  quorate election extend --election election --keys north.key \\",
      "    --closes \"2030-05-14 22:00\""
    })
final class ExtendCommand implements Callable<Integer> {
  @Mixin private ElectionCommand.Folder folder;
  @Mixin private Confirmation confirmation;

  @Option(
      names = "--keys",
      required = true,
      paramLabel = "FILE",
      description = "This authority's key file.")
  private Path keys;

  @Option(
      names = "--closes",
      required = true,
      paramLabel = "TIME",
      description = "The new closing time, in the election's time zone.")
  private String closes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Network network = Directory.open(ElectionFolder.readManifest(folder.dir), folder.dir)) {
      LaterClose later = new LaterClose(folder.dir, AuthorityKeyring.read(keys), closes, network);
      if (!later.check(Instant.now())) {
        System.out.println("The deadline is " + later.deadline() + " already.");
        return 0;
      }
      confirmation.require("Move the close to " + later.deadline() + "?");
      later.sign().forEach(System.out::println);
    }
    return 0;
  }
}
