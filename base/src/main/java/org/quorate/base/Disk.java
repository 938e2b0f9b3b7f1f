package org.quorate.base;

/**
 * A node's folder, real or simulated. Every failure is an {@link java.io.UncheckedIOException},
 * after which nothing may be assumed of what was written.
 */
public interface Disk {
  /** An append-only file. One thread writes; any may read what has been appended. */
  interface File extends AutoCloseable {
    long size();

    /** Reads exactly this many bytes. */
    byte[] read(long offset, int length);

    /** Appends bytes, which a crash may lose or tear until {@link #sync} returns. */
    void append(byte[] bytes);

    void truncate(long size);

    void sync();

    @Override
    void close();
  }

  /** Opens a file, creating it durably if it is absent. */
  File open(String name);

  /** Durably replaces a closed file. A crash leaves the old contents or the new. */
  void replace(String name, byte[] contents);
}
