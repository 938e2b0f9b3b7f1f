package org.quorate.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One request at a client, from its queueing to its answer. Confined to its link's loop. */
final class Call {
  /** Above the largest entry bundle, so that a lying server cannot fill the heap. */
  static final int MAX_RESPONSE_BYTES = 32 << 20;

  static final String LEFT = "the request was cancelled";

  private static final int MAX_CHUNKS = 1 << 17;

  /** What a patient request must receive within each time-out. A trickle is no progress. */
  private static final int PROGRESS_BYTES = 4 << 10;

  final Request request;
  final CompletableFuture<Response> result =
      new CompletableFuture<>() {
        @Override
        public boolean cancel(boolean interrupt) {
          if (!isDone()) {
            leave();
          }
          return super.cancel(interrupt);
        }
      };
  private final Link link;
  private final Duration timeout;
  private final Body body = new Body();
  private final Map<String, String> headers = new HashMap<>(4);
  private final Runnable onLeave = this::leave;
  private long countsFrom = System.nanoTime();
  private int progress;
  private int status;
  private boolean ended;
  private Cancel timer = () -> {};

  /** Set while beats are being read. */
  private @Nullable HeldAnswer held;

  /** Where it was sent, if it has been. */
  @Nullable Http2Client connection;

  int stream;

  /** Whether it has had to wait for a connection. It makes no second one. */
  boolean waited;

  Call(Link link, Request request, Duration timeout) {
    this.link = link;
    this.request = request;
    this.timeout = timeout;
  }

  /** Starts its time, and follows its hold. False if its sender has gone already. */
  boolean start() {
    if (result.isDone() || request.hold().hasLeft()) {
      fail(LEFT, false);
    } else {
      request.hold().onLeave(onLeave);
      watchTime();
    }
    return !ended;
  }

  /** On any thread. */
  private void leave() {
    EventLoops.run(link.loop, () -> link.left(this));
  }

  /** Fails the call if its time is up, and otherwise looks again when it will be. */
  private void watchTime() {
    Duration left = timeout.minusNanos(System.nanoTime() - countsFrom);
    if (left.isPositive()) {
      timer = EventLoops.after(link.loop, left, this::watchTime);
    } else {
      fail(
          (request.patient() ? "no progress in " : "no answer in ") + timeout.toMillis() + " ms",
          true);
    }
  }

  boolean ended() {
    return ended;
  }

  void progressed(int bytes) {
    progress += bytes;
    if (progress >= PROGRESS_BYTES) {
      progress = 0;
      countsFrom = System.nanoTime();
    }
  }

  /** Interim answers and trailers are ignored. */
  void head(Http2Headers head) {
    if (status < 200) {
      status = HttpResponseStatus.parseLine(head.status()).code();
      headers.clear();
      for (var header : head) {
        if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
          headers.put(header.getKey().toString(), header.getValue().toString());
        }
      }
      if (status == 200 && HeldAnswer.TYPE.equals(headers.get("content-type"))) {
        held = new HeldAnswer(this::beat);
      }
    }
  }

  private void beat(byte[] message) {
    countsFrom = System.nanoTime();
    if (!result.isDone() && !request.hold().hasLeft()) {
      request.hold().beat(message);
    }
  }

  private void readBeats(HeldAnswer reader, ByteBuf chunk) {
    ByteBuffer piece = chunk.nioBuffer();
    try {
      HeldAnswer.Head head = reader.read(piece);
      if (head != null) {
        held = null;
        status = head.status();
        headers.clear();
        headers.putAll(head.headers());
        add(Unpooled.wrappedBuffer(piece));
      }
    } catch (IllegalArgumentException e) {
      // From the hold's listener too. Either way it is this request's failure alone.
      fail(String.valueOf(e.getMessage()), false);
    }
  }

  void add(ByteBuf chunk) {
    if (held != null && !ended) {
      readBeats(held, chunk);
    } else if (body.length() + chunk.readableBytes() > MAX_RESPONSE_BYTES) {
      fail("its answer is over " + MAX_RESPONSE_BYTES + " bytes", false);
    } else if (body.chunks() >= MAX_CHUNKS) {
      fail("its answer comes in too many pieces", false);
    } else if (!ended) {
      IntConsumer listener = request.progress();
      if (listener != null) {
        listener.accept(chunk.readableBytes());
      }
      body.add(chunk);
    }
  }

  void complete() {
    if (held != null) {
      fail("its beats ended with no answer", false);
    } else if (end()) {
      String type = headers.getOrDefault("content-type", Response.BINARY);
      result.complete(new Response(status, type, body.bytes(), headers));
    }
  }

  void fail(String why, boolean timedOut) {
    fail(new Unreachable(link.to + ": " + why, timedOut));
  }

  void fail(Unreachable failure) {
    if (end()) {
      if (connection != null) {
        connection.cancel(stream);
      }
      result.completeExceptionally(failure);
    }
  }

  /** True the first time only. */
  private boolean end() {
    if (ended) {
      return false;
    }
    ended = true;
    timer.cancel();
    request.hold().forget(onLeave);
    link.ended(this);
    return true;
  }
}
