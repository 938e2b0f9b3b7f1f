package org.quorate.authority.line;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One member's wish for some authorities' masks, and what has come of it so far.
 *
 * @param <J> what an authority needs to issue one mask
 */
public final class Order<J> {
  /** What an order is for. */
  public enum Kind {
    /** It opens a session here. */
    SESSION,
    /** It helps a session at any sealer. */
    FETCH,
    /** The sealer's own, which travels as a session's does. */
    TRIAL
  }

  public final List<Integer> wanted;
  public final Kind kind;

  final J job;
  final SortedMap<Integer, byte[]> notes = new TreeMap<>();
  final BitSet answered = new BitSet();

  /** For each authority, how many of those notes name it. */
  final int[] named;

  /** For each authority, since when it has owed this order. */
  final long[] askedAt;

  /** Notes that were ordered before it began again are of no use. */
  int pass;

  boolean masked;
  boolean ended;

  Order(J job, List<Integer> wanted, Kind kind, int authorities) {
    this.job = job;
    this.wanted = wanted;
    this.kind = kind;

    named = new int[authorities + 1];
    askedAt = new long[authorities + 1];
  }

  public boolean isForSession() {
    return kind == Kind.SESSION;
  }

  /** Whether that authority has answered, with a note or without. */
  public boolean isAnsweredBy(int authority) {
    return answered.get(authority);
  }

  public boolean hasNoteFrom(int authority) {
    return notes.containsKey(authority);
  }

  /** Those that have answered with no note. */
  public List<Integer> withheld() {
    return wanted.stream().filter(j -> isAnsweredBy(j) && !hasNoteFrom(j)).toList();
  }

  /** How many of its notes name that authority. Those of known liars do not count. */
  public int timesNamed(int authority) {
    return named[authority];
  }

  public boolean isRepeat() {
    return pass > 0;
  }

  void forgetNotes() {
    pass++;
    answered.clear();
    notes.clear();
    Arrays.fill(named, 0);
  }
}
