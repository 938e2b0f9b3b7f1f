package org.quorate.cli;

import java.time.Clock;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.NodeElection;
import org.quorate.base.Fatal;
import org.quorate.election.ReplicaKeyring;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "replica",
    description = "Run a replica of the board.",
    footer = {
      "%nExample:",
      "  quorate replica run --election election --keys replica.key --data data"
    },
    subcommands = {ReplicaCommand.Run.class, ReplicaRestoreCommand.class})
final class ReplicaCommand {
  static final class OnePart {
    @Option(
        names = "--worker",
        paramLabel = "N",
        description = "Only this replica's Nth worker, from 1.")
    @Nullable Integer worker;

    @Option(names = "--sequencer", description = "Only the sequencer.")
    boolean sequencer;

    ReplicaPart part() {
      return worker == null ? ReplicaPart.SEQUENCER : ReplicaPart.worker(worker);
    }
  }

  @Command(
      name = "run",
      description = "Take ballots, order them with the other replicas and serve the public record.",
      footer = {
        "%nIt runs until it is stopped. It can be restarted at any time, with an old or",
        "empty data folder too, and catches up by itself. Start it before voting opens.",
        "%nExamples:",
        "  quorate replica run --election election --keys replica.key --data data",
        "  quorate replica run ... --worker 2",
        "  quorate replica run ... --certificate chain.pem --certificate-key key.pem"
      })
  static final class Run implements Callable<Integer> {
    @Mixin NodeOptions node;

    @ArgGroup @Nullable OnePart only;

    @Override
    public Integer call() throws Exception {
      ReplicaKeyring keys = ReplicaKeyring.read(node.keys);
      ReplicaNode.Config config =
          new ReplicaNode.Config(
              NodeElection.open(node.election),
              keys,
              node.data,
              only == null ? ReplicaPart.WHOLE : only.part(),
              Clock.systemUTC(),
              node.server.publicCertificate(),
              node.server.threads,
              Fatal::stop);
      return node.serve(keys.tls(), network -> ReplicaNode.start(config, network, node.keys));
    }
  }
}
