package org.quorate.wire;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A table of routes. Fill it before listening. A path that ends in "/" matches all below it. */
public final class Routes implements Handler {
  private final Map<String, Handler> exact = new HashMap<>();
  private final Map<String, Handler> below = new LinkedHashMap<>();

  public Routes get(String path, Handler handler) {
    return add("GET " + path, handler);
  }

  public Routes post(String path, Handler handler) {
    return add("POST " + path, handler);
  }

  /** Adds /metrics, and /health, which is 200 while the node is ready and 503 otherwise. */
  public Routes observed(Metrics metrics, BooleanSupplier ready) {
    get("/metrics", _ -> Response.text(200, metrics.scrape()).now());
    return get(
        "/health",
        _ ->
            (ready.getAsBoolean()
                    ? Response.text(200, "ok\n")
                    : Response.text(503, "catching up\n"))
                .now());
  }

  private Routes add(String key, Handler handler) {
    (key.endsWith("/") ? below : exact).put(key, handler);
    return this;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    String key = request.method() + " " + request.path();
    Handler handler = exact.get(key);
    if (handler != null) {
      return handler.handle(request);
    }
    for (var route : below.entrySet()) {
      if (key.startsWith(route.getKey())) {
        return route.getValue().handle(request);
      }
    }
    return Response.text(404, "no such route").now();
  }
}
