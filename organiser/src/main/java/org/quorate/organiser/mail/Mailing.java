package org.quorate.organiser.mail;

import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;
import org.quorate.organiser.Member;
import org.quorate.organiser.mail.SentLog.State;
import org.quorate.organiser.mail.SmtpConnection.Attempt;
import org.quorate.organiser.mail.SmtpConnection.Ending;

/** One run that sends each member her message, unless an earlier run has or may have. */
public final class Mailing {
  /**
   * How to send.
   *
   * @param round tells a second reminder from a second attempt at the first
   * @param resendUnknown whether to send again what the server may have taken already
   * @param firstPause before the third attempt at a message; it doubles before the fourth
   */
  public record Settings(
      double perSecond, int connections, int round, boolean resendUnknown, Duration firstPause) {
    public Settings {
      if (!(perSecond >= 0.001) || connections < 1 || connections > 64) {
        throw new IllegalArgumentException(
            "--rate must be at least 0.001, and --connections from 1 to 64.");
      }
    }
  }

  private static final int ATTEMPTS = 4;

  /** So many failures in a row have one cause, such as a quota that is used up. */
  private static final int FAILURES_IN_A_ROW = 50;

  private final MailMerge merge;
  private final MailServer server;
  private final Settings settings;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final AtomicReference<@Nullable String> whyStopped = new AtomicReference<>();
  private final AtomicInteger failuresInARow = new AtomicInteger();
  private final AtomicLong nextTurn = new AtomicLong(System.nanoTime());

  public Mailing(MailMerge merge, MailServer server, Settings settings) {
    this.merge = merge;
    this.server = server;
    this.settings = settings;
  }

  /** Sends the first member's message in every language to this address. Returns how many. */
  public int trial(String address) throws IOException {
    List<MailMerge.Words> samples = new ArrayList<>();
    merge.forEach(
        "Reading the list",
        Progress.NONE,
        member -> samples.addAll(samples.isEmpty() ? merge.samples(member) : List.of()));
    try (SmtpConnection connection = new SmtpConnection(server)) {
      for (MailMerge.Words words : samples) {
        Attempt attempt =
            connection.send(
                server.message(UUID.randomUUID(), MailServer.mailbox("", address), words),
                () -> {});
        if (attempt.ending() != Ending.SENT) {
          throw new IOException("the trial failed: " + attempt.reason());
        }
      }
    } catch (MessagingException e) {
      throw new IllegalArgumentException("cannot send the trial: " + e.getMessage(), e);
    }
    return samples.size();
  }

  /** Lets the messages under way finish, and starts no more. Any thread may call it. */
  public void stop(String why) {
    whyStopped.compareAndSet(null, why);
    stopped.countDown();
  }

  /** Blocks until every message has had its turn, or the run is stopped. */
  public MailReport send(Path logFile, Progress progress) throws IOException {
    MailReport report = new MailReport();
    try (SentLog log = SentLog.open(logFile)) {
      merge.forEach(
          "Counting the messages", progress, member -> report.due += isDue(member, log) ? 1 : 0);
      BlockingQueue<SmtpConnection> idle = new ArrayBlockingQueue<>(settings.connections());
      while (idle.remainingCapacity() > 0) {
        idle.add(new SmtpConnection(server));
      }
      if (report.due > 0) {
        idle.element().connect();
      }
      try (Progress.Task task = progress.start("Sending", report.due);
          ExecutorService senders = Executors.newFixedThreadPool(settings.connections())) {
        merge.forEach(
            "",
            Progress.NONE,
            member -> {
              if (!isDue(member, log)) {
                report.skipped(member, log.before(key(member)));
              } else if (stopped.getCount() > 0) {
                SmtpConnection connection = take(idle);
                senders.execute(
                    () -> {
                      try {
                        deliver(member, connection, log, report);
                        task.advance(1);
                      } catch (IOException | RuntimeException e) {
                        stop(String.valueOf(e.getMessage()));
                      } finally {
                        idle.add(connection);
                      }
                    });
              }
            });
      } finally {
        idle.forEach(SmtpConnection::close);
      }
    }
    report.whyStopped = whyStopped.get();
    return report;
  }

  private boolean isDue(Member member, SentLog log) {
    State state = log.before(key(member));
    return member.address().isPresent()
        && (state == State.UNSENT || (state == State.UNKNOWN && settings.resendUnknown()));
  }

  /** A corrected address or a replaced code makes a new message. A new order of rows does not. */
  private UUID key(Member member) {
    return SentLog.key(
        merge.manifest.idHex(),
        merge.kind + " " + settings.round(),
        member.id(),
        member.address().orElse("").toLowerCase(Locale.ROOT),
        merge.cell(member, "code"));
  }

  private void deliver(Member member, SmtpConnection connection, SentLog log, MailReport report)
      throws IOException {
    UUID key = key(member);
    MimeMessage message;
    try {
      message =
          server.message(
              key, MailServer.mailbox(MailMerge.name(member), member.email()), merge.words(member));
    } catch (MessagingException e) {
      report.add(member, new Attempt(Ending.REFUSED, String.valueOf(e.getMessage())));
      return;
    }
    for (int attempts = 1; awaitTurn(); attempts++) {
      Attempt attempt;
      try {
        attempt = connection.send(message, () -> log.note(key, State.UNKNOWN));
      } catch (IOException unreachable) {
        if (attempts == ATTEMPTS) {
          throw unreachable;
        }
        attempt = new Attempt(Ending.DEFERRED, "");
      }
      if (attempt.ending() != Ending.UNKNOWN) {
        log.note(key, attempt.ending() == Ending.SENT ? State.SENT : log.before(key));
      }
      if (attempt.ending() != Ending.DEFERRED || attempts == ATTEMPTS) {
        report.add(member, attempt);
        // A refusal is about one member, and a later run meets all of those in a row.
        if (attempt.ending() == Ending.SENT) {
          failuresInARow.set(0);
        } else if (attempt.ending() != Ending.REFUSED
            && failuresInARow.incrementAndGet() == FAILURES_IN_A_ROW) {
          stop(FAILURES_IN_A_ROW + " messages in a row failed, the last with: " + attempt.reason());
        }
        return;
      }
      // A server that takes so many messages on each connection wants only a new connection.
      pause(attempts == 1 ? 0 : settings.firstPause().toNanos() << (attempts - 2));
    }
  }

  /** Spaces the attempts of all connections evenly. Returns false if the run is stopped. */
  private boolean awaitTurn() throws InterruptedIOException {
    long gap = (long) (1e9 / settings.perSecond());
    long now = System.nanoTime();
    long turn = nextTurn.updateAndGet(next -> (next - now > 0 ? next : now) + gap) - gap;
    pause(turn - now);
    return stopped.getCount() > 0;
  }

  private void pause(long nanos) throws InterruptedIOException {
    try {
      var _ = stopped.await(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static SmtpConnection take(BlockingQueue<SmtpConnection> idle)
      throws InterruptedIOException {
    try {
      return idle.take();
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted");
  }
}
