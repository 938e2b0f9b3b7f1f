package org.quorate.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.base.Require;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.RollRecovery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "repost",
    description =
        "Registrar: give the authorities and the board any changes to the roll that they have lost.",
    footer = {
      "%nRun it with your newest file. It exits with 1 if any change is left.",
      "%nExample:",
      "  quorate roll repost --election election --secret roll.secret"
    })
final class RepostCommand extends HelpDeskCommands.Desk {
  private static final String AUTHORITY = "authority-";

  @Option(
      names = "--another-person",
      paramLabel = "ID",
      description = "An added member who is not one of those whose revoked codes have voted.")
  private List<String> otherPeople = new ArrayList<>();

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "authority-N",
      description =
          "An authority that is gone for good. Any later change that it alone has is then lost.")
  private List<String> without = new ArrayList<>();

  @Override
  int run(RegisterSession desk) throws IOException {
    int authorities = desk.board().manifest().definition().authorities().size();
    List<String> names =
        IntStream.rangeClosed(1, authorities).mapToObj(j -> AUTHORITY + j).toList();
    Require.that(
        names.containsAll(without),
        "--without takes %s to %s.".formatted(names.getFirst(), names.getLast()));
    RollRecovery.Reposted done =
        new RollRecovery(desk)
            .repost(
                otherPeople,
                without.stream().map(name -> 1 + names.indexOf(name)).collect(Collectors.toSet()));
    System.out.println("The authorities have the register's journal.");
    System.out.println(
        done.boardRuns()
            ? "Posted again: %d.".formatted(done.posted())
            : "The board is not running, so nothing was posted. `quorate replica restore` can now fetch every change.");
    if (done.left() > 0) {
      System.err.printf(
          "quorate: members whose changes are left: %d. Run this again to see why.%n", done.left());
    }
    return done.left() == 0 ? 0 : 1;
  }
}
