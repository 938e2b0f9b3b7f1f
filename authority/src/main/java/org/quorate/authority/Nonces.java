package org.quorate.authority;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.quorate.group.Entropy;
import org.quorate.protocol.BoothRequest;

/**
 * The public nonces that an open request signs. Each is a strictly increasing tick with a tag under
 * a key that dies with the process, so issuing one stores nothing, and no open survives a restart.
 */
final class Nonces {
  /** Long enough for a booth to cache one; a member's last tick is remembered this long. */
  static final Duration LIFETIME = Duration.ofSeconds(60);

  private static final String ALGORITHM = "HmacSHA256";

  private final SecretKeySpec key = new SecretKeySpec(Entropy.bytes(32), ALGORITHM);
  private final AtomicLong lastTick = new AtomicLong();
  private final LongSupplier uptime;

  /** {@code uptime} gives nanoseconds since the server started. */
  Nonces(LongSupplier uptime) {
    this.uptime = uptime;
  }

  /** A nonce whose tick is larger than that of every earlier one. */
  byte[] issue() {
    long now = uptime.getAsLong();
    return encode(lastTick.updateAndGet(last -> Math.max(last + 1, now)));
  }

  /** The nonce's tick, if this process issued it and it has not expired. */
  OptionalLong tickOf(byte[] nonce) {
    long tick = ByteBuffer.wrap(nonce).getLong();
    boolean live =
        MessageDigest.isEqual(encode(tick), nonce)
            && uptime.getAsLong() - tick < LIFETIME.toNanos();
    return live ? OptionalLong.of(tick) : OptionalLong.empty();
  }

  private byte[] encode(long tick) {
    ByteBuffer nonce = ByteBuffer.allocate(BoothRequest.NONCE_BYTES).putLong(tick);
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return nonce.put(mac.doFinal(nonce.array()), 0, nonce.remaining()).array();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + ALGORITHM, e);
    }
  }
}
