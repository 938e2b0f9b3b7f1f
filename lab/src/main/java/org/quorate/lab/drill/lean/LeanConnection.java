package org.quorate.lab.drill.lean;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Entrance;
import org.quorate.net.Request;
import org.quorate.net.Unreachable;
import org.quorate.net.admission.WaitingLine;

/**
 * One voter's HTTP/2 connection to one server, on her loop. It sends the frames that the real
 * client sends. She never sends or gets enough to need flow control.
 */
final class LeanConnection implements FarSocket.Listener {
  private static final Duration CONNECTING = Duration.ofSeconds(8);
  private static final Duration HANDSHAKING = Duration.ofMillis(WaitingLine.LONGEST + 2_000);

  /** Then settings: no push, a window of 8 MiB, headers of 8 KiB. Then 16 MiB more for all. */
  private static final byte[] PREFACE =
      new ByteWriter()
          .raw("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII))
          .raw(HexFormat.of().parseHex("000012040000000000000200000000000400800000000600002000"))
          .raw(HexFormat.of().parseHex("00000408000000000001000000"))
          .bytes();

  private static final int HEADER = Http2CodecUtil.FRAME_HEADER_LENGTH;
  private static final int LONGEST_FRAME = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

  final Endpoint to;
  private final LeanScope scope;
  private final Entrance entrance;
  private final FarSocket socket;
  private final List<LeanCall> calls = new ArrayList<>(2);
  private final Inbox frames = new Inbox(HEADER, 0, 3);
  private @Nullable OpenTls tls;
  private @Nullable Codec codec;
  private @Nullable ByteWriter unsent;
  private Cancel timeLimit;
  private int nextStream = 3;
  private boolean retired;
  private boolean closed;

  /** Made once the handshake is done, so that a voter in a line holds little. */
  private record Codec(Http2HeadersEncoder encoder, DefaultHttp2HeadersDecoder decoder) {}

  LeanConnection(LeanScope scope, Endpoint to, Entrance entrance) {
    this.scope = scope;
    this.to = to;
    this.entrance = entrance;
    socket = new FarSocket(scope.network, scope.loop, scope.roundTripNanos, to.address(), this);
    timeLimit = scope.after(CONNECTING, () -> fail("the connection timed out"));
  }

  void send(LeanCall call) {
    call.connection = this;
    call.stream = 0;
    calls.add(call);
    scope.loop.idle.remove(this);
    if (codec == null) {
      call.waited = true;
    } else {
      write(call, codec);
    }
  }

  /** The call has failed, or its sender has gone. */
  void drop(LeanCall call) {
    if (!calls.remove(call)) {
      return;
    }
    if (call.stream > 0) {
      byte[] cancel = new ByteWriter().u32(Http2Error.CANCEL.code()).bytes();
      frame(Http2FrameTypes.RST_STREAM, 0, call.stream, cancel);
    }
    // Chromium finishes a handshake that a page leaves.
    if (calls.isEmpty() && (call.stream > 0 || entrance == Entrance.SIDE)) {
      retire();
    }
    closeIfDone();
  }

  /** Her page has gone. */
  void hangUp() {
    List.copyOf(calls).forEach(call -> end(call, "the network is closed"));
    if (codec != null || entrance == Entrance.SIDE) {
      close();
    }
    closeIfDone();
  }

  /** It is idle, and another needs its file. Her next request makes a new connection. */
  void giveWay() {
    close();
    socket.release();
  }

  @Override
  public void connected() {
    timeLimit.cancel();
    timeLimit = scope.after(HANDSHAKING, () -> fail("the handshake timed out"));
    tls =
        new OpenTls(
            entrance.serverName(),
            new OpenTls.Listener() {
              @Override
              public void send(byte[] bytes) {
                socket.write(bytes);
              }

              @Override
              public void established() {
                begin();
              }

              @Override
              public void received(byte[] plain, int count) {
                frames.add(plain, count, LeanConnection.this::read);
              }
            });
  }

  private void begin() {
    timeLimit.cancel();
    scope.network.handshakes.increment();
    if (scope.isClosed()) {
      close();
      return;
    }
    Codec made = new Codec(new DefaultHttp2HeadersEncoder(), new DefaultHttp2HeadersDecoder(false));
    codec = made;
    out().raw(PREFACE);
    calls.forEach(call -> write(call, made));
    flush(); // Now, so that it shares a packet with the handshake's end, as the real client's does.
  }

  @Override
  public void received(byte[] bytes, int count) {
    try {
      Objects.requireNonNull(tls).receive(bytes, count);
    } catch (IllegalArgumentException e) {
      fail(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void failed(IOException cause) {
    String why = to + ": " + cause.getMessage();
    fail(
        cause instanceof ConnectException ? Unreachable.refusal(why) : new Unreachable(why, false));
  }

  private void write(LeanCall call, Codec with) {
    Request request = call.request;
    call.stream = nextStream;
    nextStream += 2;
    Http2Headers headers = new DefaultHttp2Headers(false, 2);
    headers.method(request.method()).scheme("https").authority(Entrance.SIDE.serverName());
    request.headers().forEach(headers.path(request.path())::add);
    ByteBuf block = Unpooled.wrappedBuffer(new byte[1024]).clear();
    try {
      with.encoder.encodeHeaders(call.stream, headers, block);
    } catch (Http2Exception e) {
      throw new IllegalStateException(e);
    }
    byte[] body = request.body();
    int flags = Http2Flags.END_HEADERS | (body.length == 0 ? Http2Flags.END_STREAM : 0);
    frame(Http2FrameTypes.HEADERS, flags, call.stream, ByteBufUtil.getBytes(block));
    for (int at = 0; at < body.length; at += LONGEST_FRAME) {
      int end = Math.min(body.length, at + LONGEST_FRAME);
      int last = end == body.length ? Http2Flags.END_STREAM : 0;
      frame(Http2FrameTypes.DATA, last, call.stream, Arrays.copyOfRange(body, at, end));
    }
  }

  private void read(byte[] bytes, int from, int to) {
    int flags = bytes[from + 4];
    int stream = Inbox.number(bytes, from + 5, 4);
    int at = from + HEADER;
    LeanCall call = call(stream);
    boolean isAck = (flags & Http2Flags.ACK) != 0;
    switch (bytes[from + 3]) {
      case Http2FrameTypes.HEADERS -> {
        int block = at + ((flags & Http2Flags.PRIORITY) == 0 ? 0 : 5);
        Http2Headers head = decode(stream, Unpooled.wrappedBuffer(bytes, block, to - block));
        if (call != null) {
          call.head(head);
          completeIfLast(call, flags);
        }
      }
      case Http2FrameTypes.DATA -> {
        if (call != null) {
          call.add(ByteBuffer.wrap(bytes, at, to - at));
          completeIfLast(call, flags);
        }
      }
      case Http2FrameTypes.RST_STREAM -> {
        if (call != null) {
          end(call, "it dropped the request");
        }
      }
      case Http2FrameTypes.SETTINGS, Http2FrameTypes.PING -> {
        if (!isAck) {
          int echoed = bytes[from + 3] == Http2FrameTypes.PING ? to : at;
          frame(bytes[from + 3], Http2Flags.ACK, 0, Arrays.copyOfRange(bytes, at, echoed));
        }
      }
      case Http2FrameTypes.GO_AWAY -> goAway(to - at < 4 ? 0 : Inbox.number(bytes, at, 4));
      default -> {}
    }
    closeIfDone();
  }

  private Http2Headers decode(int stream, ByteBuf block) {
    try {
      return Objects.requireNonNull(codec).decoder.decodeHeaders(stream, block);
    } catch (Http2Exception e) {
      throw new Malformed("its headers are malformed", e);
    }
  }

  private @Nullable LeanCall call(int stream) {
    for (LeanCall call : calls) {
      if (call.stream == stream) {
        return call;
      }
    }
    return null;
  }

  private void completeIfLast(LeanCall call, int flags) {
    if ((flags & Http2Flags.END_STREAM) != 0) {
      var answer = call.answer();
      calls.remove(call);
      call.result.complete(answer);
    }
  }

  /**
   * Requests that the server has not seen go on a new connection, unless this was made for them.
   */
  private void goAway(int lastSeen) {
    retire();
    for (LeanCall call : List.copyOf(calls)) {
      if (call.stream > lastSeen && call.waited) {
        end(call, "it dropped the request");
      } else if (call.stream > lastSeen) {
        calls.remove(call);
        scope.dispatch(to, call);
      }
    }
  }

  private void frame(int type, int flags, int stream, byte[] payload) {
    out().u8(0).u16(payload.length).u8(type).u8(flags).u32(stream).raw(payload);
  }

  /** The frames of one task share a TLS record. */
  private ByteWriter out() {
    if (unsent == null) {
      unsent = new ByteWriter(256);
      scope.loop.execute(this::flush);
    }
    return unsent;
  }

  private void flush() {
    if (unsent != null && tls != null && !closed) {
      tls.write(unsent.bytes());
    }
    unsent = null;
  }

  private void end(LeanCall call, String why) {
    calls.remove(call);
    call.result.completeExceptionally(new Unreachable(to + ": " + why, false));
  }

  private void fail(String why) {
    fail(new Unreachable(to + ": " + why, false));
  }

  private void fail(Unreachable failure) {
    List<LeanCall> lost = List.copyOf(calls);
    calls.clear();
    close();
    lost.forEach(call -> call.result.completeExceptionally(failure));
  }

  private void retire() {
    retired = true;
    scope.retire(this);
  }

  private void closeIfDone() {
    if (retired && calls.isEmpty()) {
      close();
    } else if (calls.isEmpty() && !closed) {
      scope.loop.idle.add(this);
    }
  }

  private void close() {
    flush();
    closed = true;
    timeLimit.cancel();
    socket.close();
    scope.forget(this);
    scope.loop.idle.remove(this);
  }
}
