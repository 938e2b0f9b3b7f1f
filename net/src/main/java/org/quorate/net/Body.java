package org.quorate.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects the chunks of a message. One that comes in a single chunk is copied once. */
final class Body {
  private static final byte[] EMPTY = new byte[0];

  private final List<byte[]> chunks = new ArrayList<>(1);
  private int length;

  void add(ByteBuf chunk) {
    if (chunk.isReadable()) {
      chunks.add(ByteBufUtil.getBytes(chunk));
      length += chunk.readableBytes();
    }
  }

  /** The memory that it holds, which tiny chunks make much more than its length. */
  long weight() {
    return length + (long) chunks.size() * Exchanges.CHUNK_BYTES;
  }

  void clear() {
    chunks.clear();
    length = 0;
  }

  int length() {
    return length;
  }

  byte[] bytes() {
    if (chunks.size() <= 1) {
      return chunks.isEmpty() ? EMPTY : chunks.getFirst();
    }
    ByteBuffer all = ByteBuffer.allocate(length);
    chunks.forEach(all::put);
    return all.array();
  }
}
