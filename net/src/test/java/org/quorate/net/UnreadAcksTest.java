package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.util.ReferenceCountUtil;
import org.junit.jupiter.api.Test;

/** An end that sends pings and reads nothing loses its connection before the acks take memory. */
class UnreadAcksTest {
  private static final int SETTINGS = 4;

  /** A socket that takes nothing. */
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
              ReferenceCountUtil.release(bytes);
            }
          });

  private static ByteBuf frame(int type, int length) {
    return Unpooled.buffer().writeMedium(length).writeByte(type).writeZero(5 + length);
  }

  private void isClosedWithin(int pings) {
    channel.writeInbound(frame(SETTINGS, 0));
    for (int i = 0; i < pings && channel.isOpen(); i++) {
      channel.writeInbound(frame(RawHttp2.PING, 8));
    }
    assertFalse(channel.isOpen(), "it keeps " + pings + " acks");
  }

  @Test
  void atAServer() {
    channel
        .pipeline()
        .addLast(
            Http2Codec.ofServer(new Http2FrameAdapter(), false, false, new Remainder(_ -> {})));
    channel.writeInbound(Http2CodecUtil.connectionPrefaceBuf());
    isClosedWithin(200);
  }

  @Test
  void atAClient() {
    channel.pipeline().addLast(Http2Codec.ofClient(new Http2FrameAdapter()));
    isClosedWithin(1100);
  }
}
