package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.desk.DeskService;
import org.quorate.desk.Staff;
import org.quorate.desk.StaffStore;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "prepare",
    description =
        "Serve pages for a whole election: the member list, the questions, the set-up, the codes, the help desk and the result.",
    footer = {
      "%nThe first start prints the organiser's password. Run it again to go on after a stop.",
      "%nExample:",
      "  quorate desk prepare agm-2030 --address setup.example.org:7000 \\",
      "    --site https://vote.example.org/ --smtp smtp://mail.example.org \\",
      "    --from vote@example.org"
    })
final class DeskPrepareCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "A private folder for this election. It is made if need be.")
  private Path dir;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description =
          "Without standing services: where the nodes' operators reach this machine, during the set-up.")
  private @Nullable String address;

  @Option(
      names = "--organiser-key",
      paramLabel = "FILE",
      description = "With standing services: the file that `quorate election organiser` made.")
  private @Nullable Path key;

  @Option(
      names = "--organisations",
      paramLabel = "FILE",
      description = "The lines of your usual organisations, with which a new election begins.")
  private @Nullable Path organisations;

  @Option(
      names = "--site-folder",
      paramLabel = "DIR",
      description =
          "Where to write the voting pages and the result, for your web server. Default: site, in the private folder.")
  private @Nullable Path siteFolder;

  @Mixin private DeskOptions options;
  @Mixin private TemplateOptions templates;

  @Override
  public Integer call() throws IOException {
    Require.that(
        organisations == null ? address != null || key != null : key != null,
        "give --organiser-key and --organisations, or --address if the organisations run no standing service.");
    var settings =
        new OrganiserSteps.Settings(
            address,
            key == null ? null : OrganiserKey.read(key),
            options.site,
            options.server.smtp(),
            templates.byKind());
    try (DeskOptions.Shutdown shutdown = new DeskOptions.Shutdown();
        OfficeFolder folder =
            new OfficeFolder(dir, siteFolder == null ? dir.resolve("site") : siteFolder);
        StaffStore book = new StaffStore(folder.secret, InstantSource.system());
        DeskService service =
            DeskService.takingUploads(
                book, options.settings(folder.sentLog), InstantSource.system())) {
      if (organisations != null) {
        folder.beginAmong(Organisation.readAll(organisations));
      }
      service.prepare(folder, settings, text -> System.err.println("note: " + text));
      if (book.staff().isEmpty()) {
        DeskCommand.addTo(book, "organiser", Staff.Role.ORGANISER, null);
      }
      shutdown.await("The help desk is at " + service.address());
      return 0;
    }
  }
}
