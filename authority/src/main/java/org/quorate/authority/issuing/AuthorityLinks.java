package org.quorate.authority.issuing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.client.reading.AddressBook;
import org.quorate.client.reading.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.RelayFrame;

/**
 * A server's links to the other authorities. It sends them frames, probes them when it has none to
 * send, and so knows which are silent or far too slow. Thread-safe.
 */
public final class AuthorityLinks {
  static final String PATH = "/relay";

  /** A header on the reply to a frame, from a server that is turning members away. */
  static final String SHEDDING = "shedding";

  /** Another, with the numbers of the authorities that the server finds silent or far too slow. */
  static final String FINDS_SILENT = "finds-silent";

  /** Once the others trust it again, a server under load takes ever more voters for this long. */
  static final long RAMP = Duration.ofSeconds(5).toNanos();

  /** Never none, or three liars and some bad links could shut every honest server for good. */
  static final double LEAST_WELCOME = 0.1;

  /** How long that stands. Frames or probes follow each other much sooner. */
  private static final long SHEDDING_STANDS = Duration.ofMillis(1500).toNanos();

  /** How often to call {@link #watch}. */
  public static final Duration WATCH_EVERY = Duration.ofMillis(50);

  /** A server is late when it exceeds its best by this, and by several times what most do. */
  static final long LEAST_LATENESS = Duration.ofMillis(75).toNanos();

  private static final int LATENESS_FACTOR = 4;

  /**
   * How long a voter's reply is held for an authority that is later than the others. She then asks
   * it herself. When all are slow that would only add her handshakes to their load.
   */
  static final long LONGEST_WAIT = Duration.ofMillis(500).toNanos();

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final long PROBE_EVERY = Duration.ofMillis(200).toNanos();

  /** With many servers to watch, probes are no closer together than this on average. */
  private static final long PROBE_SPACING = Duration.ofMillis(5).toNanos();

  /** Masks a second at this server from which a cold one elsewhere would fall behind. */
  static final int LOAD = 200;

  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /** One frame at one server. Copies at several servers share their {@code notes}. */
  private static final class Call {
    final int authority;
    final PeerServer server;
    final RelayFrame frame;
    final CompletableFuture<List<byte[]>> notes;
    final long sent;

    /** Whether to leave it at this: it is a probe, a second copy, or has been copied. */
    boolean last;

    Call(
        int authority,
        PeerServer server,
        RelayFrame frame,
        CompletableFuture<List<byte[]>> notes,
        long sent) {
      this.authority = authority;
      this.server = server;
      this.frame = frame;
      this.notes = notes;
      this.sent = sent;
    }
  }

  private final Authority self;
  private final Network network;
  private final LongSupplier uptime;
  private final Map<Integer, List<PeerServer>> servers = new TreeMap<>();
  private final Supplier<AddressBook> books;
  private long probeEvery;

  /** Unanswered frames, oldest first. */
  private final Set<Call> calls = new LinkedHashSet<>();

  private final LongAdder masksIssued = new LongAdder();
  private long countedAt;
  private boolean underLoad;
  private final Map<Integer, Long> sheddingAt = new ConcurrentHashMap<>();
  private final Map<Integer, Long> foundSilentAt = new ConcurrentHashMap<>();
  private final Map<Integer, Long> silentAt = new HashMap<>();
  private volatile double welcome = 1;
  private long reportedAt = -RAMP;
  private volatile List<Integer> silent = List.of();

  /** Those of the silent that too few others report, so that voters still need their masks. */
  private List<Integer> disputed = List.of();

  public AuthorityLinks(Authority self, Network network, LongSupplier uptime) {
    this.self = self;
    this.network = network;
    this.uptime = uptime;
    for (int j = 1; j <= self.parameters().authorities(); j++) {
      if (j != self.number()) {
        servers.put(j, new ArrayList<>());
      }
    }
    books = Directory.books(network, self.definition());
    addNewServers();
  }

  private void addNewServers() {
    servers.forEach(
        (j, known) -> {
          List<Endpoint> listed = books.get().servers(j);
          known.removeIf(server -> !listed.contains(server.endpoint));
          listed.stream().skip(known.size()).map(PeerServer::new).forEach(known::add);
        });
    int count = servers.values().stream().mapToInt(List::size).sum();
    probeEvery = Math.max(PROBE_EVERY, count * PROBE_SPACING);
  }

  /** The authorities none of whose servers answers in good time, in order. */
  List<Integer> silent() {
    return silent;
  }

  /** Tells it how busy this server is, and so the others. */
  void issued(int masks) {
    masksIssued.add(masks);
  }

