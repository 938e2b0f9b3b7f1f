package org.quorate.wire;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;

/** Collects the chunks of a message and copies them once. */
final class Body {
  private final List<Buffer> chunks = new ArrayList<>(2);
  private int length;

  void add(Buffer chunk) {
    if (chunk.length() > 0) {
      chunks.add(chunk);
      length += chunk.length();
    }
  }

  int length() {
    return length;
  }

  byte[] bytes() {
    byte[] all = new byte[length];
    int at = 0;
    for (Buffer chunk : chunks) {
      chunk.getBytes(all, at);
      at += chunk.length();
    }
    return all;
  }
}
