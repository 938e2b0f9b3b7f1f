package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.Organiser;
import org.quorate.group.Group;
import org.quorate.host.HostFolder;
import org.quorate.host.Permission;
import org.quorate.host.StandingService;
import org.quorate.host.VoteFolder;
import org.quorate.host.VoteLog;
import org.quorate.setup.electionfile.DefinitionSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "host",
    description = "Operator: install one standing service, which then hosts every vote.",
    footer = {
      "%nExample:",
      "  quorate host init --data host --name North --address north.example:443",
      "  quorate host allow quorate-organiser://... --data host",
      "  quorate host run --data host --certificate chain.pem \\",
      "    --certificate-key key.pem"
    },
    subcommands = {
      HostCommand.Init.class,
      HostCommand.Allow.class,
      HostCommand.Forbid.class,
      HostCommand.Run.class,
      HostCommand.Page.class,
      HostStatusCommand.class,
      HostCommand.Agree.class,
      HostCommand.Decline.class,
      HostVoteCommands.Extend.class,
      HostVoteCommands.Erase.class,
      HostVoteCommands.Delete.class
    })
final class HostCommand {
  static final class Folder {
    @Option(
        names = "--data",
        required = true,
        paramLabel = "DIR",
        description = "The host's private folder.")
    Path dir;

    HostFolder open() throws IOException {
      return HostFolder.open(dir);
    }
  }

  enum Role {
    AUTHORITY,
    REPLICA,
    BOTH
  }

  @Command(
      name = "init",
      description = "Make your organisation's keys, and print the line that names it.")
  static final class Init implements Callable<Integer> {
    @Mixin private Folder folder;

    @Option(
        names = "--name",
        required = true,
        paramLabel = "NAME",
        description = "Your organisation's name, which members see.")
    private String name;

    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where everyone reaches this machine.")
    private String address;

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description = "What you offer to be: authority, replica or both. Default: both.")
    private Role role = Role.BOTH;

