package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.desk.Staff;
import org.quorate.desk.StaffStore;
import org.quorate.desk.StandingDesk;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = "Serve one desk for all your votes on standing services, and each vote's site.",
    footer = {
      "%nThe first start prints the organiser's password. Leave it running.",
      "%nExample:",
      "  quorate desk run desk --name 'Kestrel Federation' \\",
      "    --site https://vote.example.org/ --smtp smtp://mail.example.org \\",
      "    --from vote@example.org"
    })
final class DeskRunCommand implements Callable<Integer> {
  private static final int USUAL_SITE_PORT = 8102;

  @Parameters(
      paramLabel = "DIR",
      description = "A private folder for all the votes. It is made if need be.")
  private Path dir;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "At the first start: the name by which the organisations know you.")
  private @Nullable String name;

  @Option(
      names = "--site-listen",
      paramLabel = "HOST:PORT",
      description =
          "Where it serves the sites that members reach at --site. Default: 127.0.0.1, at that address's port or else 8102.")
  private @Nullable String siteListen;

  @Mixin private DeskOptions options;
  @Mixin private TemplateOptions templates;

  @Override
  public Integer call() throws IOException {
    DeskOptions.requireOrigin("--site", options.site);
    var sites = DeskOptions.socket(siteListen, options.site, USUAL_SITE_PORT);
    InstantSource clock = InstantSource.system();
    try (DeskOptions.Shutdown shutdown = new DeskOptions.Shutdown();
        DeskFolder folder = new DeskFolder(dir)) {
      var steps =
          new OrganiserSteps.Settings(
              null, folder.key(name), options.site, options.server.smtp(), templates.byKind());
      try (StaffStore book = new StaffStore(DeskFolder.staffIn(folder.path()), clock);
          StandingDesk desk =
              new StandingDesk(folder, book, options.settings(dir), sites, steps, clock)) {
        if (book.staff().isEmpty()) {
          DeskCommand.addTo(book, "organiser", Staff.Role.ORGANISER, null);
        }
        shutdown.await("The desk is at " + desk.address());
        return 0;
      }
    }
  }
}
