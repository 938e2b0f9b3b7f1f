package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.Light;

/** Signs another light in place of each true one. */
record LightLie(Manifest manifest, AuthoritySigner signer, UnaryOperator<Light> change, long ahead)
    implements Meddler {
  private static final int HOUR = (int) Duration.ofHours(1).toMillis();

  static Map<Lie, Meddler> all(Manifest manifest, AuthoritySigner signer) {
    return Map.of(
        Lie.ROSY_LIGHT, new LightLie(manifest, signer, LightLie::rosy, 0),
        Lie.GRIM_LIGHT, new LightLie(manifest, signer, real -> grim(manifest, real), 0),
        Lie.EARLY_LIGHT, new LightLie(manifest, signer, real -> real, HOUR));
  }

  @Override
  public CompletableFuture<Response> incoming(Request request, Handler honest) {
    if (!request.path().startsWith(Light.PATH)) {
      return honest.handle(request);
    }
    return honest
        .handle(request.path().startsWith(Light.AFTER) ? byOwnClock(request) : request)
        .thenApply(reply -> reply.status() == 200 ? Response.ok(forged(reply.body())) : reply);
  }

  private Request byOwnClock(Request request) {
    long time = Long.parseLong(request.path().substring(Light.AFTER.length()));
    return Request.get(Light.AFTER + (time - ahead));
  }

  private byte[] forged(byte[] real) {
    Light light = change.apply(Light.decode(manifest.parameters(), real));
    return new Light(
            light.authority(),
            light.server(),
            light.time() + ahead,
            light.line(),
            light.behind(),
            light.board(),
            light.silent(),
            light.deadline(),
            light.closed(),
            light.quiet())
        .signed(manifest, signer)
        .encode();
  }

  /** It has no line, calls everyone, and finds nobody silent. */
  private static Light rosy(Light real) {
    return new Light(
        real.authority(),
        real.server(),
        real.time(),
        0,
        0,
        0,
        List.of(),
        real.deadline(),
        false,
        true);
  }

  /** Everything takes an hour, all others are silent, and voting is closed. */
  private static Light grim(Manifest manifest, Light real) {
    List<Integer> others =
        IntStream.rangeClosed(1, manifest.parameters().authorities())
            .filter(j -> j != real.authority())
            .boxed()
            .toList();
    return new Light(
        real.authority(), real.server(), real.time(), HOUR, HOUR, HOUR, others, 0, true, false);
  }
}
