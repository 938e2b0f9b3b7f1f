package org.quorate.boardclient.reading;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;

/** A record on any static web server, with the usual certificate authorities for HTTPS. */
final class WebSource implements RecordSource {
  /** How long a server may stay silent, while connecting or in the middle of a file. */
  private static final Duration SILENCE = Duration.ofSeconds(20);

  private static final int RANGE_NOT_SATISFIABLE = 416;

  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
  private static final int MAX_REDIRECTS = 10;

  private final URI root;
  private final Duration forEachMib;
  private volatile boolean mayHaveCut;

  WebSource(URI url) {
    this(url, NodeSource.LONGEST);
  }

  WebSource(URI url, Duration forEachMib) {
    this.forEachMib = forEachMib;
    if (url.getHost() == null || url.getRawQuery() != null || url.getRawFragment() != null) {
      throw new IllegalArgumentException(
          url + " is not a record's address; give one like https://example.org/record/");
    }
    this.root = url.getRawPath().endsWith("/") ? url : URI.create(url + "/");
  }

  @Override
  public InputStream open(String path, long offset) throws IOException {
    URI url = root.resolve(path);
    AtomicLong unwanted = new AtomicLong();
    InputStream body =
        new PacedStream(url.toString(), forEachMib, () -> fetch(url, offset, unwanted));
    body.skipNBytes(unwanted.get());
    return body;
  }

  @Override
  public boolean mayHaveCut() {
    return mayHaveCut;
  }

  /** {@code unwanted} is set to the offset if the server ignores that. */
  private InputStream fetch(URI first, long offset, AtomicLong unwanted) throws IOException {
    URI url = first;
    HttpURLConnection connection = ask(url, offset);
    int status = status(connection, url);
    for (int hops = 1; REDIRECTS.contains(status); hops++) {
      String location = connection.getHeaderField("Location");
      connection.disconnect();
      url = target(url, location, hops);
      connection = ask(url, offset);
      status = status(connection, url);
    }
    if (status / 100 == 2
        && connection.getContentLengthLong() < 0
        && !"chunked".equalsIgnoreCase(connection.getHeaderField("Transfer-Encoding"))) {
      mayHaveCut = true; // Also if the connection broke within the headers.
    }
    if (status == HttpURLConnection.HTTP_PARTIAL && offset > 0) {
      return connection.getInputStream();
    }
    if (status == HttpURLConnection.HTTP_OK) {
      // tlog-tiles lets a server compress unasked, and simple servers ignore ranges.
      InputStream body = connection.getInputStream();
      unwanted.set(offset);
      return unlessWebPage(
          url, "gzip".equals(connection.getContentEncoding()) ? new GZIPInputStream(body) : body);
    }
    connection.disconnect();
    return switch (status) {
      case RANGE_NOT_SATISFIABLE -> InputStream.nullInputStream();
      case HttpURLConnection.HTTP_FORBIDDEN ->
          throw new HiddenOrMissing(url, "HTTP status 403: the file is missing, or is not public");
      case HttpURLConnection.HTTP_NOT_FOUND -> throw new NoSuchFileException(url.toString());
      default -> throw new IOException(url + " answered with HTTP status " + status);
    };
  }

  /** Like status 403, a page in a file's place may or may not mean that the file is missing. */
  private static InputStream unlessWebPage(URI url, InputStream body) throws IOException {
    byte[] start = body.readNBytes(WebPage.START_BYTES);
    if (WebPage.is(start)) {
      body.close();
      throw new HiddenOrMissing(url, "the host sends a web page in place of this file");
    }
    return new SequenceInputStream(new ByteArrayInputStream(start), body);
  }

  /** Waits for a host that says that it limits the rate. A bare 503 is the caller's to retry. */
  private static HttpURLConnection ask(URI url, long offset) throws IOException {
    RetryAfter waits = new RetryAfter();
    while (true) {
      HttpURLConnection connection = connect(url, offset);
      int status = status(connection, url);
      String after = connection.getHeaderField("Retry-After");
      boolean limits =
          status == RetryAfter.TOO_MANY_REQUESTS
              || (status == RetryAfter.UNAVAILABLE && after != null);
      Optional<Duration> wait = limits ? waits.next(after, Instant.now()) : Optional.empty();
      if (wait.isEmpty()) {
        return connection;
      }
      connection.disconnect();
      try {
        Thread.sleep(wait.get());
      } catch (InterruptedException e) {
        throw Futures.interrupted();
      }
    }
  }

  private static HttpURLConnection connect(URI url, long offset) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
    // The JDK would not follow one from http to https, the most common of all.
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) SILENCE.toMillis());
    connection.setReadTimeout((int) SILENCE.toMillis());
    if (offset > 0) {
      connection.setRequestProperty("Range", "bytes=" + offset + "-");
    }
    return connection;
  }

  /** Without an election id, HTTPS is all that vouches for the manifest, so it is never dropped. */
  static URI target(URI from, @Nullable String location, int hops) throws IOException {
    if (location == null || hops > MAX_REDIRECTS) {
      throw new IOException(from + " redirects without end, or to nowhere");
    }
    URI to;
    try {
      to = from.resolve(new URI(location));
    } catch (URISyntaxException e) {
      throw new IOException(from + " redirects to something that is no address", e);
    }
    boolean allowed =
        "https".equalsIgnoreCase(to.getScheme())
            || ("http".equalsIgnoreCase(to.getScheme())
                && "http".equalsIgnoreCase(from.getScheme()));
    if (!allowed || to.getHost() == null) {
      throw new IOException(from + " redirects to " + to + ", which is not an https address");
    }
    return to;
  }

  private static int status(HttpURLConnection connection, URI url) throws IOException {
    try {
      return connection.getResponseCode();
    } catch (SSLHandshakeException e) {
      throw new IOException(
          url
              + " has no publicly trusted certificate. If it is a replica, give the election"
              + " folder and --replicas, which pins their keys",
          e);
    } catch (UnknownHostException e) {
      throw new IOException(
          "cannot fetch " + url + ": cannot look up the host " + e.getMessage(), e);
    } catch (IOException e) {
      throw new IOException("cannot fetch " + url + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
