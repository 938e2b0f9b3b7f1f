package org.quorate.audit;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** A static web server on a free port, whose answers a test can replace. */
final class Host implements AutoCloseable {
  /** Returns whether it has answered. */
  interface Quirk {
    boolean answers(HttpExchange asked, Path file) throws IOException;
  }

  private final HttpServer server;
  volatile Quirk quirk = (_, _) -> false;

  Host(Path folder) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        asked -> {
          try (asked) {
            String name = asked.getRequestURI().getPath().substring(1);
            Path file = folder.resolve(name.isEmpty() ? "index.html" : name);
            if (!quirk.answers(asked, file)) {
              boolean there = Files.isRegularFile(file);
              send(asked, there ? 200 : 404, there ? Files.readAllBytes(file) : new byte[1]);
            }
          }
        });
    server.start();
  }

  static boolean send(HttpExchange asked, int status, byte[] body) throws IOException {
    // A kept connection would wait for a delayed ack at each small answer.
    asked.getResponseHeaders().set("connection", "close");
    asked.sendResponseHeaders(status, body.length);
    asked.getResponseBody().write(body);
    return true;
  }

  URI address() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
