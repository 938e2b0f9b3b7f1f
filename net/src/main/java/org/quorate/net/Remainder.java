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
  /** A decoder's own way of reading. */
  interface Decoder {
    void read(ByteBuf bytes) throws Exception;
  }

  private LongConsumer held;
  private byte @Nullable [] bytes;

  /** The listener is told of each change in what is kept. */
  Remainder(LongConsumer held) {
    this.held = held;
  }

  /** From now on another listener counts what is kept. */
  void moveTo(LongConsumer other) {
    int length = bytes == null ? 0 : bytes.length;
    held.accept(-length);
    held = other;
    held.accept(length);
  }

  /** Empties the decoder's buffer, and has it free that by an empty read. */
  void takeFrom(ByteBuf buffer, Decoder decoder) throws Exception {
    if (buffer.isReadable()) {
      bytes = ByteBufUtil.getBytes(buffer);
      buffer.skipBytes(bytes.length);
      held.accept(bytes.length);
      decoder.read(Unpooled.EMPTY_BUFFER);
    }
  }

  /** Call it before the decoder reads anything new. */
  void giveBack(Decoder decoder) throws Exception {
    byte[] kept = bytes;
    if (kept != null) {
      bytes = null;
      held.accept(-kept.length);
      decoder.read(Unpooled.wrappedBuffer(kept));
    }
  }
}
