package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Manifest;
import org.quorate.setup.Invitation;
import org.quorate.setup.Operator;
import org.quorate.setup.Participant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "join",
    description =
        "Each party: make or load keys, confirm the election, do your part, and fetch the rest.",
    footer = {
      "%nIt waits for the others, and can be stopped and run again at any time.",
      "%nExamples:",
      "  quorate election join quorate://... --election election --keys my.key",
      "  quorate election join quorate://... --election election \\",
      "    --members members.csv --secret roll.secret"
    })
final class JoinCommand implements Callable<Integer> {
  @Parameters(paramLabel = "INVITATION", description = "Your line from the organiser.")
  private String line;

  @Mixin private ElectionCommand.Folder folder;
  @Mixin private Confirmation confirmation;

  @Option(
      names = "--keys",
      paramLabel = "FILE",
      description = "Your key file. It is made if there is none.")
  private @Nullable Path keys;

  @Option(names = "--members", paramLabel = "FILE", description = "Registrar: the member list.")
  private @Nullable Path members;

  @Option(
      names = "--secret",
      paramLabel = "FILE",
      description = "Registrar: the private file to make, from which all codes follow.")
  private @Nullable Path secret;

  @Mixin private RollCommand.ListFormat format;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Invitation invitation = Invitation.parse(line);
    Operator operator = new TerminalOperator(confirmation);
    Manifest manifest;
    String next;
    if (invitation.role().equals(Invitation.REGISTRAR)) {
      if (members == null || secret == null) {
        throw new IllegalArgumentException(
            "this is the registrar's invitation. Give --members and --secret.");
      }
      MemberList list = format.of(members);
      RollCommand.report(list.check(operator.progress()));
      manifest = Participant.joinAsRegistrar(invitation, folder.dir, list, secret, operator);
      next =
          ("Every code follows from %s. Copy it only with `quorate roll backup`, which encrypts the copy.%n"
                  + "Once the voting page is up, run `quorate roll issue`.")
              .formatted(secret);
    } else {
      if (keys == null || members != null || secret != null) {
        throw new IllegalArgumentException(
            "this invitation is for the role "
                + invitation.role()
                + ". Give --keys, and no list or secret.");
      }
      manifest = Participant.join(invitation, folder.dir, keys, operator);
      next = "Test your backup with `quorate keys check COPY --election %s`.".formatted(folder.dir);
      if (!invitation.role().equals("officer")) {
        next +=
            "%nStart your node with `quorate %s run --election %s --keys %s --data data-%.8s`."
                .formatted(invitation.role(), folder.dir, keys, manifest.idHex());
      }
    }
    System.out.printf(
        "Election id %s%nCheck that this is the id that the organiser publishes.%n%s%n",
        manifest.idHex(), next);
    return 0;
  }
}
