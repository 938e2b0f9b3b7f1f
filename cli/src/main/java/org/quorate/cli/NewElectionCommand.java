package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.desk.prepare.ElectionDraft;
import org.quorate.election.Progress;
import org.quorate.memberlist.Census;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Definition;
import org.quorate.setup.electionfile.DefinitionSummary;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.setup.electionfile.StandIns;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "new",
    description = "Organiser: begin an election file from an earlier one.",
    footer = {
      "%nIt keeps every setting but the times and the parties' cards, and no comments.",
      "%nExample:",
      "  quorate election new 2031.toml --like 2030.toml --members members.csv \\",
      "    --opens '2031-05-01 09:00' --closes '2031-05-14 20:00'"
    })
final class NewElectionCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The election file to make.")
  private Path file;

  @Option(
      names = "--like",
      required = true,
      paramLabel = "FILE",
      description = "The earlier election file.")
  private Path earlier;

  @Option(
      names = "--opens",
      required = true,
      paramLabel = "TIME",
      description = "When voting opens, in the earlier file's time zone.")
  private String opens;

  @Option(names = "--closes", required = true, paramLabel = "TIME", description = "When it closes.")
  private String closes;

  @Option(
      names = "--title",
      paramLabel = "TEXT",
      description = "Its title, in every language. Default: the earlier one.")
  private @Nullable String title;

  @Option(
      names = "--members",
      paramLabel = "FILE",
      description = "The new member list, from which to count the members, sections and weights.")
  private @Nullable Path members;

  @Mixin private RollCommand.ListFormat format;

  @Override
  public Integer call() throws IOException {
    Require.that(
        !Files.isDirectory(earlier),
        earlier + " is a folder. Give --like the election file, as in election.toml.");
    ElectionDraft draft = ElectionDraft.read(earlier);
    draft.forgetCards();
    draft.set("opens", opens);
    draft.set("closes", closes);
    if (title != null) {
      draft.set("title", title);
    }
    Definition before = ElectionFile.read(file, draft.text(), new StandIns(), new byte[32]);
    Require.that(before.closes().isAfter(Instant.now()), "--closes has passed already.");
    if (members != null) {
      MemberList list = format.of(members);
      Progress progress = Progress.to(System.err);
      RollCommand.report(list.check(progress).warning(Census.unreadWeights(list, draft.columns())));
      List<String> notes =
          new ArrayList<>(draft.count(Census.tables(list, draft.columns(), progress)));
      notes.addAll(draft.fitQuestionsToSections());
      notes.forEach(note -> System.err.println("note: " + note));
    }
    PendingFile.create(file, draft.text().getBytes(UTF_8));
    try {
      System.out.println(DefinitionSummary.of(file, Instant.now()));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s is written, but the earlier settings do not fit this list. Mend it, and check it with `quorate election summary`.%n%s"
              .formatted(file, e.getMessage()),
          e);
    }
    System.out.printf(
        "Wrote %s, with the earlier questions. Edit them, and then run `quorate election coordinate`.%n",
        file);
    return 0;
  }
}
