package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.election.standing.Organiser;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.memberlist.MemberList;
import org.quorate.setup.HostedSetUp;
import org.quorate.setup.HostedSetUp.Standing;
import org.quorate.setup.Operator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "ask",
    description =
        "Organiser: ask the organisations' standing services to host a vote, and set it up.",
    footer = {
      "%nIt shows who has agreed, and ends when all host the vote. Run it again to go on",
      "after a stop. You are also the registrar.",
      "%nExample:",
      "  quorate election ask election.toml --election election --key organiser.key \\",
      "    --members members.csv --secret roll.secret"
    })
final class AskCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "The election file, with each organisation's line.")
  private Path file;

  @Mixin private ElectionCommand.Folder folder;
  @Mixin private Confirmation confirmation;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The file that `quorate election organiser` made.")
  private Path key;

  @Option(
      names = "--members",
      required = true,
      paramLabel = "FILE",
      description = "The member list.")
  private Path members;

  @Option(
      names = "--secret",
      required = true,
      paramLabel = "FILE",
      description = "The private file to make, from which all codes follow.")
  private Path secret;

  @Option(
      names = "--officer-keys",
      paramLabel = "FILE",
      description =
          "With invite_officer: her key file, which is made if need be. Default: officer.key beside the secret.")
  private @Nullable Path officerKeys;

  @Mixin private RollCommand.ListFormat format;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Operator operator = new TerminalOperator(confirmation);
    MemberList list = format.of(members);
    RollCommand.report(list.check(operator.progress()));
    Path officers = officerKeys == null ? secret.resolveSibling("officer.key") : officerKeys;
    Map<String, String> said = new HashMap<>();
    HostedSetUp.run(
        new HostedSetUp.Papers(file, folder.dir, list, secret, officers),
        OrganiserKey.read(key),
        operator,
        all -> {
          for (Standing one : all) {
            if (!one.words().equals(said.put(one.organisation(), one.words()))) {
              operator.say(one.organisation() + " " + one.words());
            }
          }
        },
        manifest -> operator.say("Election id " + manifest.idHex()));
    operator.say(
        "Every organisation hosts the vote. Run `quorate site`, and then `quorate roll issue`.");
    return 0;
  }

  @Command(
      name = "organiser",
      description = "Organiser: make your lasting key, and print the line that operators need.",
      footer = {
        "%nRun it again to see the line.",
        "%nExample:",
        "  quorate election organiser organiser.key --name 'Kestrel Federation'"
      })
  static final class Introduce implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Your key file. It is made if there is none.")
    private Path file;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "What operators know you by. A new file needs it.")
    private @Nullable String name;

    @Override
    public Integer call() throws IOException {
      if (!Files.exists(file)) {
        if (name == null) {
          throw new IllegalArgumentException(file + " does not exist. To make it, give --name.");
        }
        OrganiserKey.generate(name).write(file);
      }
      Organiser organiser = OrganiserKey.read(file).organiser();
      Require.that(
          name == null || name.equals(organiser.name()),
          file + " is the key of " + organiser.name() + ". Name another file.");
      System.out.println(organiser.line());
      return 0;
    }
  }
}
