package org.quorate.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A static web server that ends each answer by closing the connection, and states no length. */
final class LengthlessHost implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Path folder;

  /** Files whose names start so are cut short. */
  volatile String cut = "no file";

  volatile boolean inTheHeaders;

  LengthlessHost(Path folder) throws IOException {
    this.folder = folder;
    Thread.startVirtualThread(
        () -> {
          while (!server.isClosed()) {
            try (Socket reader = server.accept()) {
              answer(reader);
            } catch (IOException | UncheckedIOException left) {
              // The reader has gone, or the test has ended.
            }
          }
        });
  }

  private void answer(Socket reader) throws IOException {
    List<String> request =
        new BufferedReader(new InputStreamReader(reader.getInputStream(), US_ASCII))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .toList();
    if (request.isEmpty()) {
      return;
    }
    String path = URI.create(request.getFirst().split(" ", -1)[1]).getPath().substring(1);
    String name = path.isEmpty() ? "index.html" : path;
    OutputStream out = reader.getOutputStream();
    if (!Files.isRegularFile(folder.resolve(name))) {
      out.write("HTTP/1.1 404 Not Found\r\nConnection: close\r\n\r\n".getBytes(US_ASCII));
    } else if (inTheHeaders && name.startsWith(cut)) {
      out.write("HTTP/1.1 200 OK\r\nServer: a".getBytes(US_ASCII));
    } else {
      byte[] body = Files.readAllBytes(folder.resolve(name));
      out.write("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n".getBytes(US_ASCII));
      out.write(body, 0, name.startsWith(cut) ? body.length / 2 : body.length);
    }
  }

  URI address() {
    return URI.create("http://127.0.0.1:" + server.getLocalPort() + "/");
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
