package org.quorate.desk;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.FilenameUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.net.PublicCertificate;

/**
 * Serves each vote's site under its name, as docs/hosting.md asks of any host. It reads only files
 * under a vote's {@code site/}, lists no votes, and keeps no log of requests.
 */
final class SitePort implements Closeable {
  /** No part starts with a dot, so none leads out of the site. */
  private static final Pattern PATH =
      Pattern.compile("/(" + DeskFolder.NAME + ")((?:/\\w[\\w.-]{0,99}){0,12}/?)");

  /** These are also compressed. */
  private static final Map<String, String> TEXTS =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "csv", "text/csv; charset=utf-8",
          "json", "application/json");

  private static final Map<String, String> PICTURES =
      Map.of("png", "image/png", "jpg", "image/jpeg", "jpeg", "image/jpeg", "webp", "image/webp");

  private final DeskFolder desk;
  private final SiteLights lights;
  private final HttpServer server;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  SitePort(
      DeskFolder desk,
      InetSocketAddress address,
      @Nullable PublicCertificate certificate,
      InstantSource clock)
      throws IOException {
    this.desk = desk;
    server = WebFront.bind(address, certificate);
    lights = new SiteLights(desk, clock);
    server.setExecutor(threads);
    server.createContext("/", this::handle);
    server.start();
  }

  int port() {
    return server.getAddress().getPort();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Headers answer = exchange.getResponseHeaders();
      answer.set("Content-Security-Policy", "frame-ancestors 'none'");
      answer.set("X-Content-Type-Options", "nosniff");
      answer.set("Cache-Control", "no-store");
      Matcher path = PATH.matcher(String.valueOf(exchange.getRequestURI().getRawPath()));
      if (!exchange.getRequestMethod().matches("GET|HEAD")) {
        answer.set("Allow", "GET, HEAD");
        WebFront.send(exchange, 405, "text/plain", "This site takes no forms.");
      } else if (!path.matches() || !Files.exists(desk.siteOf(path.group(1)).resolve("manifest"))) {
        refuse(exchange);
      } else if (path.group(2).isEmpty()) {
        answer.set("Location", path.group() + "/");
        WebFront.send(exchange, 302, "text/plain", "");
      } else {
        String name = path.group(2).equals("/") ? "index.html" : path.group(2).substring(1);
        if (name.equals("index.html") || name.startsWith("lights")) {
          lights.noteReader(path.group(1));
        }
        send(exchange, desk.siteOf(path.group(1)).resolve(name), name);
      }
    }
  }

  private static void refuse(HttpExchange exchange) throws IOException {
    WebFront.send(
        exchange, 404, "text/plain", "There is no such page. Open the link that you were sent.");
  }

  private static void send(HttpExchange exchange, Path file, String name) throws IOException {
    if (!Files.isRegularFile(file)) {
      refuse(exchange);
      return;
    }
    String ending = FilenameUtils.getExtension(name);
    // The lights are replaced many times a second, so the length must be that of the open file.
    try (FileChannel channel = FileChannel.open(file);
        InputStream in = Channels.newInputStream(channel)) {
      Headers answer = exchange.getResponseHeaders();
      answer.set(
          "Content-Type",
          TEXTS.getOrDefault(ending, PICTURES.getOrDefault(ending, "application/octet-stream")));
      answer.set("Cache-Control", caching(name, exchange.getRequestURI().getRawQuery() != null));
      answer.set("Vary", "Accept-Encoding");
      if (exchange.getRequestMethod().equals("HEAD") || channel.size() == 0) {
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      boolean packs =
          TEXTS.containsKey(ending)
              && String.valueOf(exchange.getRequestHeaders().getFirst("Accept-Encoding"))
                  .contains("gzip");
      if (packs) {
        answer.set("Content-Encoding", "gzip");
      }
      exchange.sendResponseHeaders(200, packs ? 0 : channel.size());
      try (OutputStream out =
          packs ? new GZIPOutputStream(exchange.getResponseBody()) : exchange.getResponseBody()) {
        in.transferTo(out);
      }
    } catch (NoSuchFileException deletedMeanwhile) {
      refuse(exchange);
    }
  }

  /** A script's or a style's query names the edition of the site. */
  private static String caching(String name, boolean hasQuery) {
    if (name.endsWith(".html")) {
      return "no-store";
    }
    if (name.startsWith("lights")) {
      return "max-age=0, s-maxage=1";
    }
    return hasQuery && name.matches(".*\\.(js|css)") ? "max-age=86400" : "no-cache";
  }

  @Override
  public void close() {
    server.stop(0);
    threads.close();
    lights.close();
  }
}
