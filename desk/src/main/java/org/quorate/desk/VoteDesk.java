package org.quorate.desk;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.desk.control.ControlRoom;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.OrganiserSteps;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.mail.MailServer;
import org.quorate.mail.Messages;
import org.quorate.mail.SingleMails;
import org.quorate.mail.VotingState;
import org.quorate.mail.VotingWatch;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.SharedRegister;
import org.quorate.registrar.store.Database;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One vote at a desk: its pages, and its watch on the board. Thread-safe.
 *
 * <p>A watch would keep a hosted vote's nodes awake. So the desk <em>rests</em> once nobody has
 * asked for one of the vote's pages for a while: it closes the watch, until the next page.
 */
final class VoteDesk implements SignInPages.Inside, Closeable {
  static final Duration RESTS_AFTER = Duration.ofMinutes(3);

  /** A vote of so many members is watched through its last hours, so that outages are recorded. */
  private static final int LARGE = 10_000;

  private static final Duration LAST_HOURS = Duration.ofHours(12);

  private static final Logger LOG = LoggerFactory.getLogger(VoteDesk.class);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** For the board's first answer, without which a page would say that it is out of date. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(5);

  final BookJournal journal;
  private final StaffStore book;
  private final DeskService.Settings settings;
  private final InstantSource clock;
  private final StaffPages pages = new StaffPages();
  private final FormSeal seal = new FormSeal();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  /** What a rest closes, the newest first. */
  private final Deque<Closeable> opened = new ConcurrentLinkedDeque<>();

  /** What outlasts a rest, the newest first. None of it asks the nodes unbidden. */
  private final Deque<Closeable> lasting = new ConcurrentLinkedDeque<>();

  /** Null unless it may rest. */
  private volatile Database.@Nullable Work waking;

  private volatile @Nullable OrganiserSteps steps;
  private Instant lastPage;

  /** For the control room. Each is null if the desk has none. */
  volatile @Nullable Path siteFolder;

  private volatile @Nullable OrganiserKey organiser;

  /** The caller closes the book, after this. */
  VoteDesk(StaffStore book, DeskService.Settings settings, InstantSource clock) throws IOException {
    this.book = book;
    this.settings = settings;
    this.clock = clock;
    lastPage = clock.instant();
    journal = new BookJournal(book.secret, clock, LOG::warn);
  }

  /** Serves the organiser's pages, and the help desk's once the codes are out. */
  void prepare(OfficeFolder folder, OrganiserSteps.Settings given, Consumer<String> warn)
      throws IOException {
    siteFolder = folder.site;
    organiser = given.key();
    OrganiserSteps.HelpDeskOpener opener =
        messages -> {
          Manifest manifest = ElectionFolder.readManifest(folder.election);
          Network network = Directory.open(manifest, folder.election);
          lasting.push(network::close);
          RegisterSession desk =
              RegisterSession.of(folder.election, folder.secret, network, PATIENCE, warn);
          if (given.isOneOfMany()) {
            restBetweenPages(desk, () -> watch(desk, given.smtp(), messages, given.site()));
          } else {
            open(desk, given.smtp(), messages, given.site());
            lasting.push(LightFeed.into(folder.site, manifest, folder.election)::close);
          }
          return desk;
        };
    OrganiserSteps work = new OrganiserSteps(folder, given, opener);
    steps = work;
    pages.preparation = new PreparationPages(work, book, clock, pages::voting);
  }

  /** Call {@link #prepare} first. */
  OrganiserSteps steps() {
    return Objects.requireNonNull(steps);
  }

  /** Serves the pages about members, and those for them. */
  void open(RegisterSession desk, MailServer smtp, Messages messages, URI site) throws IOException {
    watch(desk, smtp, messages, site);
    if (settings.members() == null && Organisation.areHosts(desk.board().manifest().definition())) {
      restBetweenPages(desk, () -> watch(desk, smtp, messages, site));
    }
  }

  private synchronized void restBetweenPages(RegisterSession desk, Database.Work watching) {
    waking = watching;
    lastPage = clock.instant();
    Definition definition = desk.board().manifest().definition();
    var _ = timer.scheduleWithFixedDelay(() -> restOrWake(definition), 2, 2, TimeUnit.SECONDS);
  }

