package org.quorate.replica.sequencer;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Digest;

/** What a {@link StretchSeal} signs, for each count of stretches. Every digest is hashed once. */
final class SealStatements {
  /** A vote's statement begins with a smaller number. */
  private static final int STATEMENT = 3;

  private final MessageDigest running = Digest.hasher("quorate/stretches/1");
  private final List<byte[]> byCount = new ArrayList<>();

  SealStatements() {
    byCount.add(statement());
  }

  int count() {
    return byCount.size() - 1;
  }

  void add(Digest nextStretch) {
    running.update(nextStretch.bytes());
    byCount.add(statement());
  }

  byte[] of(int count) {
    return byCount.get(count);
  }

  private byte[] statement() {
    try {
      byte[] hash = ((MessageDigest) running.clone()).digest();
      return new ByteWriter().u8(STATEMENT).raw(hash).bytes();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("this JDK cannot copy a SHA-256", e);
    }
  }
}
