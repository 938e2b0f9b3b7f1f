package org.quorate.desk;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.quorate.registrar.DeskRefusal;
import org.quorate.registrar.store.Database;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tries again the mails that members have asked for and the mail server has not taken, for about an
 * hour. A restart forgets them, and she can then ask again.
 */
final class MailRetries implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MailRetries.class);

  /** Each later wait is twice the last. */
  private static final Duration FIRST_WAIT = Duration.ofSeconds(3);

  private static final int TRIES = 10;
  private static final int MOST_WAITING = 10_000;

  private final Set<String> waiting = ConcurrentHashMap.newKeySet();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(2, new ThreadPoolExecutor.DiscardPolicy());

  MailRetries() {
    timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** Does nothing unless the mail server was the cause, or if a mail of this name waits already. */
  void after(DeskRefusal failure, String name, Database.Work mail) {
    if (mayPass(failure) && waiting.size() < MOST_WAITING && waiting.add(name)) {
      LOG.warn("a member's mail was not taken, and will be tried again: {}", failure.getMessage());
      schedule(name, mail, 0);
    }
  }

  private static boolean mayPass(Exception failure) {
    return failure instanceof DeskRefusal refusal
        && (refusal.reason == DeskRefusal.Reason.MAIL_DOWN
            || refusal.reason == DeskRefusal.Reason.NOT_TAKEN);
  }

  private void schedule(String name, Database.Work mail, int tried) {
    var _ =
        timer.schedule(
            () -> attempt(name, mail, tried + 1),
            FIRST_WAIT.toMillis() << tried,
            TimeUnit.MILLISECONDS);
  }

  private void attempt(String name, Database.Work mail, int number) {
    try {
      mail.run();
    } catch (IOException | RuntimeException e) {
      if (mayPass(e) && number < TRIES) {
        schedule(name, mail, number);
        return;
      }
      LOG.warn(
          "a member's mail is not tried again: {}",
          e instanceof DeskRefusal refusal ? refusal.reason : e.toString());
    }
    waiting.remove(name);
  }

  @Override
  public void close() {
    timer.close();
  }
}