  private void watch(RegisterSession desk, MailServer smtp, Messages messages, URI site)
      throws IOException {
    SharedRegister live = new SharedRegister(desk);
    opened.push(live::close);
    ControlRoom room =
        new ControlRoom(desk, new ControlRoom.Settings(settings.sentLog(), siteFolder, organiser));
    opened.push(room);
    journal.use(desk);
    journal.level();
    opened.push(journal::level);
    VotingWatch voting = VotingWatch.start(desk.board(), desk.warn());
    opened.push(voting::close);
    var mails = new SingleMails(smtp, messages, site, live.headings());
    ClerkActions work = new ClerkActions(live, book, mails, () -> voting.get().deadline());
    DeskService.ForMembers members = settings.members();
    if (members != null) {
      Require.that(
          live.definition().registrars() == 1,
          "with two registrars no desk can make a code alone. Leave out --members-url.");
      var lostCodes = new LostCodePages(work, members.address(), members.portal(), clock);
      opened.push(lostCodes::close);
      var once = new RepeatedPosts(clock).around(lostCodes);
      opened.push(
          new WebFront(members.listen(), members.address(), settings.certificate(), once)::close);
    }
    DeskWatch watch = new DeskWatch(work, journal, settings.sentLog());
    opened.push(watch::close);
    pages.members = new StaffPages.AboutMembers(new ClerkPages(work, seal), watch.pages(room));
  }

  @Override
  public synchronized SignInPages.Inside enter(PageCall call) throws IOException {
    wake();
    lastPage = clock.instant();
    return this;
  }

  private synchronized void wake() throws IOException {
    Database.Work watching = waking;
    if (watching != null && pages.members == null) {
      try {
        watching.run();
      } catch (IOException | RuntimeException e) {
        IOUtils.closeQuietly(this::rest, e::addSuppressed);
        throw e;
      }
      awaitFirstLook();
    }
  }

  private void awaitFirstLook() {
    long end = System.nanoTime() + FIRST_LOOK.toNanos();
    StaffPages.AboutMembers open = pages.members;
    while (open != null && open.officer().live().heard().isEmpty() && System.nanoTime() < end) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  private synchronized void restOrWake(Definition definition) {
    Instant now = clock.instant();
    Instant deadline = pages.voting().map(VotingState::deadline).orElse(definition.closes());
    try {
      if (definition.members() >= LARGE
          && now.isAfter(definition.closes().minus(LAST_HOURS))
          && now.isBefore(deadline.plus(definition.grace()).plus(RESTS_AFTER))) {
        wake();
      } else if (isRehearsing() || owesCodes()) {
        lastPage = now;
      } else if (Duration.between(lastPage, now).abs().compareTo(RESTS_AFTER) > 0) {
        rest();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot start or stop the watch on {}: {}", definition.title(), e.toString());
    }
  }

  synchronized boolean isResting() {
    return pages.members == null;
  }

  private boolean isRehearsing() {
    StaffPages.AboutMembers open = pages.members;
    return open != null
        && open.officer().control().filter(it -> it.room().isRehearsing()).isPresent();
  }

  private boolean owesCodes() throws IOException {
    StaffPages.AboutMembers open = pages.members;
    return open != null && !open.clerk().work().owed().isEmpty();
  }

  private synchronized void rest() throws IOException {
    pages.members = null;
    Closeable[] all = opened.toArray(Closeable[]::new);
    opened.clear();
    IOUtils.close(all);
  }

  @Override
  public void serve(PageCall call, Staff staff, KeptTyping typing) throws IOException {
    pages.serve(call, staff, typing);
  }

  @Override
  public void fillFrame(PageCall call, Staff staff) {
    pages.fillFrame(call, staff);
  }

  @Override
  public boolean showAgain(PageCall call, int status) throws IOException {
    return pages.showAgain(call, status);
  }

  @Override
  public Optional<Path> uploads() {
    return pages.uploads();
  }

  @Override
  public Optional<Definition> election() {
    return pages.election();
  }

  @Override
  public void close() throws IOException {
    Optional.ofNullable(steps).ifPresent(OrganiserSteps::close);
    waking = null;
    timer.close();
    IOUtils.close(this::rest, () -> IOUtils.close(lasting.toArray(Closeable[]::new)));
  }
}
