package org.quorate.group;

import java.util.function.LongConsumer;

/**
 * Known logarithms, by their points' {@link Herd} names. Two points may have one name, so the table
 * keeps both, and the caller confirms whatever it finds. Not thread-safe while it is written.
 */
final class NameTable {
  private final long nameMask;
  private long[] names = new long[16];

  /** Each logarithm plus one, so that 0 is a free slot. */
  private long[] values = new long[16];

  private int count;

  /** Only the bits of {@code nameMask} tell names apart. */
  NameTable(long nameMask) {
    this.nameMask = nameMask;
  }

  /** Returns false if the table had this logarithm already. */
  boolean add(long name, long logarithm) {
    if (2 * count >= names.length) {
      grow();
    }
    int slot = firstSlot(name);
    for (; values[slot] != 0; slot = nextSlot(slot)) {
      if (values[slot] == logarithm + 1) {
        return false;
      }
    }
    names[slot] = name & nameMask;
    values[slot] = logarithm + 1;
    count++;
    return true;
  }

  void forEach(long name, LongConsumer logarithms) {
    for (int slot = firstSlot(name); values[slot] != 0; slot = nextSlot(slot)) {
      if (names[slot] == (name & nameMask)) {
        logarithms.accept(values[slot] - 1);
      }
    }
  }

  private int firstSlot(long name) {
    return (int) (name & nameMask) & (names.length - 1);
  }

  private int nextSlot(int slot) {
    return (slot + 1) & (names.length - 1);
  }

  private void grow() {
    long[] oldNames = names;
    long[] oldValues = values;
    names = new long[2 * oldNames.length];
    values = new long[names.length];
    count = 0;
    for (int slot = 0; slot < oldNames.length; slot++) {
      if (oldValues[slot] != 0) {
        add(oldNames[slot], oldValues[slot] - 1);
      }
    }
  }
}
