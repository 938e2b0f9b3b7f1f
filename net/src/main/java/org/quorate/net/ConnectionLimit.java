package org.quorate.net;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How many connections of one kind may be open. On a public port, a peer's stops counting once its
 * key is proven.
 */
final class ConnectionLimit {
  /** An idle connection's heap is a small part of this, so that they cannot fill it. */
  private static final int HEAP_BYTES_EACH = 64 << 10;

  private static final long FILES =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount()
          : 10_000;

  /** Shared by the process's public ports. It leaves a fifth of the files for all else. */
  static final ConnectionLimit PUBLIC =
      new ConnectionLimit(
          Math.min(FILES * 4 / 5, Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH));

  private final long most;
  private final AtomicInteger open = new AtomicInteger();

  ConnectionLimit(long most) {
    this.most = most;
  }

  /** For handshakes on one peer port. */
  static ConnectionLimit forPeers() {
    return new ConnectionLimit(FILES / 20);
  }

  /** For a crowd of clients in one process, who would otherwise leave it no file for anything. */
  static ConnectionLimit forCrowd() {
    return new ConnectionLimit(FILES * 9 / 10);
  }

  /** It allows a few past the limit, since each of those closes an older one on its own loop. */
  boolean tryOpen() {
    if (open.incrementAndGet() <= most + most / 20 + 16) {
      return true;
    }
    closed();
    return false;
  }

  void closed() {
    open.decrementAndGet();
  }

  int open() {
    return open.get();
  }

  long most() {
    return most;
  }

  boolean isShort() {
    return open.get() * 10L >= most * 9;
  }

  double fill() {
    return (double) open.get() / most;
  }
}
