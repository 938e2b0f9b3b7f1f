package org.quorate.lab.drill.lean;

import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.net.HeldAnswer;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** One request, and as much of its answer as has come. */
final class LeanCall {
  final Request request;
  final CompletableFuture<Response> result = new CompletableFuture<>();

  /** Where it is, or waits. */
  @Nullable LeanConnection connection;

  /** 0 until it is sent. */
  int stream;

  /** Whether it has had to wait for a connection. It makes no second one. */
  boolean waited;

  private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private Map<String, String> headers = Map.of();
  private int status;
  private @Nullable HeldAnswer held;

  LeanCall(Request request) {
    this.request = request;
  }

  void head(Http2Headers head) {
    if (status < 200) {
      status = Integer.parseInt(String.valueOf(head.status()));
      Map<String, String> given = new HashMap<>(4);
      for (var header : head) {
        if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
          given.put(header.getKey().toString(), header.getValue().toString());
        }
      }
      headers = given;
      if (status == 200 && HeldAnswer.TYPE.equals(given.get("content-type"))) {
        held = new HeldAnswer(request.hold()::beat);
      }
    }
  }

  void add(ByteBuffer piece) {
    HeldAnswer.Head head = held == null ? null : held.read(piece);
    if (head != null) {
      held = null;
      status = head.status();
      headers = head.headers();
    }
    body.write(piece.array(), piece.arrayOffset() + piece.position(), piece.remaining());
    if (body.size() > request.longestAnswer()) {
      throw new Malformed("its answer is over " + request.longestAnswer() + " bytes");
    }
  }

  Response answer() {
    if (held != null) {
      throw new Malformed("its beats ended with no answer");
    }
    String type = headers.getOrDefault("content-type", Response.BINARY);
    return new Response(status, type, body.toByteArray(), headers);
  }
}
