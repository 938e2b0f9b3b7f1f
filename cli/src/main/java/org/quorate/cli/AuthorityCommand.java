package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.NodeElection;
import org.quorate.authority.AuthorityNode;
import org.quorate.authority.AuthorityPart;
import org.quorate.authority.counting.Erasure;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SigningRecord;
import org.quorate.group.Group;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "authority",
    description = "Run an authority, and erase its secrets afterwards.",
    footer = {
      "%nExample:",
      "  quorate authority run --election election --keys authority.key --data data"
    },
    subcommands = {AuthorityCommand.Run.class, ConfirmCommand.class, AuthorityCommand.Erase.class})
final class AuthorityCommand {
  static final class OnePart {
    @Option(
        names = "--server",
        paramLabel = "N",
        description = "Run only this authority's Nth mask and seal server, from 1.")
    @Nullable Integer server;

    @Option(names = "--counter", description = "Run only the counter.")
    boolean counter;

    @Option(
        names = "--shard",
        paramLabel = "HOST:PORT",
        description = "Run only a shard for the counter, listening here.")
    @Nullable String shard;

    AuthorityPart part() {
      if (counter) {
        return new AuthorityPart.Counter();
      }
      if (server != null) {
        return new AuthorityPart.Server(server - 1);
      }
      return shard != null ? new AuthorityPart.Shard(shard) : new AuthorityPart.All();
    }
  }

  @Command(
      name = "run",
      description = "Hand out masks, seal ballots, count the log and open its sums after close.",
      footer = {
        "%nIt runs until it is stopped, and can be restarted at any time.",
        "%nExamples:",
        "  quorate authority run --election election --keys authority.key --data data",
        "  quorate authority run ... --server 2",
        "  quorate authority run ... --shard 10.0.0.8:7100",
        "  quorate authority run ... --counter --shards 10.0.0.8:7100,10.0.0.9:7100"
      })
  static final class Run implements Callable<Integer> {
    @Mixin NodeOptions node;

    @ArgGroup @Nullable OnePart only;

    // Shards verify the log on other machines, each core some thousands of ballots a second. Off,
    // since they need machines, and the servers count what is left after the close. Give it when
    // quorate_tally_lag keeps growing. See journal/counting-at-scale.md.
    @Option(
        names = "--shards",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "The shards that the counter may hand work to.")
    @Nullable List<String> shards;

    @Override
    public Integer call() throws Exception {
      // The folder is public, and sums that release 0.3.0 saved are not encrypted.
      ElectionFolder.requireOutside(node.election, node.data);
      Group.warmUpInBackground();
      AuthorityKeyring keys = AuthorityKeyring.read(node.keys);
      var config =
          new AuthorityNode.Config(
              NodeElection.open(node.election),
              keys,
              node.data,
              Clock.systemUTC(),
              only == null ? new AuthorityPart.All() : only.part(),
              node.server.threads,
              shards == null ? List.of() : shards,
              node.server.publicCertificate(),
              AuthorityNode.Config.PATIENCE,
              node.keys);
      return node.serve(
          keys.tls(), network -> AuthorityNode.start(config, network).checkingOwnPorts());
    }
  }

  @Command(
      name = "erase",
      description = "Erase the mask seed and Diffie-Hellman keys, once the result stands.",
      footer = {
        "%nStop the authority first. This cannot be undone. Do it on each of the authority's",
        "machines, and destroy the backups of the key file too.",
        "%nExample:",
        "  quorate authority erase --election election --keys authority.key --data data"
      })
  static final class Erase implements Callable<Integer> {
    @Option(
        names = "--election",
        required = true,
        paramLabel = "DIR",
        description = "The election folder, with its signed manifest.")
    Path election;

    @Option(
        names = "--keys",
        required = true,
        paramLabel = "FILE",
        description = "This authority's key file.")
    Path keys;

    @Option(
        names = "--data",
        required = true,
        paramLabel = "DIR",
        description = "This machine's data folder. The counter's shows the result.")
    Path data;

    @Option(
        names = "--force",
        description = "Erase although this data folder does not show a final result.")
    boolean force;

    @Option(
        names = {"--finished", "--abandoned"},
        paramLabel = "ELECTION",
        description =
            "Another election that used these keys and needs them no more, by the 16 digits that"
                + " the refusal shows. Give it once for each.")
    List<String> over = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      if (!Files.isDirectory(data)) {
        throw new IllegalArgumentException(
            data
                + " is not a folder. Name the one that the authority ran with, since it holds secret sums too. If that is gone, name an empty folder.");
      }
      ElectionFolder folder = ElectionFolder.open(election);
      Erasure.erase(folder, keys, data, force, over);
      System.out.println(
          "Erased the secrets in "
              + keys
              + (SigningRecord.shows(keys, folder.definition())
                  ? ". Now destroy its backups."
                  : ". This copy has no record of what else the keys have signed. Keep the backups"
                      + " until erase has run on the key file that signed the manifest."));
      return 0;
    }
  }
}
