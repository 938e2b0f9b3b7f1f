package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.desk.DeskService;
import org.quorate.desk.Staff;
import org.quorate.desk.StaffStore;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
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
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where the nodes' operators reach this machine, during the set-up.")
  private String address;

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
    var settings =
        new OrganiserSteps.Settings(
            address, options.site, options.server.smtp(), templates.byKind());
    try (DeskOptions.Shutdown shutdown = new DeskOptions.Shutdown();
        OfficeFolder folder =
            new OfficeFolder(dir, siteFolder == null ? dir.resolve("site") : siteFolder);
        StaffStore book = new StaffStore(folder.secret, InstantSource.system());
        DeskService service =
            DeskService.takingUploads(
                book, options.settings(folder.sentLog), InstantSource.system())) {
      service.prepare(folder, settings, text -> System.err.println("note: " + text));
      if (book.staff().isEmpty()) {
        DeskCommand.addTo(book, "organiser", Staff.Role.ORGANISER, null);
      }
      shutdown.await(service);
      return 0;
    }
  }
}