    @Override
    public Integer call() throws IOException {
      HostFolder made =
          HostFolder.create(
              folder.dir, name, address, role != Role.REPLICA, role != Role.AUTHORITY);
      System.out.println(made.self().line());
      return 0;
    }
  }

  @Command(
      name = "allow",
      description = "Let an organiser ask you to host votes, and perhaps agree in advance.",
      footer = {
        "%nIt replaces what you allowed her before. With --partners it is a standing rule:",
        "a vote among those organisations starts without asking you. Take each partner's",
        "line from that partner, and never from the organiser."
      })
  static final class Allow implements Callable<Integer> {
    @Parameters(paramLabel = "ORGANISER", description = "Her line.")
    private String line;

    @Mixin private Folder folder;

    @Option(
        names = "--partners",
        paramLabel = "FILE",
        description = "The lines of the organisations that may take part, one on each line.")
    private @Nullable Path partners;

    @Option(
        names = "--least-threshold",
        paramLabel = "N",
        description =
            "With --partners: it must take so many authorities to read ballots. Default: a majority of those listed.")
    private @Nullable Integer leastThreshold;

    @Option(
        names = "--most-members",
        paramLabel = "N",
        description = "In one vote, with its spare codes. Default: 100000.")
    private int mostMembers = Permission.MOST_MEMBERS;

    @Option(
        names = "--most-votes",
        paramLabel = "N",
        description = "Of hers at once, each until it is erased or dropped. Default: 50.")
    private int mostVotes = Permission.MOST_VOTES;

    @Option(
        names = "--most-days",
        paramLabel = "N",
        description = "From a request to its day of erasing. Default: 180.")
    private int mostDays = Permission.MOST_DAYS;

    @Option(
        names = "--most-disk",
        paramLabel = "MB",
        description = "What one vote may take, past which its nodes stop. Default: 10000.")
    private int mostDisk = Permission.MOST_DISK_MB;

    @Override
    public Integer call() throws IOException {
      HostFolder host = folder.open();
      Permission permission =
          new Permission(
              Organiser.parse(line), mostMembers, mostVotes, mostDays, mostDisk, rule(host.self()));
      host.allow(permission);
      System.out.println(permission.describe());
      return 0;
    }

    private Optional<Permission.Rule> rule(Organisation self) throws IOException {
      if (partners == null) {
        Require.that(leastThreshold == null, "--least-threshold needs --partners.");
        return Optional.empty();
      }
      List<Organisation> listed = Organisation.readAll(partners);
      Permission.Rule rule =
          leastThreshold == null
              ? Permission.Rule.among(self, listed)
              : new Permission.Rule(listed, leastThreshold);
      return Optional.of(rule.requireAttainable(self, "--least-threshold"));
    }
  }

  @Command(
      name = "forbid",
      description = "Take no more calls from an organiser. Her votes that are set up go on.")
  static final class Forbid implements Callable<Integer> {
    @Parameters(paramLabel = "ORGANISER", description = "Her line.")
    private String line;

    @Mixin private Folder folder;

    @Override
    public Integer call() throws IOException {
      Organiser organiser = Organiser.parse(line);
      Require.that(folder.open().forbid(organiser), "that organiser was not allowed to ask.");
      System.out.println(organiser.name() + " can ask for nothing more.");
      return 0;
    }
  }

  @Command(
      name = "run",
      description = "Host every vote that you have agreed to, at one port.",
      footer = "%nIt runs until it is stopped, and can be restarted at any time.")
  static final class Run implements Callable<Integer> {
    @Mixin private Folder folder;
    @Mixin private ServerOptions server;

    @Option(
        names = "--listen",
        paramLabel = "HOST:PORT",
        description = "Listen here, in place of the published address.")
    private @Nullable String listen;

    @Option(
        names = "--page",
        paramLabel = "HOST:PORT",
        description = "Serve your own page at this loopback address. Default: any free port.")
    private String page = "127.0.0.1:0";

    @Option(
        names = "--awake-seconds",
        paramLabel = "N",
        description = "How long a request keeps its vote's nodes running. Default: 600.")
    private int awakeSeconds = (int) StandingService.Settings.LEASE.toSeconds();

    @Override
    public Integer call() throws Exception {
      StandingService.Settings settings =
          new StandingService.Settings(
              Clock.systemUTC(),
              Duration.ofSeconds(awakeSeconds),
              server.threads,
              server.publicCertificate(),
              listen,
              server.filters(),
              server.metrics);
      HostFolder host = folder.open();
      System.setErr(new VoteLog(System.err));
      Group.warmUpInBackground();
      return ServerOptions.runUntilStopped(() -> start(host, settings, page));
    }

    static StandingService start(HostFolder host, StandingService.Settings settings, String page)
        throws IOException {
      return StandingService.start(host, settings)
          .withPage(page, request -> DefinitionSummary.of(request, settings.clock().instant()));
    }
  }

  @Command(
      name = "page",
      description = "Print the link to your page, where you decide on votes and set rules.",
      footer = "%nWhoever has the link acts as you. It changes when the service restarts.")
  static final class Page implements Callable<Integer> {
    @Mixin private Folder folder;

    @Override
    public Integer call() throws IOException {
      URI link = folder.open().pageLink();
      System.out.println(link);
      System.out.printf(
          "From another machine, first run: ssh -N -L %2$d:%1$s:%2$d THIS_MACHINE%n",
          link.getHost(), link.getPort());
      return 0;
    }
  }

  @Command(name = "agree", description = "Show a vote that waits for you, and agree to host it.")
  static final class Agree implements Callable<Integer> {
    @Parameters(paramLabel = "VOTE", description = "Its id, from `quorate host status`.")
    private String id;

    @Mixin private Folder folder;
    @Mixin private Confirmation confirmation;

    @Override
    public Integer call() throws IOException {
      HostFolder host = folder.open();
      VoteFolder vote = host.find(id);
      System.out.println(HostStatusCommand.describe(host, vote.request()));
      confirmation.require("Host this vote?");
      vote.decide(true);
      System.out.println("Agreed. The set-up follows by itself.");
      return 0;
    }
  }

  @Command(name = "decline", description = "Tell the organiser that you will not host a vote.")
  static final class Decline implements Callable<Integer> {
    @Parameters(paramLabel = "VOTE", description = "Its id, from `quorate host status`.")
    private String id;

    @Mixin private Folder folder;

    @Override
    public Integer call() throws IOException {
      folder.open().find(id).decide(false);
      System.out.println("Declined.");
      return 0;
    }
  }
}