  /** Whether half of the other authorities, or more, are turning members away. */
  boolean areMostlyShedding() {
    long now = uptime.getAsLong();
    return 2 * sheddingAt.values().stream().filter(at -> now - at < SHEDDING_STANDS).count()
        >= servers.size();
  }

  /**
   * The share of new voters that this server should take. It is small while t others report its
   * authority, since a slow server cannot tell by itself, and voters would leave it anyway.
   */
  double welcome() {
    return welcome;
  }

  /** An authority's wrapped notes for these jobs, or none at all. The future never fails. */
  CompletableFuture<List<byte[]>> ask(int authority, List<MaskJob> jobs) {
    CompletableFuture<List<byte[]>> notes = new CompletableFuture<>();
    Call call;
    synchronized (this) {
      PeerServer server = choose(authority, null);
      if (server == null && disputed.contains(authority)) {
        // Without its masks each voter would ask it herself, which costs it far more than a frame.
        server = leastBusy(authority);
      }
      if (server == null) {
        return CompletableFuture.completedFuture(List.of());
      }
      call = enter(authority, server, new RelayFrame(self.number(), jobs), notes);
    }
    send(call);
    return notes;
  }

  /** Judges every server, probes the idle ones, and moves or gives up frames that are late. */
  public void watch() {
    List<Call> toSend = new ArrayList<>();
    List<Call> givenUp = new ArrayList<>();
    synchronized (this) {
      long now = uptime.getAsLong();
      addNewServers();
      if (now - countedAt >= SECOND) {
        underLoad = masksIssued.sumThenReset() * SECOND >= LOAD * (now - countedAt);
        countedAt = now;
      }
      judge(now);
      judgeSelf(now);
      disputed = silent.stream().filter(j -> !isAgreedSilent(j)).toList();
      for (Call call : List.copyOf(calls)) {
        if (call.notes.isDone()) {
          continue;
        }
        Call copy = call.server.isWell() ? null : copyElsewhere(call);
        if (copy != null) {
          toSend.add(copy);
        } else if (now - call.sent > patience(call)) {
          givenUp.add(call);
        }
      }
      servers.forEach((j, all) -> all.forEach(server -> probe(j, server, now, toSend)));
    }
    toSend.forEach(this::send);
    givenUp.forEach(call -> call.notes.complete(List.of()));
  }

  private void judgeSelf(long now) {
    long reports = foundSilentAt.values().stream().filter(at -> now - at < SHEDDING_STANDS).count();
    if (reports >= self.parameters().threshold()) {
      reportedAt = now;
      welcome = LEAST_WELCOME;
    } else {
      welcome = underLoad ? Math.clamp((double) (now - reportedAt) / RAMP, LEAST_WELCOME, 1) : 1;
    }
  }

  /** Whether this server's note and those that it fetches will make t reports of an authority. */
  private boolean isAgreedSilent(int authority) {
    String number = Integer.toString(authority);
    int reports = 1;
    for (List<PeerServer> all : servers.values()) {
      List<PeerServer> asked = all.stream().filter(server -> !server.isSilent()).toList();
      if (!asked.isEmpty() && asked.stream().allMatch(s -> s.findsSilent.contains(number))) {
        reports++;
      }
    }
    return reports >= self.parameters().threshold();
  }

  /** How long voters wait for this frame. */
  private long patience(Call call) {
    if (silent.contains(call.authority) && !disputed.contains(call.authority)) {
      return LEAST_LATENESS;
    }
    return call.server.isWell() ? Long.MAX_VALUE : LONGEST_WAIT;
  }

  private void judge(long now) {
    Map<PeerServer, Long> oldest = new HashMap<>();
    calls.forEach(call -> oldest.putIfAbsent(call.server, now - call.sent));
    Map<Integer, Long> excess = new HashMap<>();
    servers.forEach(
        (j, all) ->
            all.forEach(s -> excess.merge(j, s.excess(oldest.getOrDefault(s, 0L)), Math::min)));
    long limit = limit(excess);
    // One that has just returned is quick because it is idle. It is no measure for the others.
    silent.forEach(j -> silentAt.put(j, now));
    silentAt.values().removeIf(at -> now - at >= RAMP);
    silentAt.keySet().forEach(j -> excess.put(j, LONGEST_WAIT));
    long loadedLimit = Math.max(limit, Math.min(LONGEST_WAIT, limit(excess)));
    servers.forEach(
        (j, all) -> {
          long own = silentAt.containsKey(j) ? limit : loadedLimit;
          all.forEach(s -> s.judge(s.excess(oldest.getOrDefault(s, 0L)) > own, underLoad, now));
        });
    publish();
    if (silent.size() > self.parameters().maxStandby()) {
      // No ballot can do without so many, so voters may as well wait for those that are back.
      servers.values().forEach(all -> all.forEach(PeerServer::trust));
      publish();
    }
  }

