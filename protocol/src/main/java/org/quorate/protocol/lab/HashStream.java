package org.quorate.protocol.lab;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.random.RandomGenerator;
import org.quorate.tlog.Sha256;

/** Random numbers that are a hash of all that was absorbed, so that a run can be repeated. */
final class HashStream implements RandomGenerator {
  private final MessageDigest sha256 = Sha256.digest();
  private byte[] state = new byte[0];

  static HashStream of(byte[] seed) {
    return new HashStream().absorb(seed);
  }

  HashStream absorb(byte[] bytes) {
    sha256.update(state);
    state = sha256.digest(bytes);
    return this;
  }

  byte[] nextSeed() {
    byte[] seed = new byte[sha256.getDigestLength()];
    nextBytes(seed);
    return seed;
  }

  @Override
  public long nextLong() {
    return ByteBuffer.wrap(absorb(new byte[0]).state).getLong();
  }
}
