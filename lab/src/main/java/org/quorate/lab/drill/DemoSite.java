package org.quorate.lab.drill;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.voter.site.Site;

/**
 * Serves an election's pages on loopback, and relays their requests to the manifest's nodes, whose
 * self-signed certificates no browser trusts.
 *
 * <p>For demonstrations only. It sees the masks in their wrapping, which with her keys are a
 * receipt, and speaks for every node.
 */
public final class DemoSite implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final String RELAY = "relay/";
  private static final Pattern RELAYED = Pattern.compile("/" + RELAY + "([^/]+)(/[\\w/.,-]*)");

  /** Another host name means that some other site's page was pointed at this port. */
  private static final Pattern OWN_HOST = Pattern.compile("(127\\.0\\.0\\.1|localhost)(:\\d+)?");

  /** Longer than a replica holds a post. */
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(12);

  /** A browser has six connections to this site, which paused nodes must not hold for long. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private static final Set<String> PROBES = Set.of("/status", "/health");

  private static final Set<String> RELAYED_HEADERS =
      Set.of(Greeting.LOOK_UP_HEADER, OpenHeaders.TICKET);

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "json", Response.JSON);

  private final Map<String, byte[]> files;
  private final Map<String, Endpoint> nodes = new HashMap<>();
  private final Network network;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer server;
  private final LightFeed lights;

  private DemoSite(Manifest manifest, Network network, int port) throws IOException {
    this.files = new ConcurrentHashMap<>(Site.relayed(manifest, RELAY).files());
    this.network = network;
    Site.nodes(manifest.definition()).forEach(node -> nodes.put(node.address(), node));
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port), 0);
    } catch (BindException | IllegalArgumentException e) {
      throw new IOException(
          "cannot serve the pages on port " + port + " (" + e.getMessage() + "); choose another",
          e);
    }
    server.setExecutor(threads);
    server.createContext("/", this::handle);
    lights = LightFeed.start(manifest, network, files::put);
  }

  /** Starts serving on the port, or on any free one for 0. The caller closes the network. */
  public static DemoSite start(Manifest manifest, Network network, int port) throws IOException {
    DemoSite site = new DemoSite(manifest, network, port);
    site.server.start();
    return site;
  }

  /** The voting page. Beside it are {@code receipt.html} and {@code status.html}. */
  public URI address() {
    return URI.create("http://" + LOOPBACK + ":" + server.getAddress().getPort() + "/");
  }

  /** The voting page with a member's code in the fragment, which browsers send to no server. */
  public URI link(String code) {
    return URI.create(address() + "#" + code);
  }

  @Override
  public void close() {
    lights.close();
    server.stop(0);
    threads.shutdownNow();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = respond(exchange);
      exchange.getResponseHeaders().set("content-type", response.type());
      exchange.getResponseHeaders().set("x-content-type-options", "nosniff");
      exchange.getResponseHeaders().set("cache-control", "no-store");
      response.headers().forEach(exchange.getResponseHeaders()::set);
      int length = response.body().length;
      exchange.sendResponseHeaders(response.status(), length == 0 ? -1 : length);
      exchange.getResponseBody().write(response.body());
    }
  }

  private Response respond(HttpExchange exchange) throws IOException {
    if (!OWN_HOST
        .matcher(String.valueOf(exchange.getRequestHeaders().getFirst("host")))
        .matches()) {
      return Response.text(421, "open this page at " + address());
    }
    String path = exchange.getRequestURI().getRawPath();
    Matcher relayed = RELAYED.matcher(path);
    if (relayed.matches()) {
      return relay(exchange, relayed.group(1), relayed.group(2));
    }
    String name = path.equals("/") ? "index.html" : path.substring(1);
    byte[] file = files.get(name);
    if (file == null) {
      return Response.text(404, "no such page");
    }
    String type = TYPES.getOrDefault(name.substring(name.indexOf('.') + 1), Response.BINARY);
    return new Response(200, type, file, Map.of());
  }

  private Response relay(HttpExchange exchange, String address, String path) throws IOException {
    Endpoint node = nodes.get(address);
    if (node == null) {
      return Response.text(404, "not a node of this election");
    }
    byte[] body = exchange.getRequestBody().readNBytes(Entry.MAX_BYTES + 1);
    if (body.length > Entry.MAX_BYTES) {
      return Response.text(413, "requests are at most " + Entry.MAX_BYTES + " bytes");
    }
    Request request =
        exchange.getRequestMethod().equals("POST") ? Request.post(path, body) : Request.get(path);
    Duration timeout = PROBES.contains(path) ? PROBE_TIMEOUT : RELAY_TIMEOUT;
    try {
      Response reply =
          network.send(node, request.allowingAnswerOf(Request.LONGEST_ANSWER), timeout).join();
      // Always as bytes or plain text, so that a node cannot put a page on this origin.
      String type = reply.type().equals(Response.TEXT) ? Response.TEXT : Response.BINARY;
      Map<String, String> headers = new HashMap<>(reply.headers());
      headers.keySet().retainAll(RELAYED_HEADERS);
      return new Response(reply.status(), type, reply.body(), headers);
    } catch (CompletionException unreachable) {
      return Response.text(502, "that node does not answer");
    }
  }
}
