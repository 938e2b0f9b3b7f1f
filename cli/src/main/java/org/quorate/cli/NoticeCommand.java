package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.election.Keyring;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.operations.AddressAnnouncer;
import org.quorate.protocol.entries.Notice;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "notice",
    description = {
      "Add or remove a server, add a worker, or change an address, while the election runs.",
      "Your own key signs it. Nodes, pages and commands pick it up with no restart."
    },
    footer = {
      "%nExamples:",
      "  quorate notice add-server a3.north.example:443 --election election --keys authority.key",
      "  quorate notice move old.north.example:443 new.north.example:443 --election election --keys my.key"
    })
final class NoticeCommand {
  static final class Signer {
    @Mixin ElectionCommand.Folder folder;

    @Option(names = "--keys", required = true, paramLabel = "FILE", description = "Your key file.")
    Path keys;

    void publish(Notice.Change change) throws IOException {
      try (FinalStep sending = new FinalStep();
          Network network = HttpNetwork.client(1)) {
        System.out.println(
            new AddressAnnouncer(folder.dir, network).publish(Keyring.read(keys), change, sending));
      }
    }
  }

  @Command(
      name = "add-server",
      description = "Give your authority another mask and seal server.",
      footer = {
        "%nExample:",
        "  quorate notice add-server a3.north.example:443 --election election --keys my.key"
      })
  void addServer(
      @Parameters(paramLabel = "HOST:PORT", description = "Its public address.") String address,
      @Mixin Signer signer)
      throws IOException {
    signer.publish(new Notice.AddServer(address));
  }

  @Command(
      name = "remove-server",
      description = "Take a server that you added off the list.",
      footer = {
        "%nExample:",
        "  quorate notice remove-server a3.north.example:443 --election election --keys my.key"
      })
  void removeServer(
      @Parameters(paramLabel = "HOST:PORT", description = "The address that it has now.")
          String address,
      @Mixin Signer signer)
      throws IOException {
    signer.publish(new Notice.RemoveServer(address));
  }

  @Command(
      name = "add-worker",
      description = "Give your replica another worker.",
      footer = {
        "%nExample:",
        "  quorate notice add-worker w3.example:443 w3.example:7300 --election election --keys my.key"
      })
  void addWorker(
      @Parameters(paramLabel = "HOST:PORT", description = "Its public address.") String address,
      @Parameters(paramLabel = "PEER:PORT", description = "Its address for other replicas.")
          String peer,
      @Mixin Signer signer)
      throws IOException {
    signer.publish(new Notice.AddWorker(address, peer));
  }

  @Command(
      name = "move",
      description = "Change one of your addresses.",
      footer = {
        "%nExample:",
        "  quorate notice move old.example:443 new.example:443 --election election --keys my.key"
      })
  void move(
      @Parameters(paramLabel = "FROM", description = "The address that it has now.") String from,
      @Parameters(paramLabel = "TO", description = "The new one.") String to,
      @Mixin Signer signer)
      throws IOException {
    signer.publish(new Notice.Move(from, to));
  }
}
