package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.quorate.desk.control.ControlRoom;
import org.quorate.mail.SentLog;
import org.quorate.registrar.SharedRegister;
import org.quorate.registrar.store.Database;

/** Follows the board and the mailing, for the desk's pages, and sends the {@link OwedCodes}. */
final class DeskWatch implements AutoCloseable {
  private static final Duration REFRESH = Duration.ofSeconds(5);

  private final SharedRegister live;
  private final StaffStore book;
  private final ScheduledExecutorService watch = Executors.newScheduledThreadPool(4);
  private volatile SentLog.Counts mailing = SentLog.Counts.NONE;
  private volatile long sentLogBytes;

  DeskWatch(ClerkActions work, BookJournal journal, Path sentLog) {
    live = work.live();
    book = work.book();
    OwedCodes owed = new OwedCodes(work);
    repeat(() -> owed.sendIfDue(watch::isShutdown));
    repeat(() -> followBoard(journal));
    repeat(journal::level);
    repeat(() -> followMailing(sentLog));
  }

  OfficerPages pages(ControlRoom room) {
    return new OfficerPages(live, book, Optional.of(new ControlPages(room, book)), () -> mailing);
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

  private void followBoard(BookJournal journal) throws IOException {
    boolean wasClosed = live.hasClosed();
    live.refresh();
    int ballots = live.heard().orElseThrow().states().voted().cardinality();
    if (ballots > 0 && !wasClosed) {
      book.noteTurnout(live.desk.board().manifest().idHex(), ballots);
    }
    if (live.hasClosed() && !wasClosed) {
      journal.noteTheClose(live.desk.board().manifest().idHex());
    }
  }

  @Override
  public void close() {
    watch.close();
  }
}
