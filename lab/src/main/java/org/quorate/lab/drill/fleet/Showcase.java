package org.quorate.lab.drill.fleet;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** What one process of a drill shows to the others. More can be added while it listens. */
final class Showcase implements Handler {
  private static final int LOG_TAIL_BYTES = 256 << 10;
  private static final Response NOT_YET = Response.text(404, "not yet");

  private final Map<String, Handler> shown = new ConcurrentHashMap<>();

  /** Where a file lies while it is being fetched. It only grows. */
  static Path unfinished(Path file) {
    return file.resolveSibling(file.getFileName() + ".part");
  }

  void json(String path, Supplier<?> value) {
    shown.put(path, aside(() -> Response.json(value.get())));
  }

  /** Each is shown once it exists. Their paths are relative to data. */
  void files(Path data, List<Path> files) {
    for (Path file : files) {
      shown.put("/" + file, request -> file(data.resolve(file), request).now());
    }
  }

  /** Shows the end of a log, since the latest lines matter most. */
  void log(String path, Path log) {
    shown.put(path, aside(() -> Response.ok(tail(log))));
  }

  /** Not in the common pool: an answer may wait for a lock whose holder needs that pool. */
  private static Handler aside(Supplier<Response> answer) {
    return _ -> CompletableFuture.supplyAsync(answer, Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    Handler handler = request.method().equals("GET") ? shown.get(request.path()) : null;
    return handler == null ? NOT_YET.now() : handler.handle(request);
  }

  /**
   * A range is passed on as soon as all of it has come, so that a file goes down a tree in little
   * more time than one copy takes. A shorter answer would look like the file's end.
   */
  private static Response file(Path file, Request request) {
    if (Files.exists(file)) {
      return Response.ofFile(file);
    }
    String range = request.headers().getOrDefault("range", "");
    boolean hasCome =
        range.matches("bytes=\\d+-\\d{1,18}")
            && Long.parseLong(range.substring(range.indexOf('-') + 1))
                < unfinished(file).toFile().length();
    return hasCome ? Response.ofFile(unfinished(file)) : NOT_YET;
  }

  private static byte[] tail(Path log) {
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(Math.max(0, Files.size(log) - LOG_TAIL_BYTES));
      return in.readNBytes(LOG_TAIL_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
