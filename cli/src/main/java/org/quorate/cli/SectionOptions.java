package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Census;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.setup.electionfile.ElectionFile;
import picocli.CommandLine.Option;

/** What {@code roll check} does about sections and weights. */
final class SectionOptions {
  @Option(
      names = "--section-column",
      paramLabel = "HEADING",
      description = "Count the members of each section, and print tables for the election file.")
  private String section = "";

  @Option(
      names = "--weight-column",
      paramLabel = "HEADING",
      description = "The same for each weight: how many votes a member's ballot counts as.")
  private String weight = "";

  @Option(
      names = "--election-file",
      paramLabel = "FILE",
      description = "Also check that the list fits this election's members, sections and weights.")
  private @Nullable Path electionFile;

  void check(MemberList list) throws IOException {
    ListColumns columns = new ListColumns(section, weight);
    boolean counts = !columns.equals(ListColumns.NONE);
    if (counts && electionFile != null) {
      throw new IllegalArgumentException(
          "the election file names the columns, so give either it or --section-column and --weight-column.");
    }
    Progress progress = Progress.to(System.err);
    MemberList.Checked checked = list.check(progress);
    if (electionFile != null) {
      Banding banding = Banding.of(ElectionFile.sketch(electionFile));
      banding.requireFit(list, checked, progress);
      columns = banding.columns();
    }
    String tables = counts ? Census.tables(list, columns, progress) : "";
    RollCommand.report(checked.warning(Census.unreadWeights(list, columns)));
    if (counts) {
      System.out.println(
          "\n# For the election file. Settings go above its first [[table]].\n" + tables);
    }
  }
}
