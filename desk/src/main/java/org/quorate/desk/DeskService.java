package org.quorate.desk;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.election.ElectionFolder;
import org.quorate.mail.MailServer;
import org.quorate.mail.Messages;
import org.quorate.mail.SingleMails;
import org.quorate.mail.VotingWatch;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.PublicCertificate;
import org.quorate.operations.StatusProbe;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.SharedRegister;
import org.slf4j.LoggerFactory;

/** The running help desk: its ports, and its watch on the board. Voting never depends on it. */
public final class DeskService implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /**
   * Where the desk listens.
   *
   * @param staffAddress where staff reach it, if a proxy is in front
   * @param members for "Send my code again", if it is offered
   * @param sentLog the log of {@code mail send}
   */
  public record Settings(
      InetSocketAddress staff,
      @Nullable URI staffAddress,
      @Nullable ForMembers members,
      @Nullable PublicCertificate certificate,
      Path sentLog) {}

  /** The members' port, the address at which they reach it, and where they can sign in. */
  public record ForMembers(InetSocketAddress listen, URI address, @Nullable Portal portal) {}

  private final StaffStore book;
  private final BookJournal journal;
  private final Settings settings;
  private final InstantSource clock;
  private final StaffPages pages;
  private final WebFront staff;

  /** What it has opened, the newest first. */
  private final Deque<Closeable> opened = new ConcurrentLinkedDeque<>();

  /** The caller closes the book, after this. */
  public DeskService(StaffStore book, Settings settings, InstantSource clock) throws IOException {
    this.book = book;
    this.settings = settings;
    this.clock = clock;
    journal = new BookJournal(book.secret, clock, LoggerFactory.getLogger(DeskService.class)::warn);
    pages = new StaffPages(book, journal, clock);
    staff = new WebFront(settings.staff, settings.staffAddress, settings.certificate, pages);
  }

  /**
   * For {@link #prepare}. Uploads get more time, unless the public's port would share that limit.
   */
  public static DeskService takingUploads(StaffStore book, Settings settings, InstantSource clock)
      throws IOException {
    if (settings.members == null) {
      WebFront.allowSlowRequests();
    }
    return new DeskService(book, settings, clock);
  }

  /** Serves the organiser's pages, and the help desk's once the codes are out. */
  public void prepare(OfficeFolder folder, OrganiserSteps.Settings given, Consumer<String> warn)
      throws IOException {
    OrganiserSteps.HelpDeskOpener opener =
        messages -> {
          Network network =
              Directory.open(ElectionFolder.readManifest(folder.election), folder.election);
          opened.push(network::close);
          RegisterSession desk =
              RegisterSession.of(folder.election, folder.secret, network, PATIENCE, warn);
          open(desk, given.smtp(), messages, given.site());
          opened.push(LightFeed.into(folder.site, desk.board().manifest(), folder.election)::close);
          return desk;
        };
    OrganiserSteps preparation = new OrganiserSteps(folder, given, opener);
    opened.push(preparation::close);
    pages.preparation = new PreparationPages(preparation, book, clock, pages::voting);
  }

  /** Serves the pages about members, and those for them. */
  public void open(RegisterSession desk, MailServer smtp, Messages messages, URI site)
      throws IOException {
    SharedRegister live = new SharedRegister(desk);
    opened.push(live::close);
    journal.use(desk);
    journal.level();
    opened.push(journal::level);
    Manifest manifest = desk.board().manifest();
    Network nodes = Directory.open(HttpNetwork.knocking(), manifest, desk.election());
    opened.push(nodes::close);
    VotingWatch voting = VotingWatch.start(desk.board(), desk.warn());
    opened.push(voting::close);
    var mails = new SingleMails(smtp, messages, site, live.headings());
    ClerkActions work = new ClerkActions(live, book, mails, () -> voting.get().deadline());
    if (settings.members != null) {
      Require.that(
          live.definition().registrars() == 1,
          "with two registrars no desk can make a code alone. Leave out --members-url.");
      var lostCodes =
          new LostCodePages(work, settings.members.address, settings.members.portal, clock);
      opened.push(lostCodes::close);
      var once = new RepeatedPosts(clock).around(lostCodes);
      opened.push(
          new WebFront(
                  settings.members.listen, settings.members.address, settings.certificate, once)
              ::close);
    }
    DeskWatch watch =
        new DeskWatch(live, book, journal, new StatusProbe(manifest, nodes), settings.sentLog);
    opened.push(watch::close);
    pages.members =
        new StaffPages.AboutMembers(new ClerkPages(work, new FormSeal()), watch.pages());
  }

  public URI address() {
    return staff.address();
  }

  @Override
  public void close() throws IOException {
    staff.close();
    IOUtils.close(opened.toArray(Closeable[]::new));
  }
}
