package org.quorate.organiser.desk;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.net.PublicCertificate;
import org.quorate.organiser.Database;
import org.quorate.organiser.mail.SentLog;
import org.quorate.organiser.mail.SingleMails;
import org.quorate.organiser.operators.ClusterStatus;
import org.quorate.organiser.operators.StatusProbe;
import org.quorate.organiser.registrar.LiveDesk;

/** The running help desk: its ports, and its watch on the board. Voting never depends on it. */
public final class DeskService implements AutoCloseable {
  private static final Duration REFRESH = Duration.ofSeconds(5);

  /**
   * Where the desk listens.
   *
   * @param members for "Send my code again", if it is offered
   * @param sentLog the log of {@code mail send}
   */
  public record Settings(
      InetSocketAddress staff,
      @Nullable ForMembers members,
      @Nullable PublicCertificate certificate,
      Path sentLog) {}

  /** The members' port, the address at which they reach it, and where they can sign in. */
  public record ForMembers(InetSocketAddress listen, URI address, @Nullable Portal portal) {}

  private final LiveDesk live;
  private final DeskBook book;
  private final ScheduledExecutorService watch = Executors.newScheduledThreadPool(3);
  private final WebFront staff;
  private @Nullable LostCodePages lostCodes;
  private @Nullable WebFront members;
  private volatile @Nullable ClusterStatus status;
  private volatile SentLog.Counts mailing = new SentLog.Counts(0, 0, 0);
  private volatile long sentLogBytes;

  /** The caller closes its arguments, after this. */
  public DeskService(
      LiveDesk live,
      DeskBook book,
      SingleMails mails,
      Supplier<Instant> deadline,
      StatusProbe probe,
      Settings settings)
      throws IOException {
    this.live = live;
    this.book = book;
    InstantSource clock = live.desk.clock();
    Casework work = new Casework(live, book, mails, deadline);
    var officer = new OfficerPages(live, book, () -> Optional.ofNullable(status), () -> mailing);
    staff =
        new WebFront(
            settings.staff,
            settings.certificate,
            live.definition(),
            new StaffPages(work, officer, clock));
    try {
      if (settings.members != null) {
        Require.that(
            live.definition().registrars() == 1,
            "with two registrars no desk can make a code alone. Leave out --members-url.");
        lostCodes =
            new LostCodePages(work, settings.members.address, settings.members.portal, clock);
        members =
            new WebFront(
                settings.members.listen, settings.certificate, live.definition(), lostCodes);
      }
    } catch (IOException | RuntimeException e) {
      staff.close();
      throw e;
    }
    repeat(this::followBoard);
    repeat(() -> followMailing(settings.sentLog));
    repeat(() -> status = probe.ask(clock.instant()));
  }

  public URI address() {
    return staff.address();
  }

  private void repeat(Database.Work step) {
    Runnable guarded =
        () -> {
          try {
            step.run();
          } catch (IOException | RuntimeException e) {
            if (!watch.isShutdown()) {
              live.desk.warn().accept(String.valueOf(e.getMessage()));
            }
          }
        };
    var _ = watch.scheduleWithFixedDelay(guarded, 0, REFRESH.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void followMailing(Path log) throws IOException {
    long bytes = log.toFile().length();
    if (bytes != sentLogBytes) {
      sentLogBytes = bytes;
      mailing = SentLog.countsIn(log);
    }
  }

  private void followBoard() throws IOException {
    boolean wasClosed = live.hasClosed();
    live.refresh();
    int ballots = live.heard().orElseThrow().states().voted().cardinality();
    if (ballots > 0 && !wasClosed) {
      book.noteTurnout(live.desk.board().manifest().idHex(), ballots);
    }
  }

  @Override
  public void close() {
    staff.close();
    if (members != null && lostCodes != null) {
      members.close();
      lostCodes.close();
    }
    watch.close();
  }
}
