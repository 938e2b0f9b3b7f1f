package org.quorate.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.base.AwaitingRepair;
import org.quorate.base.Content;

/** Sends a large answer or a file piece by piece, each once the socket has taken the last. */
final class Download {
  private static final int PIECE_BYTES = 64 << 10;

  /** The least that a file counts for, which bounds how many are being sent. */
  private static final int LEAST_FILE_BYTES = 16 << 10;

  private static final Response UNREADABLE =
      Response.busy(Duration.ofSeconds(1), "a damaged file awaits repair; try again shortly");

  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})?");

  /** Gives the bytes from a position on, or null if it cannot, on the connection's loop. */
  private interface Source {
    void read(long at, int length, Consumer<@Nullable ByteBuf> then);
  }

  private final Exchange exchange;
  private final ServerConnection connection;
  private final Source source;
  private final long end;
  private final long held;
  private final Runnable done;
  private long at;

  /** It leaves with the first piece, so that an answer with none can still be a refusal. */
  private @Nullable Response unsent;

  private Download(
      Exchange exchange, Source source, long from, long end, long held, Runnable done) {
    this.exchange = exchange;
    this.connection = exchange.connection;
    this.source = source;
    this.at = from;
    this.end = end;
    this.held = Exchanges.STREAM_BYTES + held;
    this.done = done;
  }

  static void ofBytes(Exchange exchange, Response response, Runnable done) {
    byte[] body = response.body();
    Source source =
        (at, length, then) -> then.accept(Unpooled.wrappedBuffer(body, (int) at, length));
    new Download(exchange, source, 0, body.length, 0, done).start(response);
  }

  static void ofContent(
      Exchange exchange, Response response, Content content, @Nullable String range) {
    long size = content.size();
    long from = 0;
    long to = size;
    Response head = response;
    Matcher asked = RANGE.matcher(range == null ? "" : range);
    if (asked.matches()) {
      from = Long.parseLong(asked.group(1));
      to = asked.group(2) == null ? size : Math.min(size, Long.parseLong(asked.group(2)) + 1);
      if (from >= to) {
        exchange.writeWhole(
            Response.bytes(416, new byte[0]).withHeader("content-range", "bytes */" + size));
        return;
      }
      head =
          new Response(206, response.type(), response.body(), response.headers())
              .withHeader("content-range", "bytes " + from + "-" + (to - 1) + "/" + size);
    }
    EventLoop loop = exchange.connection.channel.eventLoop();
    Source source =
        (at, length, then) ->
            EventLoops.BLOCKING.execute(
                () -> {
                  ByteBuf piece = read(content, at, length);
                  EventLoops.run(loop, () -> then.accept(piece));
                });
    long held = Math.clamp(to - from, LEAST_FILE_BYTES, Exchanges.DOWNLOAD_BYTES);
    new Download(exchange, source, from, to, held, () -> {}).start(head);
  }

  private static @Nullable ByteBuf read(Content content, long at, int length) {
    try {
      return Unpooled.wrappedBuffer(content.reader().read(at, length));
    } catch (IOException | AwaitingRepair e) {
      return null;
    }
  }

  private void start(Response head) {
    unsent = head;
    connection.streaming(1);
    connection.account.hold(held);
    next();
  }

  private void next() {
    if (exchange.isClosed()) {
      finish();
    } else {
      source.read(at, (int) Math.min(PIECE_BYTES, end - at), this::write);
    }
  }

  private void write(@Nullable ByteBuf piece) {
    if (piece == null || exchange.isClosed()) {
      finish();
      if (unsent == null || exchange.isClosed()) {
        exchange.reset();
      } else {
        exchange.writeWhole(UNREADABLE);
      }
      return;
    }
    if (unsent != null) {
      exchange.beginAnswer(unsent, end - at);
      unsent = null;
    }
    at += piece.readableBytes();
    exchange.writeBody(piece, at == end).addListener(sent -> written(sent.isSuccess()));
    connection.flushSoon();
  }

  private void written(boolean taken) {
    connection.wrotePiece();
    if (taken && at < end) {
      // Never at once: this may be the middle of another stream's frame.
      EventLoops.run(connection.channel.eventLoop(), this::next);
    } else {
      finish();
    }
  }

  private void finish() {
    connection.streaming(-1);
    connection.account.release(held);
    done.run();
  }
}
