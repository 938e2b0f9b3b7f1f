package org.quorate.net;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;

/** Netty's decoder of HTTP/1.1 requests, which an unfinished one cannot make hold much. */
final class Http1Decoder extends HttpRequestDecoder {
  /** Tiny headers take twenty times their length. */
  private static final int MAX_HEADERS = 64;

  private final Remainder remainder;
  private int headers;

  Http1Decoder(Remainder remainder) {
    this.remainder = remainder;
  }

  @Override
  protected HttpMessage createMessage(String[] line) throws Exception {
    headers = 0;
    return super.createMessage(line);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > MAX_HEADERS) {
      throw new IllegalArgumentException("too many headers");
    }
    return super.splitHeaderName(line, start, length);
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
