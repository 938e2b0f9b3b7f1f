package org.quorate.boardclient.lights;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.Malformed;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.group.Schnorr;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightParts;

/**
 * Gathers every server's light, and makes the site's files of them. It has no key. Each server has
 * at most one request of it, which waits for the next light, so a slow or lying server delays no
 * other. A file has only lights whose signatures hold. Thread-safe.
 */
public final class LightGatherer {
  /** How often to call {@link #changedFiles}. */
  public static final Duration TICK = Duration.ofMillis(50);

  /** A light that has not been renewed for this many ms is left out. */
  private static final int KEPT = 1_500;

  /** The ms before a server that gave no new light is asked again. */
  private static final int REST = 200;

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private record Server(int authority, int number) {}

  private static final class Feed {
    long askAt = Long.MIN_VALUE;
    @Nullable Light unchecked;
    @Nullable Light light;
    long cameAt;
  }

  private final Manifest manifest;
  private final Network network;
  private final Supplier<AddressBook> books;
  private final LongSupplier uptime;
  private final Map<Integer, Map<Server, Endpoint>> listed = new HashMap<>();
  private final Map<Server, Feed> feeds = new HashMap<>();

  /** The lights that each part had when it was last given out. */
  private final Map<Integer, List<Light>> shown = new HashMap<>();

  private @Nullable AddressBook book;

  /** It follows the network's notices. {@code uptime} is in ms. */
  public LightGatherer(Manifest manifest, Network network, LongSupplier uptime) {
    this.manifest = manifest;
    this.network = network;
    this.uptime = uptime;
    books = Directory.books(network, manifest.definition());
  }

  /**
   * Asks the servers that are due, and gives the files that have changed since the last call, by
   * name. The notices come before the files that name them. Call it from one thread.
   */
  public SequencedMap<String, byte[]> changedFiles() {
    SequencedMap<String, byte[]> files = new LinkedHashMap<>();
    AddressBook latest = books.get();
    if (!latest.equals(book)) {
      follow(latest);
      if (latest.hasNotices()) {
        files.put(Directory.FILE, latest.encode());
      }
    }
    check();
    listed.values().forEach(servers -> servers.forEach(this::askIfDue));
    List<List<@Nullable Light>> live = listed.values().stream().map(this::live).toList();
    int parts = LightParts.count(manifest.definition());
    for (int part = 0; part < parts; part++) {
      List<Light> lights = new ArrayList<>();
      for (List<@Nullable Light> servers : live) {
        lights.addAll(LightParts.select(servers, part, parts));
      }
      if (!lights.equals(shown.put(part, lights))) {
        LightFile file = LightFile.of(lights, latest.hasNotices() ? latest.tag() : "");
        files.put(LightParts.name(part), file.encode(manifest));
      }
    }
    return files;
  }

  private void follow(AddressBook latest) {
    book = latest;
    shown.clear();
    for (int j = 1; j <= manifest.parameters().authorities(); j++) {
      Map<Server, Endpoint> servers = new LinkedHashMap<>();
      for (int number : latest.numberedServers(j).keySet()) {
        servers.put(new Server(j, number), latest.servers(j).get(servers.size()));
      }
      listed.put(j, servers);
    }
  }

  /** The signatures are checked together, and outside the lock that event loops take. */
  private void check() {
    Map<Feed, Light> fresh = new LinkedHashMap<>();
    synchronized (this) {
      for (Feed feed : feeds.values()) {
        if (feed.unchecked != null) {
          fresh.put(feed, feed.unchecked);
          feed.unchecked = null;
        }
      }
    }
    boolean[] holds =
        Schnorr.verifyAll(fresh.values().stream().map(one -> one.claim(manifest)).toList());
    synchronized (this) {
      long now = uptime.getAsLong();
      int i = 0;
      for (var each : fresh.entrySet()) {
        Feed feed = each.getKey();
        boolean signed = holds[i++];
        feed.light = signed ? each.getValue() : null;
        feed.cameAt = now;
        feed.askAt = now + (signed ? 0 : REST);
      }
    }
  }

  private synchronized List<@Nullable Light> live(Map<Server, Endpoint> servers) {
    List<@Nullable Light> lights = new ArrayList<>();
    for (Server server : servers.keySet()) {
      Feed feed = feeds.get(server);
      lights.add(feed == null || uptime.getAsLong() - feed.cameAt > KEPT ? null : feed.light);
    }
    return lights;
  }

  private void askIfDue(Server server, Endpoint endpoint) {
    Feed feed;
    String path;
    synchronized (this) {
      feed = feeds.computeIfAbsent(server, _ -> new Feed());
      if (uptime.getAsLong() < feed.askAt) {
        return;
      }
      feed.askAt = Long.MAX_VALUE;
      path = feed.light == null ? Light.PATH : Light.AFTER + feed.light.time();
    }
    Futures.then(
        network.send(endpoint, Request.get(path), TIMEOUT),
        (reply, _) -> take(feed, reply == null ? null : lightIn(reply, server)));
  }

  private synchronized void take(Feed feed, @Nullable Light light) {
    if (light != null && (feed.light == null || feed.light.time() != light.time())) {
      feed.unchecked = light;
    } else {
      feed.light = light == null ? null : feed.light;
      feed.askAt = uptime.getAsLong() + REST;
    }
  }

  private @Nullable Light lightIn(Response reply, Server server) {
    try {
      Light light = Light.decode(manifest.parameters(), reply.body());
      return server.equals(new Server(light.authority(), light.server())) ? light : null;
    } catch (Malformed none) {
      return null;
    }
  }
}
