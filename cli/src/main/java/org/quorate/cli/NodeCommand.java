package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Keyring;
import org.quorate.election.OfficerKeyring;
import org.quorate.election.ReplicaKeyring;
import org.quorate.setup.Backup;
import org.quorate.setup.EndedSetUp;
import org.quorate.setup.Invitation;
import org.quorate.setup.Operator;
import org.quorate.setup.Participant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description =
        "Operator: join an election by its invitation, and then run your authority or replica.",
    footer = {
      "%nIt is `election join` and then `authority run` or `replica run`. The same command",
      "restarts the node, and then needs no coordinator.",
      "%nExample:",
      "  quorate node quorate://... --election election --keys my.key --data data \\",
      "    --backup /media/usb/my.key"
    })
final class NodeCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "INVITATION",
      description = "Your line from the organiser. Once you have joined, you can leave it out.")
  private @Nullable String line;

  @Mixin private NodeOptions node;
  @Mixin private Confirmation confirmation;

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "Copy the key file here, unless that is done, and test the copy.")
  private @Nullable Path backup;

  @Override
  public Integer call() throws Exception {
    ElectionFolder.requireOutside(node.election, node.data);
    Require.that(
        line != null || Files.exists(node.election.resolve(ElectionFolder.MANIFEST)),
        "this node has not joined an election in %s. For its first start, give the invitation that the organiser sent you, as in `quorate node quorate://...`. If it has joined, check --election."
            .formatted(node.election));
    boolean joinedNow = line != null && join(Invitation.parse(line));
    if (backup != null && !joinedNow) {
      backUpAtRestart(backup);
    }
    System.out.println("Election id " + ElectionFolder.readManifest(node.election).idHex());
    return switch (Keyring.read(node.keys)) {
      case AuthorityKeyring _ -> {
        var run = new AuthorityCommand.Run();
        run.node = node;
        yield run.call();
      }
      case ReplicaKeyring _ -> {
        var run = new ReplicaCommand.Run();
        run.node = node;
        yield run.call();
      }
      case OfficerKeyring _ ->
          throw new IllegalArgumentException(
              node.keys + " has an officer's keys, and she runs no node.");
    };
  }

  /** The backup's disk may be locked away by now, which must not keep a node down. */
  private void backUpAtRestart(Path copy) throws IOException {
    Keyring keys = Keyring.read(node.keys);
    try {
      backUp(keys, copy);
    } catch (IOException | IllegalArgumentException e) {
      System.err.println(
          "Warning: there is no tested backup in %s: %s".formatted(copy, Failures.describe(e)));
    }
  }

  private void backUp(Keyring keys, Path copy) throws IOException {
    ElectionFolder.requireOutside(node.election, copy);
    Backup.make(node.keys, copy, keys.card());
    new TerminalOperator(confirmation).say("The backup in " + copy + " works.");
  }

  /** Returns false if this party had joined already. */
  private boolean join(Invitation invitation) throws IOException, InterruptedException {
    Require.that(
        invitation.isForNode(),
        "this invitation is for the %s, who runs no node. Use `quorate election join`."
            .formatted(invitation.role()));
    if (Participant.hasJoined(invitation, node.election)) {
      return false;
    }
    if (EndedSetUp.isIn(node.election, node.keys, invitation)) {
      System.err.println(
          "The coordinator does not answer, so this runs the signed election in %s. Check its id below."
              .formatted(node.election));
      return false;
    }
    // Joining can take days, so a wrong certificate is refused first.
    var _ = node.server.publicCertificate();
    Operator operator = new TerminalOperator(confirmation);
    if (backup != null) {
      backUp(Participant.keysFor(invitation, node.election, node.keys, operator), backup);
    }
    Participant.join(invitation, node.election, node.keys, operator);
    operator.say(
        "Check that the id below is the one that the organiser publishes. The node now starts.");
    return true;
  }
}
