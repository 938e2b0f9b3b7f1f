package org.quorate.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.function.Consumer;

/** Reads the PROXY protocol's header, of either version, and then leaves the connection's way. */
final class ProxyHeader extends SimpleChannelInboundHandler<HAProxyMessage> {
  /** Of the header's extra fields, which some load balancers fill. None is used. */
  private static final int MAX_EXTRA_BYTES = 512;

  private final Consumer<InetAddress> caller;

  private ProxyHeader(Consumer<InetAddress> caller) {
    this.caller = caller;
  }

  /**
   * A connection that begins with anything else is cut.
   *
   * @param caller is told the real caller, unless the filter speaks for itself, as in a check
   */
  static void expect(ChannelPipeline pipeline, Consumer<InetAddress> caller) {
    pipeline.addLast(new HAProxyMessageDecoder(MAX_EXTRA_BYTES), new ProxyHeader(caller));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HAProxyMessage header) {
    String source = header.sourceAddress();
    InetAddress address =
        source == null ? null : NetUtil.createInetAddressFromIpAddressString(source);
    if (address != null) {
      caller.accept(address);
    }
    context.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    EventLoops.cut(context.channel());
  }
}
