package org.quorate.base;

import java.io.UncheckedIOException;

/**
 * A node's folder, real or simulated. Every failure is an {@link UncheckedIOException}, after which
 * nothing may be assumed of what was written.
 */
public interface Disk {
  /** The system reads a file in pieces of this size, and a bad sector spoils one. */
  int PAGE_BYTES = 4096;

  /** An append-only file. One thread writes; any may read what has been appended. */
  interface File extends AutoCloseable {
    long size();

    /** Reads exactly this many bytes. */
    byte[] read(long offset, int length);

    /** As {@link #read}, with zeros in place of each page that the device cannot read. */
    default byte[] readWhatIsLeft(long offset, int length) {
      try {
        return read(offset, length);
      } catch (UncheckedIOException somePageIsBad) {
        byte[] bytes = new byte[length];
        for (int at = 0, count; at < length; at += count) {
          count = (int) Math.min(length - at, PAGE_BYTES - (offset + at) % PAGE_BYTES);
          try {
            System.arraycopy(read(offset + at, count), 0, bytes, at, count);
          } catch (UncheckedIOException thisOne) {
            // Its bytes stay zero, and whoever checks them finds the damage.
          }
        }
        return bytes;
      }
    }

    /** Appends bytes, which a crash may lose or tear until {@link #sync} returns. */
    void append(byte[] bytes);

    void truncate(long size);

    void sync();

    @Override
    void close();
  }

  /** Opens a file, creating it durably if it is absent. */
  File open(String name);

  /** Runs two tasks that each sync a file, at the same time if it can, and waits for both. */
  default void together(Runnable one, Runnable other) {
    one.run();
    other.run();
  }

  /** Durably replaces a closed file. A crash leaves the old contents or the new. */
  void replace(String name, byte[] contents);

  /**
   * Writes each open file again whose name is gone or leads to another, since the next run would
   * not find it. Any thread may call this.
   */
  default void restoreNames() {}
}
