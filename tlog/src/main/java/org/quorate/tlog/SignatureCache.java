package org.quorate.tlog;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Remembers valid signatures on heads, since many receipts share a head. It holds single signatures
 * rather than notes, because each replica assembles a head from a different quorum. A new signature
 * overwrites whatever shared its slot, so memory is fixed and no lock is taken.
 */
final class SignatureCache {
  /** Several seconds of heads from ten replicas, in about a megabyte. */
  static final int SLOTS = 4096;

  private record Valid(NoteKey key, TreeHead head, byte[] signature) {}

  private final AtomicReferenceArray<Valid> slots;
  private final String origin;

  SignatureCache(String origin, int size) {
    this.slots = new AtomicReferenceArray<>(size);
    this.origin = origin;
  }

  /** Whether {@code signature}, which must never change afterwards, is the key's on the head. */
  boolean isValid(NoteKey key, TreeHead head, byte[] signature) {
    int slot = Math.floorMod(Arrays.hashCode(signature), slots.length());
    Valid known = slots.get(slot);
    if (known != null
        && Arrays.equals(known.signature, signature)
        && known.head.equals(head)
        && known.key.equals(key)) {
      return true;
    }
    boolean valid = key.accepts(Note.text(origin, head), signature);
    if (valid) {
      slots.set(slot, new Valid(key, head, signature));
    }
    return valid;
  }
}
