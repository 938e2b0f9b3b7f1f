package org.quorate.mail;

import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.quorate.base.Futures;

/**
 * A run's connections. One that the server turns away is rested, so a run settles at as many as the
 * server allows. Now and then one is tried again.
 */
final class Connections implements AutoCloseable {
  private static final int MESSAGES_BEFORE_ONE_MORE = 200;

  private final Deque<SmtpConnection> idle = new ArrayDeque<>();
  private final Deque<SmtpConnection> resting = new ArrayDeque<>();
  private int busy;
  private long messages;

  Connections(MailServer server, int count) {
    while (idle.size() < count) {
      idle.add(new SmtpConnection(server));
    }
  }

  /** The one that was used last, so that a slow run keeps few open. */
  synchronized SmtpConnection take() throws InterruptedIOException {
    while (idle.isEmpty()) {
      awaitChange();
    }
    busy++;
    return idle.pop();
  }

  synchronized void giveBack(SmtpConnection connection) {
    busy--;
    if (connection.wasTurnedAway() && busy + idle.size() > 0) {
      resting.push(connection);
    } else {
      idle.push(connection);
      if (++messages % MESSAGES_BEFORE_ONE_MORE == 0 && !resting.isEmpty()) {
        idle.add(resting.pop());
      }
    }
    notifyAll();
  }

  synchronized void awaitAllBack() throws InterruptedIOException {
    while (busy > 0) {
      awaitChange();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Its callers loop.
  private synchronized void awaitChange() throws InterruptedIOException {
    try {
      wait();
    } catch (InterruptedException e) {
      throw Futures.interrupted();
    }
  }

  @Override
  public synchronized void close() {
    idle.forEach(SmtpConnection::close);
  }
}
