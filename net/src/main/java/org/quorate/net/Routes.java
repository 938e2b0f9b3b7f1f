package org.quorate.net;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A table of routes. Fill it before listening. A path that ends in "/" matches all below it. */
public final class Routes implements Handler {
  public static final String ELECTION_HEADER = "quorate-election";

  /** Load balancers ask it by GET, HEAD or OPTIONS, and each gives the same status. */
  public static final String HEALTH = "/health";

  public static final String METRICS = "/metrics";

  private static final String STATUS = "/status";

  private record Route(String method, String path) {}

  private final Map<Route, Handler> exact = new HashMap<>();
  private final Map<Route, Handler> below = new LinkedHashMap<>();

  /** An answer at /status names the {@link Release}, as one at /health does. */
  public Routes get(String path, Handler handler) {
    return add(
        "GET",
        path,
        path.equals(STATUS)
            ? request -> handler.handle(request).thenApply(Release::stamp)
            : handler);
  }

  public Routes post(String path, Handler handler) {
    return add("POST", path, handler);
  }

  /** Adds /metrics, and /health, which names the election in a header. */
  public Routes observed(Metrics metrics, String election, Supplier<Health> health) {
    metrics.include(health);
    get(METRICS, _ -> Response.text(200, metrics.scrape()).now());
    Handler state =
        _ -> Release.stamp(health.get().response()).withHeader(ELECTION_HEADER, election).now();
    return get(HEALTH, state).add("OPTIONS", HEALTH, state);
  }

  private Routes add(String method, String path, Handler handler) {
    (path.endsWith("/") ? below : exact).put(new Route(method, path), handler);
    return this;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    String method = request.method().equals("HEAD") ? "GET" : request.method();
    Handler handler = exact.get(new Route(method, request.path()));
    if (handler != null) {
      return handler.handle(request);
    }
    for (var route : below.entrySet()) {
      if (route.getKey().method.equals(method) && request.path().startsWith(route.getKey().path)) {
        return route.getValue().handle(request);
      }
    }
    return Response.text(404, "no such route").now();
  }
}
