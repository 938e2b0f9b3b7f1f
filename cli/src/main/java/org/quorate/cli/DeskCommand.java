package org.quorate.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.client.addresses.Directory;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.PublicCertificate;
import org.quorate.organiser.desk.DeskBook;
import org.quorate.organiser.desk.DeskService;
import org.quorate.organiser.desk.Portal;
import org.quorate.organiser.desk.Staff;
import org.quorate.organiser.mail.MailServer;
import org.quorate.organiser.mail.Messages;
import org.quorate.organiser.mail.SingleMails;
import org.quorate.organiser.mail.VotingWatch;
import org.quorate.organiser.operators.StatusProbe;
import org.quorate.organiser.registrar.HelpDesk;
import org.quorate.organiser.registrar.LiveDesk;
import org.quorate.protocol.definition.Manifest;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "desk",
    description =
        "Registrar: run the help desk in a browser, for clerks and the returning officer.",
    subcommands = DeskCommand.Serve.class,
    footer = {"%nExample:", "  quorate desk add ann --secret roll.secret"})
final class DeskCommand {
  static final class PortalOptions {
    @Option(
        names = "--portal",
        required = true,
        paramLabel = "URL",
        description = "Let members sign in at this OpenID Connect issuer, and go to their ballot.")
    private URI issuer;

    @Option(
        names = "--portal-client",
        required = true,
        paramLabel = "ID",
        description = "The desk's client id there.")
    private String id;

    @Option(
        names = "--portal-secret-file",
        required = true,
        paramLabel = "FILE",
        description = "A file that holds its client secret.")
    private Path secretFile;

    @Option(
        names = "--portal-claim",
        required = true,
        paramLabel = "NAME",
        description = "The ID token's claim that holds her member id, and that she cannot edit.")
    private String claim;

    @Option(
        names = "--portal-scope",
        paramLabel = "SCOPES",
        description = "Any scopes that this claim needs, besides openid.")
    private String scope = "";

    Portal.Client client() {
      return new Portal.Client(issuer, id, secretFile, claim, scope);
    }
  }

  static final class BookOptions {
    @Option(
        names = "--secret",
        required = true,
        paramLabel = "FILE",
        description = "The registrar's private file. The staff are kept beside it.")
    private Path secret;

    DeskBook open() throws IOException {
      return new DeskBook(secret, InstantSource.system());
    }
  }

