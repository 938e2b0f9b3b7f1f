package org.quorate.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;

/** The JDK's TLS takes only whole records, so the start of one waits here, and is counted. */
final class JdkTlsHandler extends SslHandler {
  private final Remainder remainder;

  JdkTlsHandler(SSLEngine engine, Remainder remainder) {
    super(engine);
    this.remainder = remainder;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    remainder.giveBack(earlier -> super.channelRead(context, earlier));
    super.channelRead(context, bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    remainder.takeFrom(internalBuffer(), empty -> super.channelRead(context, empty));
    super.channelReadComplete(context);
  }
}
