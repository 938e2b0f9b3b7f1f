package org.quorate.audit;

import io.airlift.compress.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.brotli.dec.BrotliInputStream;
import org.quorate.boardclient.reading.RetryAfter;

/** Fetches a file of a site with a browser's headers, and decodes it as a browser would. */
final class BrowserFetch implements AutoCloseable {
  /** A host may keep a copy of a file for each of these, and each copy may differ. */
  static final List<String> ENCODINGS =
      List.of("gzip, deflate, br, zstd", "zstd", "br", "gzip", "deflate", "identity");

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_BYTES = 8 << 20;
  private static final String BROWSER =
      "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0";

  /** An answer, with where it came from after any redirects. */
  record Fetched(URI from, int status, HttpHeaders headers, boolean endsUnmarked, byte[] body) {
    /**
     * Throws if this is a beginning of the right bytes, which only the closing of the connection
     * ended.
     */
    void requireNotCutFrom(byte[] right) throws IOException {
      if (endsUnmarked
          && body.length < right.length
          && Arrays.mismatch(body, right) == body.length) {
        throw new IOException("it ends early and states no length, so it may have been cut");
      }
    }
  }

  interface Pause {
    void last(Duration time) throws InterruptedException;
  }

  private static final Duration FIRST_GAP = Duration.ofMillis(50);

  /**
   * A browser runs an error page too, so a host must not hide one behind endless refusals. After
   * seven that a wait has ended, the gap is this long, and a refusal is the host's answer.
   */
  private static final Duration LONGEST_GAP = FIRST_GAP.multipliedBy(64);

  private final Pause pause;
  private Duration gap = Duration.ZERO;

  /** No wait has helped since the host last answered. */
  private boolean isDown;

  /** Takes each refusal that a wait has ended, with its file's name. */
  BiConsumer<String, Fetched> onSlowing = (_, _) -> {};

  BrowserFetch(Pause pause) {
    this.pause = pause;
  }

  private final HttpClient http =
      HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();

  static boolean isPage(String name) {
    return name.endsWith(".html");
  }

  /**
   * The file of this name, asked for with one of the {@link #ENCODINGS}. If the host limits the
   * rate, this waits, and from then on leaves twice as long between requests.
   */
  Fetched get(String name, URI address, String encodings) throws IOException, InterruptedException {
    pause.last(gap);
    Fetched first = ask(name, address, encodings);
    Fetched got = first;
    RetryAfter waits = new RetryAfter();
    while (isRefusal(got) && !isDown && gap.compareTo(LONGEST_GAP) < 0) {
      Optional<Duration> wait =
          waits.next(got.headers().firstValue("retry-after").orElse(null), Instant.now());
      if (wait.isEmpty()) {
        break;
      }
      pause.last(wait.get());
      got = ask(name, address, encodings);
    }
    isDown = isRefusal(got);
    if (isRefusal(first) && !isDown) {
      gap = gap.isZero() ? FIRST_GAP : gap.multipliedBy(2);
      onSlowing.accept(name, first);
    }
    return got;
  }

  /** Unless told otherwise, nginx answers with a bare 503 when it limits the rate. */
  private static boolean isRefusal(Fetched got) {
    return got.status() == RetryAfter.TOO_MANY_REQUESTS || got.status() == RetryAfter.UNAVAILABLE;
  }

  private Fetched ask(String name, URI address, String encodings)
      throws IOException, InterruptedException {
    boolean page = isPage(name);
    String use =
        page
            ? "document"
            : name.endsWith(".js") ? "script" : name.endsWith(".css") ? "style" : "empty";
    HttpRequest.Builder request =
        HttpRequest.newBuilder(address)
            .header("User-Agent", BROWSER)
            .header("Accept", page ? "text/html,application/xhtml+xml,*/*;q=0.8" : "*/*")
            .header("Accept-Language", Locale.getDefault().toLanguageTag() + ",en;q=0.5")
            .header("Accept-Encoding", encodings)
            .header("Sec-Fetch-Dest", name.equals("worker.js") ? "worker" : use)
            .header("Sec-Fetch-Mode", page ? "navigate" : use.equals("empty") ? "cors" : "no-cors")
            .header("Sec-Fetch-Site", page ? "none" : "same-origin");
    if (name.equals("no-store.js")) {
      request
          .setHeader("Sec-Fetch-Dest", "serviceworker")
          .setHeader("Sec-Fetch-Mode", "same-origin")
          .header("Service-Worker", "script");
    }
    var call =
        http.sendAsync(
            request.build(), BodyHandlers.limiting(BodyHandlers.ofByteArray(), MAX_BYTES));
    try {
      HttpResponse<byte[]> response = call.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      String applied = String.join(",", response.headers().allValues("content-encoding"));
      byte[] body = response.body();
      for (String encoding : List.of(applied.split(",", -1)).reversed()) {
        body = decoded(encoding.strip().toLowerCase(Locale.ROOT), body);
      }
      HttpHeaders headers = response.headers();
      boolean endsUnmarked =
          response.version() == HttpClient.Version.HTTP_1_1
              && headers.firstValue("content-length").isEmpty()
              && headers.firstValue("transfer-encoding").isEmpty();
      return new Fetched(response.uri(), response.statusCode(), headers, endsUnmarked, body);
    } catch (ExecutionException e) {
      boolean unreached = e.getCause() instanceof ConnectException;
      throw new IOException(
          unreached ? "cannot connect to the host" : String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw new IOException("no whole answer in " + TIMEOUT.toSeconds() + " s", e);
    } finally {
      call.cancel(true);
    }
  }

  private static byte[] decoded(String encoding, byte[] body) throws IOException {
    InputStream raw = new ByteArrayInputStream(body);
    try (InputStream in =
        switch (encoding) {
          case "", "identity" -> raw;
          case "gzip", "x-gzip" -> new GZIPInputStream(raw);
          case "deflate" -> new InflaterInputStream(raw);
          case "br" -> new BrotliInputStream(raw);
          case "zstd" -> new ZstdInputStream(raw);
          default -> throw new IOException("no browser asks for that");
        }) {
      return in.readNBytes(MAX_BYTES);
    } catch (IOException | RuntimeException e) {
      throw new IOException("cannot decode it as %.20s: %s".formatted(encoding, e.getMessage()), e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
