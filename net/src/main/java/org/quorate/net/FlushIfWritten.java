package org.quorate.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Drops a flush that follows no write. Netty's HTTP/2 flushes after every read, and its TLS would
 * then encrypt an empty buffer.
 */
final class FlushIfWritten extends ChannelOutboundHandlerAdapter {
  private boolean written;

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    written = true;
    var _ = context.write(bytes, promise);
  }

  /** What has been written so far goes out with the next write. */
  void defer() {
    written = false;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (written) {
      written = false;
      context.flush();
    }
  }
}
