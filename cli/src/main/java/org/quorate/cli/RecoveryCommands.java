package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.PublicRecord;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.registrar.HelpDesk;
import org.quorate.organiser.registrar.Holder;
import org.quorate.organiser.registrar.RollRecovery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code roll} commands for a board that has lost its disks. */
final class RecoveryCommands {
  private RecoveryCommands() {}

  @Command(
      name = "export",
      description = "Registrar: write all your amendments, for `quorate replica restore`.",
      footer = {
        "%nRun it with your newest file, once the copy is final and the replicas are running",
        "without a quorum that is ready. The list names no member. It is good until they",
        "restart or log anything.",
        "%nExample:",
        "  quorate roll export --election election --secret roll.secret --from record \\",
        "    --out amendments"
      })
  static final class Export extends HelpDeskCommands.MakesList {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "DIR_OR_URL",
        description = "The copy of the record that the board will be restored from.")
    private String from;

    @Option(
        names = "--revoked",
        paramLabel = "ID",
        description =
            "If this file is a backup: a member whom you have taken off the roll since. The list revokes the code that she has in the copy.")
    private List<String> revoked = new ArrayList<>();

    @Option(
        names = "--replaced",
        paramLabel = "ID",
        description =
            "If this file is a backup: a member who has got a new code since. The list replaces the code that she has in the copy.")
    private List<String> replaced = new ArrayList<>();

    @Option(
        names = "--cancel-letters",
        paramLabel = "ID",
        description = "The same as --replaced, if that new code cancelled her letters.")
    private List<String> cancelled = new ArrayList<>();

    @Option(
        names = "--request",
        paramLabel = "FILE",
        description = "If this file is a backup, and there are two registrars: the other's list.")
    private @Nullable Path request;

    @Override
    int run(HelpDesk desk) throws IOException {
      try (PublicRecord copy = PublicRecord.at(from)) {
        RollRecovery.Exported list =
            new RollRecovery(desk)
                .export(
                    copy, new RollRecovery.Recalled(revoked, replaced, cancelled, request), out);
        System.out.printf(
            "Amendments: %d. Give %s to every replica's operator.%n", list.amendments(), out);
        System.out.printf(
            "%s If you have made one since, this file is a backup, and a restore would lose that change: export again from the newest, or name in --revoked each member who was taken off the roll, and in --replaced each who got a new code%s.%n",
            list.latest()
                .map(
                    id ->
                        "The last change that this file saw logged is for "
                            + DisplayText.quoted(id)
                            + ".")
                .orElse("This file has seen no change logged."),
            desk.board().manifest().definition().paperVoting().isPresent()
                ? ", or in --cancel-letters if that cancelled her letters"
                : "");
        for (Holder member : list.takenOff()) {
          System.out.printf(
              "This list takes %s off the roll. If she is still a member, export again without her in --revoked.%n",
              member.describe());
        }
        for (String id : list.interrupted()) {
          System.out.printf(
              "The change for %s was interrupted. The restore may complete it, and her old code then stops working. Repeat it once the board runs, so that she gets any new one.%n",
              DisplayText.quoted(id));
        }
        return 0;
      }
    }
  }

  @Command(
      name = "repost",
      description = "Registrar: post again the changes that a running board has lost.",
      footer = {
        "%nThe codes that went out last are then good. It exits with 1 if any change is left.",
        "%nExample:",
        "  quorate roll repost --election election --secret roll.secret"
      })
  static final class Repost extends HelpDeskCommands.Desk {
    @Option(
        names = "--another-person",
        paramLabel = "ID",
        description = "An added member who is not one of those whose revoked codes have voted.")
    private List<String> otherPeople = new ArrayList<>();

    @Option(
        names = "--request",
        paramLabel = "FILE",
        description = "With two registrars: the file that the first writes, and the second reads.")
    private @Nullable Path request;

    @Override
    int run(HelpDesk desk) throws IOException {
      RollRecovery.Reposted done = new RollRecovery(desk).repost(otherPeople, request);
      if (done.requested()) {
        System.err.printf(
            "Nothing has changed yet. Give %s to the second registrar, who runs this command with it.%n",
            request);
        return HelpDeskCommands.AWAITS_SECOND;
      }
      System.out.printf("Posted again: %d.%n", done.posted());
      if (done.left() > 0) {
        System.err.printf(
            "quorate: members whose changes are left: %d. Run this again to see why.%n",
            done.left());
      }
      return done.left() == 0 ? 0 : 1;
    }
  }
}
