package org.quorate.mail;

import jakarta.mail.MessagingException;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;
import org.quorate.mail.MailMerge.Use;
import org.quorate.mail.SentLog.State;
import org.quorate.mail.SmtpConnection.Attempt;
import org.quorate.mail.SmtpConnection.Ending;
import org.quorate.memberlist.Member;

/** One run that sends each member her message, unless an earlier run has or may have. */
public final class Mailing {
  /** Which of the messages that earlier runs dealt with go once more, beside those that failed. */
  public enum Resend {
    NONE,
    UNKNOWN,
    ALL
  }

  /**
   * How to send.
   *
   * @param round tells a second reminder from a second attempt at the first
   * @param firstPause after a deferral
   * @param patience how long the server may defer everything before the run stops
   */
  public record Settings(
      double perSecond,
      int connections,
      int round,
      Resend resend,
      Duration firstPause,
      Duration patience) {
    public Settings {
      if (!(perSecond >= 0.001) || connections < 1 || connections > 64 || patience.isNegative()) {
        throw new IllegalArgumentException(
            "--rate must be at least 0.001, --connections from 1 to 64, and --wait at least 0.");
      }
    }
  }

  /** For a message that is deferred because of its own address or mailbox. */
  private static final int ATTEMPTS = 4;

  /** So many failures in a row have one cause, such as a relay that wants a login. */
  private static final int FAILURES_IN_A_ROW = 20;

  private final MailMerge merge;
  private final MailServer server;
  private final Settings settings;
  private final SendingPace pace;

  public Mailing(MailMerge merge, MailServer server, Settings settings) {
    this.merge = merge;
    this.server = server;
    this.settings = settings;
    pace = new SendingPace(settings.perSecond(), settings.firstPause());
  }

