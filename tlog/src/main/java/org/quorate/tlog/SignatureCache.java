package org.quorate.tlog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.quorate.group.Ed25519Verifier;
import org.quorate.group.Ed25519Verifier.SignedBytes;

/**
 * Remembers valid signatures on heads, since many receipts share a head. It holds single signatures
 * rather than notes, because each replica assembles a head from a different quorum. A new signature
 * overwrites whatever shared its slot, so memory is fixed and no lock is taken.
 */
final class SignatureCache {
  /** Several seconds of heads from ten replicas, in about a megabyte. */
  static final int SLOTS = 4096;

  /** A key's alleged signature, whose bytes must never change. */
  record Offered(NoteKey key, byte[] signature) {}

  private record Valid(NoteKey key, TreeHead head, byte[] signature) {}

  private final AtomicReferenceArray<Valid> slots;
  private final String origin;

  SignatureCache(String origin, int size) {
    this.slots = new AtomicReferenceArray<>(size);
    this.origin = origin;
  }

  /** The key of one signature that is not valid on the head, if there is any. */
  Optional<NoteKey> findWrong(TreeHead head, List<Offered> offered) {
    List<Offered> unknown = offered.stream().filter(one -> !isKnown(head, one)).toList();
    if (unknown.isEmpty()) {
      return Optional.empty();
    }
    String text = Note.text(origin, head);
    List<SignedBytes> claims = new ArrayList<>(unknown.size());
    for (Offered one : unknown) {
      SignedBytes claim = one.key.signed(text, one.signature);
      if (claim == null) {
        return Optional.of(one.key);
      }
      claims.add(claim);
    }
    boolean[] valid = Ed25519Verifier.acceptAll(claims);
    for (int i = 0; i < valid.length; i++) {
      Offered one = unknown.get(i);
      if (!valid[i]) {
        return Optional.of(one.key);
      }
      slots.set(slot(one), new Valid(one.key, head, one.signature));
    }
    return Optional.empty();
  }

  private boolean isKnown(TreeHead head, Offered one) {
    Valid known = slots.get(slot(one));
    return known != null
        && Arrays.equals(known.signature, one.signature)
        && known.head.equals(head)
        && known.key.equals(one.key);
  }

  private int slot(Offered one) {
    return Math.floorMod(Arrays.hashCode(one.signature), slots.length());
  }
}
