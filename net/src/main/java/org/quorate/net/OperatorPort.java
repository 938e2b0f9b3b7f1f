package org.quorate.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A network whose metrics are served only on a plain HTTP port of the operator's, with its health.
 * That port has threads of its own, so it answers while the public ones turn connections away.
 */
public final class OperatorPort extends ForwardingNetwork {
  private static final Response NOT_FOUND = Response.text(404, "no such route");

  private record Port(ListenOptions options, Handler handler) {
    Response get(String path) {
      Caller self = new Caller(0, options.identity().pin());
      return handler.handle(new Request("GET", path, new byte[0], Map.of(), self)).join();
    }
  }

  private final List<Port> ports = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  /** Listens at exactly this {@code host:port}. */
  public OperatorPort(Network inner, String address) {
    super(inner);
    var parts = Addresses.parse(address);
    try {
      server = HttpServer.create(new InetSocketAddress(parts.host(), parts.port()), 0);
    } catch (IOException e) {
      throw new IllegalStateException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    Listener listener =
        super.listen(
            options,
            request ->
                request.path().equals(Routes.METRICS) ? NOT_FOUND.now() : handler.handle(request));
    observe(options, handler);
    return listener;
  }

  /** Serves this handler's metrics and health, as those of a port with these options. */
  public void observe(ListenOptions options, Handler handler) {
    ports.add(new Port(options, handler));
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response =
          answer(exchange.getRequestURI().getPath(), exchange.getRequestURI().getRawQuery());
      exchange.getResponseHeaders().set("content-type", response.type());
      boolean head = exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(response.status(), head ? -1 : response.body().length);
      if (!head) {
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  /** The first port's metrics, or any port's bad health. A query narrows it to one address. */
  private Response answer(String path, @Nullable String query) {
    if (!path.equals(Routes.METRICS) && !path.equals(Routes.HEALTH)) {
      return NOT_FOUND;
    }
    if (ports.isEmpty()) {
      return Health.starting("it is not listening yet").response();
    }
    String wanted = query == null ? null : URLDecoder.decode(query, UTF_8);
    return ports.stream()
        .filter(port -> wanted == null || wanted.equals("address=" + port.options.address()))
        .map(port -> port.get(path))
        .filter(response -> response.status() != 404)
        .reduce((first, next) -> first.status() == 200 && next.status() != 200 ? next : first)
        .orElse(NOT_FOUND);
  }

  @Override
  public void close() {
    server.stop(0);
    super.close();
  }
}
