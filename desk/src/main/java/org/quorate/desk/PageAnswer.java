package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A whole answer to a request. */
record PageAnswer(int status, Headers headers, String text) {
  private static final Logger LOG = LoggerFactory.getLogger(PageAnswer.class);

  /** With the headers that the exchange has so far. */
  static PageAnswer of(HttpExchange exchange, int status, String type, String text) {
    exchange.getResponseHeaders().set("Content-Type", type + "; charset=utf-8");
    return new PageAnswer(status, Headers.of(exchange.getResponseHeaders()), text);
  }

  /** A browser that has gone, as after a double click, is no failure of what it asked for. */
  void send(HttpExchange exchange) {
    byte[] body = exchange.getRequestMethod().equals("HEAD") ? new byte[0] : text.getBytes(UTF_8);
    try {
      exchange.getResponseHeaders().putAll(headers);
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      if (body.length > 0) {
        exchange.getResponseBody().write(body);
      }
    } catch (IOException gone) {
      LOG.debug("a browser did not wait for its page", gone);
    }
  }
}