  @Command(
      name = "add",
      description =
          "Give someone a sign-in, and print her password. Run it again for a new password, role or limit.",
      footer = {"%nExample:", "  quorate desk add olive --officer --secret roll.secret"})
  void add(
      @Parameters(paramLabel = "NAME", description = "The name that she signs in with.")
          String name,
      @Option(names = "--officer", description = "She also sees the overview and the log.")
          boolean officer,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "200",
              description = "The most changes that she may make in 24 hours. Default: 200.")
          int limit,
      @Mixin BookOptions options)
      throws IOException {
    String password = Staff.newPassword();
    Staff staff = Staff.of(name, officer, limit, password);
    try (DeskBook book = options.open()) {
      book.add(staff);
    }
    System.out.printf("Name      %s%nPassword  %s%n", staff.name(), password);
    System.err.println("Give it to her alone. It cannot be shown again.");
  }

  @Command(
      name = "remove",
      description = "Take someone's sign-in away, at once.",
      footer = {"%nExample:", "  quorate desk remove ann --secret roll.secret"})
  void remove(
      @Parameters(paramLabel = "NAME", description = "Her name.") String name,
      @Mixin BookOptions options)
      throws IOException {
    try (DeskBook book = options.open()) {
      book.remove(name);
    }
  }

  @Command(
      name = "staff",
      description = "List who can sign in.",
      footer = {"%nExample:", "  quorate desk staff --secret roll.secret"})
  void staff(@Mixin BookOptions options) throws IOException {
    try (DeskBook book = options.open()) {
      for (Staff one : book.staff()) {
        System.out.printf(
            "%s: %s, %d changes in 24 hours%n",
            one.name(), one.isOfficer() ? "officer" : "clerk", one.limit());
      }
    }
  }

  @Command(
      name = "serve",
      description = "Serve the help desk's pages until it is stopped.",
      footer = {
        "%nExample:",
        "  quorate desk serve --election election --secret roll.secret \\",
        "    --site https://vote.example.org/ --smtp smtp://mail.example.org \\",
        "    --from vote@example.org"
      })
  static final class Serve extends HelpDeskCommands.Desk {
    @Mixin private MailCommand.ServerOptions server;
    @Mixin private MailCommand.WordOptions words;

    @Option(
        names = "--site",
        required = true,
        paramLabel = "URL",
        description = "The voting page's address.")
    private URI site;

    @Option(
        names = "--listen",
        paramLabel = "HOST:PORT",
        description =
            "Where staff connect. Any but this machine's own needs --certificate. Default: 127.0.0.1:8100.")
    private String listen = "127.0.0.1:8100";

    @Option(names = "--certificate", paramLabel = "FILE", description = "The PEM chain for HTTPS.")
    private @Nullable Path chain;

    @Option(names = "--certificate-key", paramLabel = "FILE", description = "Its PEM key.")
    private @Nullable Path key;

    // Members replace a lost code without a clerk. Off, since it opens a port on the registrar's
    // machine to the public. Give it when calls would swamp the desk. See journal/help-desk.md.
    @Option(
        names = "--members-url",
        paramLabel = "URL",
        description = "Also serve \"Send my code again\", which members reach at this address.")
    private @Nullable URI membersUrl;

    @Option(
        names = "--members-listen",
        paramLabel = "HOST:PORT",
        description =
            "Where that page listens. Default: 127.0.0.1, at that address's port or else 8101.")
    private @Nullable String membersListen;

    // Members vote without finding their mail. Off, since whoever runs the portal can then take any
    // member's vote. Give it if it is trusted as the registrar is. See journal/help-desk.md.
    @ArgGroup(exclusive = false)
    private @Nullable PortalOptions portal;

    @Option(
        names = "--log",
        paramLabel = "FILE",
        description =
            "The log of `mail send`, for the overview. Default: mail.sent, beside the secret.")
    private @Nullable Path log;

    @Override
    int run(HelpDesk desk) throws IOException {
      DeskService.Settings settings = settings();
      Manifest manifest = desk.board().manifest();
      MailServer smtp = server.smtp();
      Messages messages = words.messages(manifest.definition(), Messages.Kind.CODE);
      CountDownLatch stopping = new CountDownLatch(1);
      CountDownLatch stopped = new CountDownLatch(1);
      try (LiveDesk live = new LiveDesk(desk);
          DeskBook book = new DeskBook(secret, desk.clock());
          Network nodes = Directory.open(HttpNetwork.knocking(), manifest, folder.dir);
          VotingWatch watch = VotingWatch.start(desk.board(), desk.warn());
          DeskService service =
              new DeskService(
                  live,
                  book,
                  new SingleMails(smtp, messages, site, live.headings()),
                  () -> watch.get().deadline(),
                  new StatusProbe(manifest, nodes),
                  settings)) {
        if (book.staff().isEmpty()) {
          desk.warn().accept("nobody can sign in yet. Run `quorate desk add NAME`.");
        }
        // After Ctrl-C the codes under way are still mailed and erased.
        Runtime.getRuntime()
            .addShutdownHook(
                new Thread(
                    () -> {
                      stopping.countDown();
                      await(stopped, 30);
                    }));
        System.out.println("The help desk is at " + service.address());
        await(stopping, Long.MAX_VALUE);
        return 0;
      } finally {
        stopped.countDown();
      }
    }

    private static void await(CountDownLatch latch, long seconds) {
      try {
        var _ = latch.await(seconds, TimeUnit.SECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private DeskService.Settings settings() throws IOException {
      Require.that(portal == null || membersUrl != null, "--portal needs --members-url.");
      Require.that((chain == null) == (key == null), "--certificate goes with --certificate-key.");
      Require.that(
          membersUrl == null
              || membersUrl
                  .toString()
                  .matches("(https://[^/?#@]+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?)/?"),
          "give --members-url as in https://help.example.org/, with no path.");
      return new DeskService.Settings(
          socket(listen),
          membersUrl == null
              ? null
              : new DeskService.ForMembers(
                  socket(
                      Objects.requireNonNullElse(
                          membersListen,
                          "127.0.0.1:" + (membersUrl.getPort() < 0 ? 8101 : membersUrl.getPort()))),
                  membersUrl,
                  portal == null ? null : new Portal(portal.client(), membersUrl)),
          chain == null || key == null ? null : new PublicCertificate(chain, key),
          log == null ? secret.resolveSibling("mail.sent") : log);
    }

    private static InetSocketAddress socket(String address) {
      Require.that(
          address.matches(".+:\\d{1,5}"),
          "give where to listen as HOST:PORT, as in 127.0.0.1:8100.");
      int colon = address.lastIndexOf(':');
      return new InetSocketAddress(
          address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    }
  }
}
