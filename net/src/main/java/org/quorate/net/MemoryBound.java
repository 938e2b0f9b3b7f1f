package org.quorate.net;

import io.netty.channel.Channel;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that a port's connections hold between them. */
final class MemoryBound {
  /**
   * For all that waits on clients: unfinished requests and answers not yet taken. Past this, a
   * tenth is freed by cutting the connections that have kept the server waiting longest. A client
   * that keeps up owes nothing most of the time, however busy it is.
   */
  static final long MAX_HELD_BYTES = 192 << 20;

  private final Set<Account> open = ConcurrentHashMap.newKeySet();
  private final AtomicLong heldByAll = new AtomicLong();

  /** One connection's part of the bound. Any thread may use it. */
  final class Account {
    private final Channel channel;
    private volatile long held;
    private volatile long heldSince;
    private volatile boolean closed;

    private Account(Channel channel) {
      this.channel = channel;
    }

    /** Counts memory that only the client can free. This may cut any connection, this one too. */
    void hold(long bytes) {
      if (add(bytes) > MAX_HELD_BYTES) {
        cutStalled();
      }
    }

    void release(long bytes) {
      add(-bytes);
    }

    long held() {
      return held;
    }

    boolean closed() {
      return closed;
    }

    private synchronized long add(long bytes) {
      if (closed || bytes == 0) {
        return 0;
      }
      if (held == 0) {
        heldSince = System.nanoTime();
      }
      held = held + bytes;
      return heldByAll.addAndGet(bytes);
    }

    synchronized void forget() {
      add(-held);
      closed = true;
      open.remove(this);
    }

    private void cut() {
      forget();
      EventLoops.run(channel.eventLoop(), () -> EventLoops.cut(channel));
    }
  }

  Account open(Channel channel) {
    Account account = new Account(channel);
    open.add(account);
    return account;
  }

  /** Each time is read once, since other loops change them during the sort. */
  private synchronized void cutStalled() {
    open.stream()
        .filter(account -> account.held > 0)
        .map(account -> Map.entry(account, account.heldSince))
        .sorted(Map.Entry.comparingByValue())
        .takeWhile(_ -> heldByAll.get() > MAX_HELD_BYTES * 9 / 10)
        .forEach(entry -> entry.getKey().cut());
  }
}