  /** By what it takes to hear from enough authorities to cast. If all are slow, none stands out. */
  private long limit(Map<Integer, Long> excess) {
    List<Long> best = new ArrayList<>(excess.values());
    best.add(0L);
    Collections.sort(best);
    long usual = best.get(best.size() - self.parameters().maxStandby() - 1);
    return Math.max(LEAST_LATENESS, LATENESS_FACTOR * usual);
  }

  private void publish() {
    silent =
        servers.entrySet().stream()
            .filter(peer -> peer.getValue().stream().allMatch(PeerServer::isSilent))
            .map(Map.Entry::getKey)
            .toList();
  }

  private void probe(int authority, PeerServer server, long now, List<Call> toSend) {
    if (now - server.lastAsked >= (server.isWell() ? probeEvery : probeEvery / 2)) {
      RelayFrame empty = new RelayFrame(self.number(), List.of());
      toSend.add(enter(authority, server, empty, CompletableFuture.completedFuture(List.of())));
      toSend.getLast().last = true;
    }
  }

  /** A server that is well, or else the best other. Null if all would keep her waiting. */
  private @Nullable PeerServer choose(int authority, @Nullable PeerServer except) {
    List<PeerServer> all = Objects.requireNonNull(servers.get(authority));
    // Frames go to a random server, so that the load is even whatever the two have of them.
    int first = ThreadLocalRandom.current().nextInt(all.size());
    PeerServer second = null;
    for (int i = 0; i < all.size(); i++) {
      PeerServer server = all.get((first + i) % all.size());
      if (server.equals(except) || !server.takesFrame()) {
        continue;
      }
      if (server.isWell()) {
        return server;
      }
      second = second == null || second.isSilent() ? server : second;
    }
    return second;
  }

  private @Nullable PeerServer leastBusy(int authority) {
    return Objects.requireNonNull(servers.get(authority)).stream()
        .filter(server -> server.answersWithin(PeerServer.SILENT_AFTER))
        .min(Comparator.comparingInt(server -> server.unanswered))
        .orElse(null);
  }

  private @Nullable Call copyElsewhere(Call call) {
    PeerServer other = call.last ? null : choose(call.authority, call.server);
    if (other == null || other.isSilent()) {
      return null;
    }
    Call copy = enter(call.authority, other, call.frame, call.notes);
    call.last = true;
    copy.last = true;
    return copy;
  }

  private Call enter(
      int authority, PeerServer server, RelayFrame frame, CompletableFuture<List<byte[]>> notes) {
    Call call = new Call(authority, server, frame, notes, uptime.getAsLong());
    server.lastAsked = call.sent;
    server.unanswered++;
    calls.add(call);
    return call;
  }

  private void send(Call call) {
    Futures.then(
        network.send(call.server.endpoint, Request.post(PATH, call.frame.encode()), TIMEOUT),
        (reply, _) -> ended(call, read(call, reply)));
  }

  private @Nullable List<byte[]> read(Call call, @Nullable Response reply) {
    if (reply != null && reply.headers().containsKey(SHEDDING)) {
      sheddingAt.put(call.authority, uptime.getAsLong());
    }
    String named = reply == null ? "" : reply.headers().getOrDefault(FINDS_SILENT, "");
    List<String> findsSilent = List.of(named.split(",", servers.size() + 1));
    call.server.findsSilent = findsSilent;
    if (findsSilent.contains(Integer.toString(self.number()))) {
      foundSilentAt.put(call.authority, uptime.getAsLong());
    } else {
      foundSilentAt.remove(call.authority);
    }
    try {
      return reply == null || reply.status() != 200
          ? null
          : call.frame.decodeReply(self.parameters(), reply.body());
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  private void ended(Call call, @Nullable List<byte[]> notes) {
    Call copy = null;
    synchronized (this) {
      calls.remove(call);
      call.server.unanswered--;
      boolean wasSilent = call.server.isSilent();
      if (notes != null) {
        long now = uptime.getAsLong();
        call.server.answered(now - call.sent, underLoad, now);
      } else {
        call.server.failed();
        copy = call.notes.isDone() ? null : copyElsewhere(call);
      }
      if (wasSilent != call.server.isSilent()) {
        publish();
      }
    }
    if (copy != null) {
      send(copy);
    } else {
      call.notes.complete(notes == null ? List.of() : notes);
    }
  }
}
