package org.quorate.tlog;

import java.util.Arrays;
import java.util.Collections;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** A tree head with replicas' signatures. Only a {@link Policy} makes one. */
public final class SignedHead {
  /** The longest note that is read: several times what the largest policy's signatures need. */
  public static final int MAX_BYTES = 64 * 1024;

  private final TreeHead head;
  private final byte[] note;
  private final SortedSet<Integer> signers;
  private final boolean certified;

  SignedHead(TreeHead head, byte[] note, SortedSet<Integer> signers, boolean certified) {
    this.head = head;
    this.note = note;
    this.signers = Collections.unmodifiableSortedSet(signers);
    this.certified = certified;
  }

  public TreeHead head() {
    return head;
  }

  public long size() {
    return head.size();
  }

  public Hash root() {
    return head.root();
  }

  /** The signed note, as served at {@code checkpoint}. */
  public byte[] note() {
    return note.clone();
  }

  /** Whether the note holds a log signature and a quorum of cosignatures. */
  public boolean certified() {
    return certified;
  }

  /** The replicas that signed with either key, numbered from 1. */
  public SortedSet<Integer> signers() {
    return signers;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SignedHead signed && Arrays.equals(note, signed.note);
  }

  @Override
  public int hashCode() {
    return head.hashCode();
  }

  @Override
  public String toString() {
    return "size " + size() + ", root " + root() + ", signed by replicas " + signers;
  }
}
