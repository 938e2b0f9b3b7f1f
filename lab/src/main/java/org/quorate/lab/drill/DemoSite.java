package org.quorate.lab.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.Futures;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.election.ElectionFolder;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.voter.site.Site;

/**
 * Stands before a desk's sites on loopback, and relays their pages' requests to each vote's nodes,
 * whose self-signed certificates no browser trusts.
 *
 * <p>For demonstrations only. It sees the masks in their wrapping, which with her keys are a
 * receipt, and speaks for every node.
 */
final class DemoSite implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final String RELAY = "relay/";
  private static final Pattern RELAYED =
      Pattern.compile("/(" + DeskFolder.NAME + ")/" + RELAY + "([^/]+(?:/v1/\\w+)?)(/[\\w/.,-]*)");

  /** Another host name means that some other site's page was pointed at this port. */
  private static final Pattern OWN_HOST = Pattern.compile("(127\\.0\\.0\\.1|localhost)(:\\d+)?");

  /** Longer than a replica holds a post. */
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(12);

  /** A browser has six connections to this site, which paused nodes must not hold for long. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private static final Set<String> PROBES = Set.of("/status", "/health");

  private static final Set<String> RELAYED_HEADERS =
      Set.of(Greeting.LOOK_UP_HEADER, OpenHeaders.TICKET);

  private final Function<String, Path> sites;
  private final Map<String, List<Endpoint>> nodes = new ConcurrentHashMap<>();
  private final Network network;
  private final HttpClient toDesk =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer server;

  /**
   * Takes the port, or any free one for 0. The caller closes the network.
   *
   * @param sites gives the folder of a vote's site
   */
  DemoSite(int port, Network network, Function<String, Path> sites) throws IOException {
    this.network = network;
    this.sites = sites;
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port), 0);
    } catch (BindException | IllegalArgumentException e) {
      throw new IOException(
          "cannot serve the pages on port " + port + " (" + e.getMessage() + "); choose another",
          e);
    }
    server.setExecutor(threads);
  }

  void start(int deskPort) {
    server.createContext("/", exchange -> handle(exchange, deskPort));
    server.start();
  }

  URI address() {
    return URI.create("http://" + LOOPBACK + ":" + server.getAddress().getPort() + "/");
  }

  @Override
  public void close() {
    toDesk.shutdownNow();
    server.stop(0);
    threads.shutdownNow();
  }

  private void handle(HttpExchange exchange, int deskPort) throws IOException {
    try (exchange) {
      Response response = respond(exchange, deskPort);
      exchange.getResponseHeaders().set("content-type", response.type());
      exchange.getResponseHeaders().set("x-content-type-options", "nosniff");
      exchange.getResponseHeaders().set("cache-control", "no-store");
      response.headers().forEach(exchange.getResponseHeaders()::set);
      int length = response.body().length;
      exchange.sendResponseHeaders(response.status(), length == 0 ? -1 : length);
      exchange.getResponseBody().write(response.body());
    }
  }

  private Response respond(HttpExchange exchange, int deskPort) throws IOException {
    if (!OWN_HOST
        .matcher(String.valueOf(exchange.getRequestHeaders().getFirst("host")))
        .matches()) {
      return Response.text(421, "open this page at " + address());
    }
    String path = exchange.getRequestURI().getRawPath();
    Matcher relayed = RELAYED.matcher(path);
    return relayed.matches()
        ? relay(exchange, relayed.group(1), relayed.group(2), relayed.group(3))
        : fetch(URI.create("http://" + LOOPBACK + ":" + deskPort + path));
  }

  /** The desk's own file, but a page is told to use the relay. */
  private Response fetch(URI file) throws IOException {
    HttpResponse<byte[]> answer =
        Futures.awaitIo(
            toDesk.sendAsync(
                HttpRequest.newBuilder(file).build(), HttpResponse.BodyHandlers.ofByteArray()),
            RELAY_TIMEOUT);
    String type = answer.headers().firstValue("content-type").orElse(Response.BINARY);
    byte[] body =
        type.startsWith("text/html")
            ? new String(answer.body(), UTF_8)
                .replace("data-relay=\"\"", "data-relay=\"" + RELAY + "\"")
                .getBytes(UTF_8)
            : answer.body();
    return new Response(
        answer.statusCode(),
        type,
        body,
        answer.headers().firstValue("location").map(to -> Map.of("location", to)).orElse(Map.of()));
  }

  private List<Endpoint> nodesOf(String vote) throws IOException {
    Path site = sites.apply(vote);
    if (!nodes.containsKey(vote) && Files.exists(site.resolve("manifest"))) {
      nodes.put(vote, Site.nodes(ElectionFolder.readManifest(site).definition()));
    }
    return nodes.getOrDefault(vote, List.of());
  }

  private Response relay(HttpExchange exchange, String vote, String address, String path)
      throws IOException {
    Endpoint node =
        nodesOf(vote).stream()
            .filter(one -> one.address().equals(address))
            .findFirst()
            .orElse(null);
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
