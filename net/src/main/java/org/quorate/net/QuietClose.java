package org.quorate.net;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;

/**
 * Goes before TLS, and ends its engine once the socket has closed. Browsers close without TLS's
 * goodbye, for which the engine would make an exception with a stack trace, that nobody reads. HTTP
 * frames its own messages, so none can be cut short unseen.
 */
@ChannelHandler.Sharable
final class QuietClose extends ChannelInboundHandlerAdapter {
  static final QuietClose INSTANCE = new QuietClose();

  private QuietClose() {}

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    if (tls != null
        && tls.handshakeFuture().isSuccess()
        && tls.engine() instanceof ReferenceCountedOpenSslEngine engine) {
      engine.shutdown();
    }
    context.fireChannelInactive();
  }
}
