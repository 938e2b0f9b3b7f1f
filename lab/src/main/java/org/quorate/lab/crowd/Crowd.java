package org.quorate.lab.crowd;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.quorate.authority.line.LingerRule;
import org.quorate.boardclient.addresses.Peer;

/** One run: the servers, the board and the members, and the faults that can be done to them. */
final class Crowd {
  record Sizes(int authorities, int threshold, int maxAbsent, int replicas, int faults) {}

  static final Sizes SIZES = new Sizes(7, 4, 3, 10, 3);

  /** The masks that a ballot takes. */
  static final int NEEDED = SIZES.authorities() - SIZES.maxAbsent();

  final Setting setting;
  final LingerRule rule;
  final VirtualTime time = new VirtualTime();
  final Counts counts = new Counts();
  final RandomGenerator random;
  final CrowdSite site;
  final Board board = new Board(this);
  final List<CrowdMember.Story> stories = new ArrayList<>();

  private final List<List<Server>> servers = new ArrayList<>();
  private final List<List<ReplicaPort>> workers = new ArrayList<>();
  private final List<Processor> machines = new ArrayList<>();
  private final Map<Integer, Integer> added = new HashMap<>();
  private final Map<Integer, AuthorityLie> lies = new HashMap<>();
  private final Map<Integer, List<Integer>> numbers = new HashMap<>();
  private final BitSet troubled = new BitSet();
  private int present;

  /** When the board took its close entry. */
  int closedAt = Setting.NEVER;

  /** When a server that was added first let a member in. */
  int addedInUseAt = Setting.NEVER;

  private Crowd(Setting setting) {
    this.setting = setting;
    site = new CrowdSite(this);
    random = new SplittableRandom(setting.seed);
    rule = new LingerRule(SIZES.threshold(), NEEDED);
  }

  static CrowdFigures run(Setting setting) {
    Crowd crowd = new Crowd(setting);
    crowd.start();
    crowd.play();
    return new CrowdFigures(crowd);
  }

  int now() {
    return time.now();
  }

  long votingEnds() {
    return (long) setting.deadline + setting.grace;
  }

  boolean has(Variant variant) {
    return setting.variants.contains(variant);
  }

  Server server(Peer peer) {
    return servers.get(peer.number() - 1).get(peer.index());
  }

  Port port(Peer peer) {
    return peer.isAuthority()
        ? server(peer).port
        : workers.get(peer.number() - 1).get(peer.index()).port;
  }

  /** How many servers an authority has listed. */
  int listed(int authority) {
    return setting.servers + added.getOrDefault(authority, 0);
  }

  List<Integer> serverNumbers(int authority) {
    return numbers.computeIfAbsent(
        listed(authority), count -> IntStream.rangeClosed(1, count).boxed().toList());
  }

  AuthorityLie lie(int authority) {
    return lies.getOrDefault(authority, AuthorityLie.NONE);
  }

  boolean isHealthy(int authority) {
    return !troubled.get(authority);
  }

  /** Microseconds of the table that the authorities' servers have worked. */
  double work() {
    return machines.stream().mapToDouble(machine -> machine.used).sum();
  }

  void left() {
    present--;
  }

  void kill(int authority) {
    troubled.set(authority);
    servers.get(authority - 1).forEach(server -> server.port.kill());
  }

  /** Its servers start again, cold. */
  void restart(int authority) {
    kill(authority);
    servers.get(authority - 1).replaceAll(old -> cold(old.self));
  }

  void killBoard() {
    board.hasQuorum = false;
    board.killedAt = now();
    workers.forEach(replica -> replica.forEach(worker -> worker.port.kill()));
  }

  /** These replicas start again, and are a quorum. */
  void restartBoard(IntStream replicas) {
    board.hasQuorum = true;
    board.killedAt = Setting.NEVER;
    replicas.forEach(r -> workers.get(r - 1).replaceAll(_ -> new ReplicaPort(this)));
  }

  /** It lists as many servers again, which start cold. */
  void doubleServers(int authority) {
    int had = listed(authority);
    added.merge(authority, had, Integer::sum);
    for (int i = had; i < 2 * had; i++) {
      servers.get(authority - 1).add(cold(Peer.server(authority, i)));
    }
    servers.forEach(all -> all.forEach(server -> server.links.readBook()));
  }

  /** Changes each of an authority's machines. That counts as its fault. */
  void harm(int authority, Consumer<Processor> change) {
    troubled.set(authority);
    servers.get(authority - 1).forEach(server -> change.accept(server.machine));
  }

  void harmReplica(int replica, Consumer<Processor> change) {
    workers.get(replica - 1).forEach(worker -> change.accept(worker.port.machine));
  }

  /** Changes every server's machine, in a way that is nobody's fault. */
  void vary(Consumer<Processor> change) {
    machines.forEach(change);
  }

  void tell(int authority, AuthorityLie lie) {
    troubled.set(authority);
    lies.put(authority, lie);
  }

  void close() {
    board.closed = true;
    closedAt = now();
  }

  private Server cold(Peer peer) {
    Server server = warm(peer);
    server.machine.startCold();
    return server;
  }

  private Server warm(Peer peer) {
    Server server = new Server(this, peer);
    machines.add(server.machine);
    return server;
  }

  private void start() {
    for (int j = 1; j <= SIZES.authorities(); j++) {
      servers.add(new ArrayList<>());
      for (int i = 0; i < setting.servers; i++) {
        servers.getLast().add(warm(Peer.server(j, i)));
      }
    }
    for (int r = 1; r <= SIZES.replicas(); r++) {
      workers.add(new ArrayList<>());
      for (int i = 0; i < setting.workers; i++) {
        workers.getLast().add(new ReplicaPort(this));
      }
    }
    setting.events.forEach(event -> time.after(event.at(), () -> event.action().accept(this)));
  }

  private void play() {
    double due = 0;
    for (Setting.Phase phase : setting.phases) {
      for (int ms = 0; ms < phase.length(); ms++) {
        due += (phase.from() + (phase.to() - phase.from()) * ms / phase.length()) / 1_000;
        for (; due > 0; due -= random.nextExponential()) {
          arrive();
        }
        step();
      }
    }
    for (int left = setting.patience; left > 0 && present > 0; left--) {
      step();
    }
  }

  private void step() {
    if (now() == votingEnds()) {
      close();
    }
    board.step();
    time.step();
  }

  private void arrive() {
    CrowdMember.Story story = new CrowdMember.Story();
    story.castAt = now() + (int) (setting.reading * random.nextDouble(0.5, 1.5));
    boolean hasty = setting.hastyShare > 0 && random.nextDouble() < setting.hastyShare;
    int review = hasty ? random.nextInt(CrowdMember.Story.HASTY) : setting.review;
    story.reviewAt = Math.max(now(), story.castAt - review);
    story.spare = random.nextDouble() < setting.spareShare;
    present += story.spare ? 0 : 1;
    stories.add(story);
    new CrowdPage(this, stories.size() - 1, story).arrive();
  }
}