  /** Sends the first member's message in every language to this address. Returns how many. */
  public int trial(String address) throws IOException {
    List<MessageText> samples = merge.samples();
    try (SmtpConnection connection = new SmtpConnection(server)) {
      for (MessageText words : samples) {
        Attempt attempt =
            connection.send(server.message(MailServer.mailbox("", address), words), () -> {});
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
    pace.stop(
        "%s. Run this again%s to go on."
            .formatted(
                why.replaceFirst("\\.$", ""),
                settings.resend() == Resend.ALL ? ", without --again," : ""));
  }

  /**
   * Blocks until every message has had its turn, or the run is stopped.
   *
   * @param failures the list of those who have not been reached, which the report brings up to date
   * @param say takes what the registrar should know at once
   */
  public MailReport send(Path logFile, Path failures, Progress progress, Consumer<String> say)
      throws IOException {
    try (SentLog log = SentLog.open(logFile);
        Connections connections = new Connections(server, settings.connections())) {
      MailReport report =
          new MailReport(
              FailureList.read(failures), log.hasAnySent(), merge.kind() == Messages.Kind.REMINDER);
      MessageKeys keys = new MessageKeys(merge, settings.round(), log);
      long[] due = {0};
      log.noteElection(merge.manifest.idHex());
      merge.forEach(
          "Counting the messages",
          progress,
          member -> {
            due[0] += isDue(member, keys) ? 1 : 0;
            keys.noteIfSentByEarlierRelease(member);
          });
      if (due[0] > 0) {
        SmtpConnection first = connections.take();
        first.connect();
        connections.giveBack(first);
        log.noteSite(merge.site());
        say.accept(
            Forecast.of(
                due[0], settings.perSecond(), Instant.now(), merge.state(), merge.definition()));
      }
      if (merge.kind() == Messages.Kind.CODE && merge.hasEveryCode()) {
        log.noteFact(SentCodes.EVERYONE);
      }
      if (settings.resend() == Resend.ALL) {
        merge.forEach("", Progress.NONE, member -> log.forget(keys.of(member)));
      }
      try (Progress.Task task = progress.start("Sending", due[0]);
          ExecutorService senders = Executors.newFixedThreadPool(settings.connections())) {
        new Run(log, keys, connections, senders, report, task, say).sendAll();
      }
      pace.whyStopped().ifPresent(report::stopped);
      if (merge.kind() == Messages.Kind.REMINDER && !merge.isRestricted() && report.endsARound()) {
        log.noteFact(SentCodes.ROUND + settings.round());
      }
      return report;
    }
  }

  private boolean isDue(Member member, MessageKeys keys) throws IOException {
    boolean wanted =
        switch (keys.before(member)) {
          case UNSENT, FAILED -> true;
          case UNKNOWN -> settings.resend() != Resend.NONE;
          case SENT -> settings.resend() == Resend.ALL;
        };
    return wanted && MailServer.fault(member.email()).isEmpty() && merge.use(member) == Use.LIVE;
  }

  /** A message that is due. One thread has it at a time. */
  private static final class Job {
    final Member member;
    final State before;
    long place;
    int attempts;
    @Nullable Attempt deferral;

    Job(Member member, State before) {
      this.member = member;
      this.before = before;
    }
  }

  private final class Run {
    private final SentLog log;
    private final MessageKeys keys;
    private final Connections connections;
    private final ExecutorService senders;
    private final MailReport report;
    private final Progress.Task task;
    private final Consumer<String> say;
    private int failuresInARow;
    private boolean toldOfWait;

    /**
     * Of a message that had failed before, so the cause may be its mailbox. It pauses the run only
     * once the others of its round have had their turn.
     */
    private @Nullable Attempt deferralInRound;

    /** What has failed once goes last, so that bad addresses never hold up the others. */
    private final Queue<Job> later = new ConcurrentLinkedQueue<>();

    Run(
        SentLog log,
        MessageKeys keys,
        Connections connections,
        ExecutorService senders,
        MailReport report,
        Progress.Task task,
        Consumer<String> say) {
      this.log = log;
      this.keys = keys;
      this.connections = connections;
      this.senders = senders;
      this.report = report;
      this.task = task;
      this.say = say;
    }

    void sendAll() throws IOException {
      List<Job> failedBefore = new ArrayList<>();
      try {
        startEach(failedBefore);
      } catch (IOException | IllegalArgumentException unreadable) {
        stop(String.valueOf(unreadable.getMessage()));
        report.cutShort();
      }
      connections.awaitAllBack();
      List<Job> deferred = new ArrayList<>(later);
      later.clear();
      // The wait may end a round, so the next run begins with those that it did not get to.
      failedBefore.sort(Comparator.comparingLong(job -> job.place));
      later.addAll(failedBefore);
      later.addAll(deferred);
      retry();
    }

    private void startEach(List<Job> failedBefore) throws IOException {
      merge.forEach(
          "",
          Progress.NONE,
          member -> {
            Job job = new Job(member, keys.before(member));
            if (!isDue(member, keys)) {
              report.skipped(member, job.before, merge.use(member));
            } else if (job.before == State.FAILED) {
              job.place = log.placeAmongFailures(keys.of(member));
              failedBefore.add(job);
            } else {
              start(job);
            }
          });
    }

    private void retry() throws IOException {
      for (connections.awaitAllBack(); !later.isEmpty(); connections.awaitAllBack()) {
        List<Job> jobs = new ArrayList<>(later);
        later.clear();
        endRound();
        // A mailbox gets time between its attempts, though no message waits for another's.
        if (jobs.stream().allMatch(job -> job.attempts > 0)) {
          pace.restBefore(jobs.stream().mapToInt(job -> job.attempts).min().orElseThrow());
        }
        for (Job job : jobs) {
          start(job);
        }
      }
    }

    private synchronized void endRound() {
      if (deferralInRound != null) {
        waitForServer(deferralInRound.reason());
        deferralInRound = null;
      }
    }

    private void start(Job job) throws IOException {
      SmtpConnection connection = connections.take();
      if (pace.awaitTurn()) {
        merge.whyOver().ifPresent(pace::stop);
      }
      if (pace.whyStopped().isPresent()) {
        connections.giveBack(connection);
        report.leftUnsent(job.member, Optional.ofNullable(job.deferral));
        return;
      }
      senders.execute(
          () -> {
            try {
              attempt(job, connection);
            } catch (IOException | RuntimeException e) {
              stop(String.valueOf(e.getMessage()));
              later.add(job);
            } finally {
              connections.giveBack(connection);
            }
          });
    }

    private void attempt(Job job, SmtpConnection connection) throws IOException {
      Member member = job.member;
      Use use = merge.use(member);
      if (use != Use.LIVE) {
        report.skipped(member, job.before, use);
        return;
      }
      MimeMessage message;
      try {
        message =
            server.message(
                MailServer.mailbox(MailMerge.name(member), member.email()), merge.words(member));
      } catch (MessagingException e) {
        throw new IOException(member.about("has a message that cannot be made: " + e), e);
      }
      UUID key = keys.of(member);
      String whose = keys.whose(member);
      Attempt attempt;
      try {
        attempt = connection.send(message, () -> log.note(key, State.UNKNOWN));
      } catch (IOException noConnection) {
        waitForServer(String.valueOf(noConnection.getMessage()));
        later.add(job);
        return;
      }
      if (attempt.ending() == Ending.SENT) {
        keys.noteSent(member);
      } else if (attempt.ending() != Ending.UNKNOWN) {
        log.noteEnd(key, job.before == State.UNKNOWN ? State.UNKNOWN : State.FAILED, whose);
      }
      settle(job, attempt);
    }

    /** One at a time, so that no connection starts another message while the run is stopping. */
    private synchronized void settle(Job job, Attempt attempt) {
      if (attempt.ending() == Ending.DEFERRED) {
        if (!attempt.cause().isRecipient()) {
          if (job.before == State.FAILED || job.deferral != null) {
            deferralInRound = attempt;
            keepPatience(pace.noteDeferral(), attempt.reason());
          } else {
            waitForServer(attempt.reason());
          }
        }
        if (!attempt.cause().isRecipient() || ++job.attempts < ATTEMPTS) {
          job.deferral = attempt;
          later.add(job);
          return;
        }
      }
      report.add(job.member, attempt, job.before);
      if (attempt.ending() == Ending.SENT) {
        pace.taken();
        failuresInARow = 0;
        toldOfWait = false;
        task.advance(1);
      } else if (attempt.ending() != Ending.DEFERRED
          && (job.before != State.FAILED || attempt.ending() == Ending.UNKNOWN)
          && ++failuresInARow == FAILURES_IN_A_ROW) {
        report.suspectServer();
        stop(
            "%d messages in a row failed, the last with: %s."
                .formatted(FAILURES_IN_A_ROW, attempt.reason()));
      }
    }

    private synchronized void waitForServer(String answer) {
      keepPatience(pace.deferred(), answer);
    }

    private synchronized void keepPatience(Duration deferring, String answer) {
      if (deferring.compareTo(settings.patience()) >= 0) {
        stop(
            "the server has taken nothing for %d s, and last said: %s. It may have a quota."
                .formatted(deferring.toSeconds(), answer));
      } else if (deferring.compareTo(settings.firstPause().multipliedBy(16)) > 0 && !toldOfWait) {
        toldOfWait = true;
        say.accept(
            "The server is taking nothing, and says: %s. This waits for it for up to %d s (--wait)."
                .formatted(answer, settings.patience().toSeconds()));
      }
    }
  }
}
