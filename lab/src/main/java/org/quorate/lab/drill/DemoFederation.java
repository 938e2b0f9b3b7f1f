package org.quorate.lab.drill;

import static java.util.stream.Collectors.joining;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.quorate.desk.DeskService;
import org.quorate.desk.Staff;
import org.quorate.desk.StaffStore;
import org.quorate.desk.StandingDesk;
import org.quorate.desk.prepare.ColumnsEdit;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.desk.prepare.DeskJob;
import org.quorate.desk.prepare.ElectionDraft;
import org.quorate.desk.prepare.ListChoices;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.host.HostFolder;
import org.quorate.host.Permission;
import org.quorate.host.StandingService;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.mail.MailServer;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.TcpFilters;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.setup.electionfile.DefinitionSummary;

/**
 * A standing service in one process: five organisations, the organiser's desk, and a first vote.
 * Four agree by a standing rule. The fifth is not in the first vote, and its operator decides on
 * each later one.
 */
final class DemoFederation implements Closeable {
  private static final List<String> NAMES = List.of("North", "South", "West", "East", "Centre");
  private static final int BY_RULE = 4;
  private static final List<String> MEMBERS =
      List.of("Ada", "Bo", "Cy", "Di", "Ed", "Flo", "Gil", "Hana");

  /** The newest first. */
  private final Deque<Closeable> opened = new ConcurrentLinkedDeque<>();

  private final Path folder;
  private final PrintStream out;

  DemoFederation(Path folder, PrintStream out) {
    this.folder = folder;
    this.out = out;
  }

  /** Returns once the first vote takes ballots, and it has said where everything is. */
  void start(int port, List<String> questions) throws IOException {
    DeskFolder votes = new DeskFolder(folder.resolve("desk"));
    opened.push(votes::close);
    Network network = HttpNetwork.client(1);
    opened.push(network::close);
    DemoSite site = new DemoSite(port, network, votes::siteOf);
    opened.push(site::close);
    OrganiserKey key = votes.key("Demo Federation");
    List<HostFolder> hosts = startHosts(key);
    List<Organisation> all = hosts.stream().map(HostFolder::self).toList();
    votes.usual.change("", all);

    DemoMail mail = new DemoMail(out::println);
    opened.push(mail);
    StaffStore book = new StaffStore(DeskFolder.staffIn(votes.path()), Clock.systemUTC());
    opened.push(book::close);
    String password = Staff.newPassword();
    book.add(StaffStore.COMMAND, "organiser", password, Staff.Role.ORGANISER, null);
    var anyPort = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    var smtp = new MailServer(mail.address(), "vote@example.org", null, null);
    StandingDesk desk =
        new StandingDesk(
            votes,
            book,
            new DeskService.Settings(anyPort, null, null, null, folder),
            anyPort,
            new OrganiserSteps.Settings(null, key, site.address(), smtp, Map.of()),
            Clock.systemUTC());
    opened.push(desk);
    site.start(desk.sitePort());

    OrganiserSteps first = desk.stepsOf(votes.create(_ -> {}));
    open(first, questions, all.subList(0, BY_RULE));
    describe(first);
    out.printf(
        "%nThe desk: %s%nSign in as organiser, with the password %s%n", desk.address(), password);
    out.println("Its mails go nowhere. Their links are printed here.");
    out.println();
    for (HostFolder host : hosts) {
      out.println(host.self().name() + "'s operator: " + host.pageLink());
    }
    out.println("A new vote waits until Centre's operator agrees. The others have standing rules.");
    out.println("Press Ctrl-C to stop.");
    out.flush();
  }

  private List<HostFolder> startHosts(OrganiserKey key) throws IOException {
    PortBlock ports = PortBlock.reserve();
    opened.push(ports::close);
    List<HostFolder> hosts = new ArrayList<>();
    for (String name : NAMES) {
      Path dir = folder.resolve(name.toLowerCase(Locale.ROOT));
      hosts.add(HostFolder.create(dir, name, ports.nextAddress(), true, true));
    }
    var rule = new Permission.Rule(hosts.stream().map(HostFolder::self).toList(), 2);
    for (HostFolder host : hosts) {
      boolean hasRule = hosts.indexOf(host) < BY_RULE;
      host.allow(
          new Permission(
              key.organiser(), 100_000, 50, 180, 1000, Optional.of(rule).filter(_ -> hasRule)));
      var settings =
          new StandingService.Settings(
              Clock.systemUTC(),
              StandingService.Settings.LEASE,
              1,
              null,
              null,
              TcpFilters.NONE,
              null);
      opened.push(
          StandingService.start(host, settings)
                  .withPage("127.0.0.1:0", request -> DefinitionSummary.of(request, Instant.now()))
              ::close);
    }
    return hosts;
  }

  /** Takes the steps that an organiser takes at the desk. */
  private void open(OrganiserSteps vote, List<String> questions, List<Organisation> among)
      throws IOException {
    LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC);
    DateTimeFormatter minute = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm");
    String settings =
        """
        title = "Annual general meeting"
        time_zone = "UTC"
        opens = "%s"
        closes = "%s"
        invite_officer = true
        """
            .formatted(minute.format(now), minute.format(now.plusDays(2)));
    String tables =
        questions.stream().map("[[question]]\ntext = \"%s\"\n"::formatted).collect(joining());
    vote.edit(_ -> settings + ElectionDraft.among(among).text().replace("[[question]]\n", tables));
    Path list = vote.folder.uploads.resolve("members.csv");
    Files.writeString(
        list,
        MEMBERS.stream()
            .map(
                name ->
                    "%d,%s,%s@example.org\n"
                        .formatted(MEMBERS.indexOf(name) + 1, name, name.toLowerCase(Locale.ROOT)))
            .collect(joining("", "id,name,email\n", "")));
    var noColumns = new ColumnsEdit(ListColumns.NONE, ListColumns.NONE);
    await(vote.checkList(list, ListChoices.NONE, noColumns));
    await(vote.setUp(List.of(), false));
  }

  private static void await(DeskJob job) throws IOException {
    CompletableFuture<DeskJob.State> ended = new CompletableFuture<>();
    job.whenEnded(ended::complete);
    if (ended.join() != DeskJob.State.DONE) {
      throw new IOException("the first vote did not start: " + job.view().note());
    }
  }

  private void describe(OrganiserSteps vote) throws IOException {
    OfficeFolder files = vote.folder;
    out.println("Election: " + ElectionFolder.readManifest(files.election).idHex());
    out.println("Election folder: " + files.election);
    out.println("Officer's key: " + files.officerKeys);
    Pattern.compile("http://[^\\s\",]+")
        .matcher(Files.readString(files.codes))
        .results()
        .forEach(link -> out.println("Vote at: " + link.group()));
    out.println("Status: " + vote.settings.site().resolve("status.html"));
    out.printf(
        "Each link casts one ballot. Once half have, close it at the desk, or with: quorate close --election '%s' --keys '%s'%n",
        files.election, files.officerKeys);
  }

  @Override
  public synchronized void close() throws IOException {
    Closeable[] all = opened.toArray(Closeable[]::new);
    opened.clear();
    IOUtils.close(all);
  }
}
