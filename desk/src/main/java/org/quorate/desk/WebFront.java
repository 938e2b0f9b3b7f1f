package org.quorate.desk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.net.PublicCertificate;
import org.quorate.protocol.definition.Definition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A port that serves pages. It is on loopback unless it has TLS. It answers only under its own
 * name, or that of the proxy in front of it, takes forms only from its own pages, and lets no page
 * run a script or fetch anything, unless that page asks to.
 */
final class WebFront implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WebFront.class);
  private static final Pattern LOOPBACK =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");
  private static final String REQUEST_SECONDS = "sun.net.httpserver.maxReqTime";
  private static final String BEHIND_A_PROXY =
      " Behind a proxy, start the desk with the proxy's address as --staff-url or --members-url.";
  private static final String STYLE = DeskWords.resource("desk.css");

  interface Pages {
    void serve(PageCall call) throws IOException;

    /** For the pages' title. Empty while it is being prepared. */
    Optional<Definition> election();

    /** The {@link PageCall#base} of a request's path. */
    default String baseOf(String path) {
      return "";
    }
  }

  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final boolean secure;
  private final @Nullable URI reachedAt;

  WebFront(InetSocketAddress address, @Nullable PublicCertificate certificate, Pages pages)
      throws IOException {
    this(address, null, certificate, pages);
  }

  /**
   * {@code reachedAt} is the address in the browser, which may be that of a proxy that ends TLS.
   */
  WebFront(
      InetSocketAddress address,
      @Nullable URI reachedAt,
      @Nullable PublicCertificate certificate,
      Pages pages)
      throws IOException {
    this.reachedAt = reachedAt;
    secure = certificate != null;
    server = bind(address, certificate);
    server.setExecutor(threads);
    server.createContext("/", exchange -> handle(exchange, pages));
    server.start();
  }

  /** A server that has not been started. */
  static HttpServer bind(InetSocketAddress address, @Nullable PublicCertificate certificate)
      throws IOException {
    Require.that(
        !address.isUnresolved(), address.getHostString() + " is no address of this machine.");
    Require.that(
        certificate != null || address.getAddress().isLoopbackAddress(),
        "without --certificate and --certificate-key, the desk listens only on this machine, as at 127.0.0.1.");
    // The JDK's server has no other way to be given limits.
    Map.of(
            "sun.net.httpserver.nodelay",
            "true",
            REQUEST_SECONDS,
            "20",
            "jdk.httpserver.maxConnections",
            "1000")
        .forEach(System.getProperties()::putIfAbsent);
    try {
      return certificate == null ? HttpServer.create(address, 256) : withTls(address, certificate);
    } catch (BindException e) {
      throw new IOException(
          "cannot listen at %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
  }

  /**
   * Gives a request ten minutes to arrive. It holds for the whole process, and must come before any
   * port.
   */
  static void allowSlowRequests() {
    System.getProperties().putIfAbsent(REQUEST_SECONDS, "600");
  }

  private static HttpsServer withTls(InetSocketAddress address, PublicCertificate certificate)
      throws IOException {
    HttpsServer server = HttpsServer.create(address, 256);
    server.setHttpsConfigurator(new HttpsConfigurator(certificate.jdkContext()));
    return server;
  }

  URI address() {
    String host = server.getAddress().getHostString();
    return URI.create(
        "%s://%s:%d/"
            .formatted(
                scheme(),
                host.contains(":") ? "[" + host + "]" : host,
                server.getAddress().getPort()));
  }

  private String scheme() {
    return secure ? "https" : "http";
  }

  private void handle(HttpExchange exchange, Pages pages) throws IOException {
    try (exchange) {
      Headers answer = exchange.getResponseHeaders();
      setPolicy(exchange);
      answer.set("X-Content-Type-Options", "nosniff");
      answer.set("Referrer-Policy", "same-origin");
      answer.set("Cache-Control", "no-store");
      boolean posts = exchange.getRequestMethod().equals("POST");
      String host = String.valueOf(exchange.getRequestHeaders().getFirst("Host"));
      String origin = exchange.getRequestHeaders().getFirst("Origin");
      // Without TLS, another site could point its own name at this port and read the pages.
      if (!secure && !LOOPBACK.matcher(host).matches() && !isPublicName(host)) {
        send(exchange, 421, "text/plain", "Open this page as localhost." + BEHIND_A_PROXY);
      } else if (posts && origin != null && !isOwnOrigin(origin, host)) {
        send(exchange, 403, "text/plain", "This form came from another site." + BEHIND_A_PROXY);
      } else if ("/desk.css".equals(exchange.getRequestURI().getRawPath())) {
        send(exchange, 200, "text/css", STYLE);
      } else {
        serve(exchange, posts, pages);
      }
    }
  }

  /** A proxy may pass the name on with its port or without. */
  private boolean isPublicName(String host) {
    return reachedAt != null
        && host.replaceFirst(":\\d+$", "").equalsIgnoreCase(reachedAt.getHost());
  }

  private boolean isOwnOrigin(String origin, String host) {
    // Without TLS here, http:// before a public name is a page that anyone on the way could write.
    if (origin.equals(scheme() + "://" + host) && (secure || LOOPBACK.matcher(host).matches())) {
      return true;
    }
    return reachedAt != null
        && origin.equalsIgnoreCase(
            (reachedAt.getScheme() + "://" + reachedAt.getAuthority())
                .replaceFirst("^(https:.*):443$|^(http:.*):80$", "$1$2"));
  }

  private boolean browserHasTls() {
    return secure || (reachedAt != null && "https".equals(reachedAt.getScheme()));
  }

  private void serve(HttpExchange exchange, boolean posts, Pages pages) throws IOException {
    Map<String, String> fields;
    try {
      fields =
          PageCall.parse(
              posts && !PageCall.hasFiles(exchange)
                  ? new String(
                      exchange.getRequestBody().readNBytes(PageCall.MAX_FORM_BYTES + 1), ISO_8859_1)
                  : Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), ""));
    } catch (IllegalArgumentException e) {
      send(exchange, 400, "text/plain", "This request cannot be read: " + e.getMessage());
      return;
    }
    try {
      pages.serve(new PageCall(exchange, browserHasTls(), fields, pages));
    } catch (IOException | RuntimeException e) {
      LOG.warn("a page failed", e);
      if (exchange.getResponseCode() < 0) {
        send(
            exchange, 500, "text/plain", "The desk could not make this page. Its output says why.");
      }
    }
  }

  private static void setPolicy(HttpExchange exchange) {
    exchange
        .getResponseHeaders()
        .set(
            "Content-Security-Policy",
            "default-src 'none'; style-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'self'");
  }

  static void send(HttpExchange exchange, int status, String type, String text) throws IOException {
    PageAnswer.of(exchange, status, type, text).send(exchange);
  }

  /** Lets the requests under way finish, so that a code that was made is mailed. */
  @Override
  public void close() {
    server.stop(0);
    threads.close();
  }
}
