package org.quorate.authority.lights;

import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.issuing.ServerLoad;
import org.quorate.base.Futures;
import org.quorate.base.Malformed;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.lights.Light;

/**
 * Signs and serves one server's light: twice a second, and at once when another authority falls
 * silent or returns. A request costs no signature, and gives its sender nothing but the light.
 * Thread-safe.
 */
public final class LightSource {
  /** How often to call {@link #tick}. */
  public static final Duration TICK = Duration.ofMillis(50);

  private static final int RENEWED = 500;

  /** So many requests may await the next light. Further ones get the latest at once. */
  private static final int MOST_HELD = 256;

  /** A light's answer has this header while the server is idle. Only its peers read it. */
  private static final String IDLE = "idle";

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);
  private static final Response NO_LIGHT = Response.text(425, "this server has no light yet");

  /**
   * The server whose light it is.
   *
   * @param address as first listed
   * @param behind hears how far each new light's call is behind
   */
  public record Server(
      String address, Supplier<ServerLoad> load, BooleanSupplier hasCastName, IntConsumer behind) {}

  private final Authority self;
  private final Server server;
  private final Network network;
  private final Supplier<AddressBook> books;
  private final InstantSource clock;
  private final LongSupplier uptime;
  private final Calling calling;
  private final OthersView others;
  private final int number;

  /**
   * For each authority: when it is next asked for its light, and how many of its servers failed.
   */
  private final long[] askAt;

  private final int[] failures;

  private @Nullable Light latest;
  private Response answer = NO_LIGHT;
  private long signedAt;
  private List<CompletableFuture<Response>> held = new ArrayList<>();

  /** {@code uptime} is in ms, and counts from zero. */
  public LightSource(
      Authority self, Server server, Network network, InstantSource clock, LongSupplier uptime) {
    this.self = self;
    this.server = server;
    this.network = network;
    this.clock = clock;
    this.uptime = uptime;
    books = Directory.books(network, self.definition());
    int authorities = self.parameters().authorities();
    calling = new Calling(self.number(), authorities, self.parameters().threshold());
    others = new OthersView(self.number(), authorities, self.parameters().threshold());
    askAt = new long[authorities + 1];
    failures = new int[authorities + 1];
    number =
        books.get().numberedServers(self.number()).entrySet().stream()
            .filter(listed -> listed.getValue().equals(server.address()))
            .findFirst()
            .orElseThrow()
            .getKey();
  }

  public void addTo(Routes routes) {
    routes.get(Light.PATH, _ -> after(""));
    routes.get(Light.AFTER, request -> after(request.path().substring(Light.AFTER.length())));
  }

  private synchronized CompletableFuture<Response> after(String time) {
    if (latest == null || !time.equals(Long.toString(latest.time())) || held.size() >= MOST_HELD) {
      return answer.now();
    }
    held.add(new CompletableFuture<>());
    return held.getLast();
  }

  /** Warns while the other authorities' lights name this one silent. */
  public synchronized Health health() {
    return others.health(uptime.getAsLong());
  }

  /** Call it from one timer. */
  public void tick() {
    for (int j = 1; j < askAt.length; j++) {
      if (j != self.number()) {
        askIfDue(j);
      }
    }
    ServerLoad load = server.load().get();
    Light next = next(load, uptime.getAsLong());
    if (next != null) {
      server.behind().accept(next.behind());
      show(
          next.withCastName(server.hasCastName().getAsBoolean())
              .signed(self.manifest(), self.secrets()),
          load.idle());
    }
  }

  /** The light to sign now, if one is due. */
  private synchronized @Nullable Light next(ServerLoad load, long now) {
    calling.advance(load.lineMs(), load.idle(), now);
    boolean isDue =
        latest == null || now - signedAt >= RENEWED || !latest.silent().equals(load.silent());
    if (!isDue || !calling.hasBegun()) {
      return null;
    }
    signedAt = now;
    return new Light(
        self.number(),
        number,
        Math.clamp(clock.millis(), 0, Light.LATEST),
        load.lineMs(),
        calling.behind(),
        Math.min(load.boardMs(), Light.LONGEST),
        load.silent(),
        Math.clamp(load.deadline(), 0, Light.LATEST),
        load.closed(),
        load.isQuiet());
  }

  private void show(Light light, boolean idle) {
    Response plain = Response.ok(light.encode()).withHeader("cache-control", "no-store");
    Response shown = idle ? plain.withHeader(IDLE, "1") : plain;
    List<CompletableFuture<Response>> waiting;
    synchronized (this) {
      latest = light;
      answer = shown;
      waiting = held;
      held = new ArrayList<>();
    }
    waiting.forEach(request -> request.complete(shown));
  }

  /** It asks the server at its own fraction of that authority's list, to which it has a link. */
  private void askIfDue(int authority) {
    Endpoint peer;
    synchronized (this) {
      if (uptime.getAsLong() < askAt[authority]) {
        return;
      }
      askAt[authority] = Long.MAX_VALUE;
      AddressBook book = books.get();
      int own = book.servers(self.number()).size();
      int theirs = book.servers(authority).size();
      peer = book.server(authority, (number - 1L) * theirs / own + failures[authority]);
    }
    Futures.then(
        network.send(peer, Request.get(Light.PATH), PEER_TIMEOUT),
        (reply, _) -> hear(authority, reply));
  }

  /** The link proves whose word it is, so the signature needs no check. */
  private synchronized void hear(int authority, @Nullable Response reply) {
    long now = uptime.getAsLong();
    askAt[authority] = now + RENEWED;
    try {
      if (reply != null && reply.status() == NO_LIGHT.status()) {
        calling.hearStarting(authority, now);
      } else if (reply != null && reply.status() == 200) {
        Light light = Light.decode(self.parameters(), reply.body());
        calling.hear(authority, light, reply.headers().containsKey(IDLE), now);
        others.hear(authority, light, now);
      } else {
        failures[authority]++;
      }
    } catch (Malformed garbled) {
      failures[authority]++;
    }
  }
}
