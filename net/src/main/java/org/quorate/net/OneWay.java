package org.quorate.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Messages that want no answer, as HTTP/2 extension frames on stream 0, with no stream, headers or
 * timer. A message is the length of its path in one byte, the path and the body, cut into frames.
 * The last has flag 1.
 */
final class OneWay {
  static final byte FRAME_TYPE = (byte) 0xf1;
  private static final int MAX_PATH_BYTES = 255;

  private final ServerConnection connection;
  private Body body = new Body();
  private @Nullable String path;
  private long held;

  OneWay(ServerConnection connection) {
    this.connection = connection;
  }

  static boolean fits(Request request) {
    return request.method().equals("POST")
        && request.headers().isEmpty()
        && request.path().length() <= MAX_PATH_BYTES;
  }

  /** The future is that of the last frame. */
  static ChannelFuture write(
      ChannelHandlerContext context, Http2FrameWriter writer, Request request) {
    byte[] path = request.path().getBytes(US_ASCII);
    byte[] body = request.body();
    int most = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
    int at = Math.min(body.length, most - 1 - path.length);
    ByteBuf frame = context.alloc().ioBuffer(1 + path.length + at);
    frame.writeByte(path.length).writeBytes(path).writeBytes(body, 0, at);
    for (; at < body.length; at += most) {
      var _ =
          writer.writeFrame(context, FRAME_TYPE, 0, new Http2Flags(), frame, context.newPromise());
      frame = Unpooled.wrappedBuffer(body, at, Math.min(most, body.length - at));
    }
    return writer.writeFrame(
        context, FRAME_TYPE, 0, new Http2Flags().endOfStream(true), frame, context.newPromise());
  }

  /** A message that is malformed or too large costs its sender the connection. */
  void read(ByteBuf frame, Http2Flags flags) {
    if (path == null
        && frame.isReadable()
        && frame.getUnsignedByte(frame.readerIndex()) < frame.readableBytes()) {
      path = frame.readString(frame.readUnsignedByte(), US_ASCII);
    }
    if (path == null
        || connection.account.closed()
        || body.length() + frame.readableBytes() > connection.maxBodyBytes()) {
      EventLoops.cut(connection.channel);
      return;
    }
    body.add(frame);
    if (!flags.endOfStream()) {
      long more = (long) Exchanges.CHUNK_BYTES + frame.readableBytes();
      held += more;
      connection.account.hold(more);
      return;
    }
    Request request = new Request("POST", path, body.bytes(), Map.of(), connection.nextCaller());
    connection.account.release(held);
    held = 0;
    path = null;
    body = new Body();
    connection.touch();
    connection.exchanges().handle(request, _ -> {});
  }
}
