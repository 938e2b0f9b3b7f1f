package org.quorate.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a decoder could not use yet, kept between reads at their own size, and counted.
 * Netty's decoder would keep the whole of its grown buffer for them.
 */
final class Remainder {
  private final LongConsumer held;
  private byte @Nullable [] bytes;

  /** The listener is told of each change in what is kept. */
  Remainder(LongConsumer held) {
    this.held = held;
  }

  /** Empties the decoder's buffer. If it had any bytes, an empty read then frees it. */
  boolean takeFrom(ByteBuf buffer) {
    if (!buffer.isReadable()) {
      return false;
    }
    bytes = ByteBufUtil.getBytes(buffer);
    buffer.skipBytes(bytes.length);
    held.accept(bytes.length);
    return true;
  }

  /** What the decoder must read before anything new, if anything. */
  @Nullable ByteBuf giveBack() {
    byte[] kept = bytes;
    if (kept == null) {
      return null;
    }
    bytes = null;
    held.accept(-kept.length);
    return Unpooled.wrappedBuffer(kept);
  }
}
