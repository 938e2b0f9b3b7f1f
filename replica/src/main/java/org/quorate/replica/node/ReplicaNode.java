package org.quorate.replica.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.Fatal;
import org.quorate.base.PendingFile;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.health.BoardWatch;
import org.quorate.boardclient.health.DiskSpace;
import org.quorate.boardclient.health.HealthChecks;
import org.quorate.boardclient.health.KeyFileWatch;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.reading.ElectionRepair;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaKeyring;
import org.quorate.group.Group;
import org.quorate.group.VerifyingKey;
import org.quorate.net.Door;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.ListenOptions;
import org.quorate.net.Metrics;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.PublicCertificate;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.replica.sequencer.Committee;
import org.quorate.replica.sequencer.OwnReplicas;
import org.quorate.replica.sequencer.Sequencer;
import org.quorate.replica.worker.Ordering;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.Replica;
import org.quorate.replica.worker.Worker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process of a replica: its sequencer, some of its workers, or all of them. */
public final class ReplicaNode implements AutoCloseable {
  public static final String SEQUENCER_FOLDER = "sequencer";

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaNode.class);

  /**
   * How to run.
   *
   * @param threads how many cores may verify ballots at once
   * @param onFatal called when the disk fails; nothing is confirmed afterwards
   */
  public record Config(
      ElectionFolder election,
      ReplicaKeyring keys,
      Path data,
      ReplicaPart part,
      Clock clock,
      @Nullable PublicCertificate certificate,
      int threads,
      Consumer<Throwable> onFatal) {

    /** With all cores; a disk failure ends the process. */
    public Config(
        ElectionFolder election,
        ReplicaKeyring keys,
        Path data,
        ReplicaPart part,
        Clock clock,
        @Nullable PublicCertificate certificate) {
      this(
          election,
          keys,
          data,
          part,
          clock,
          certificate,
          Runtime.getRuntime().availableProcessors(),
          Fatal::stop);
    }
  }

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  private @Nullable LocalSequencer ownSequencer;

  private ReplicaNode() {}

  /** Returns once it listens. It catches up by itself, and answers voters only when it has. */
  public static ReplicaNode start(Config config, Network network) throws IOException {
    return start(config, network, null);
  }

  /** The same, and it warns if the file that its keys were read from changes. */
  public static ReplicaNode start(Config config, Network network, @Nullable Path keyFile)
      throws IOException {
    ReplicaNode node = new ReplicaNode();
    try {
      node.assemble(config, network, node.own(new KeyFileWatch(keyFile, config.onFatal())));
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void assemble(Config config, Network sockets, KeyFileWatch keys) throws IOException {
    Manifest manifest = config.election().manifest();
    int self = config.keys().numberIn(manifest.definition());
    DataFolder data = own(DataFolder.open(config.data()));
    String election = manifest.idHex();
    data.claim("replica", election, self);
    Directory network =
        Directory.ofNode(
            sockets,
            manifest,
            config.election().dir(),
            data,
            Notice.Author.ofReplica(manifest, self, config.keys().signing()));
    Replica replica = replica(config, network);
    Definition.Replica own = manifest.definition().replica(self);
    List<Definition.Worker> all = network.book().workers(self);
    List<Integer> workers = ReplicaPart.workersOf(config.part(), own, all.size());
    own(RepeatedTask.scrubWhole("scrub-data", data::scrub, config.onFatal()));
    ElectionRepair files = own(new ElectionRepair(config.election(), network, config.onFatal()));
    for (int index : workers) {
      Worker.makeRoom(replica, index, folder(data, workerFolder(index)));
    }
    List<LongSupplier> toCome = new CopyOnWriteArrayList<>();
    DiskSpace space =
        own(
            new DiskSpace(
                data.path(),
                () -> toCome.stream().mapToLong(LongSupplier::getAsLong).sum(),
                config.onFatal()));
    Supplier<Health> warnings = both(space::health, keys::health);
    Supplier<Health> storage = both(files::health, warnings);
    boolean hasSequencer = ReplicaPart.hasSequencerOf(config.part(), own);
    PeerContact contact =
        own(
            new PeerContact(
                replica.peers(),
                election,
                manifest.definition().quorum(),
                workers.stream().collect(Collectors.toMap(i -> i, i -> all.get(i).peerAddress())),
                first -> network.place(first, config.keys().tls())));
    BoardWatch board =
        own(
            hasSequencer
                ? new BoardWatch(manifest, network, self, contact::greetSequencer)
                : new BoardWatch(manifest, network, 0, contact::greetWorker));
    if (workers.isEmpty()) {
      Group.warmUpInBackground();
    } else {
      // In the background, since a quorum may be waiting for this replica.
      Thread.ofPlatform().name("warm-up").daemon().start(() -> prepare(config.election()));
    }

    Map<String, Routes> peerPorts = new LinkedHashMap<>();
    Map<Endpoint, Handler> ownWorkers = new HashMap<>();
    WitnessPoll witnesses = null;
    if (hasSequencer) {
      LocalSequencer sequencer = own(new LocalSequencer(replica, folder(data, SEQUENCER_FOLDER)));
      sequencer.route(
          peerPorts.computeIfAbsent(
              own.sequencer(),
              _ ->
                  new Routes()
                      .observed(
                          replica.metrics(),
                          election,
                          () ->
                              board
                                  .health()
                                  .and(contact.health())
                                  .and(sequencer.health())
                                  .and(workers.isEmpty() ? warnings.get() : Health.READY))));
      storage = both(storage, sequencer::trouble);
      toCome.add(() -> sequencer.bytesToCome(manifest.definition().members()));
      ownSequencer = sequencer;
      witnesses = own(sequencer.witnessPoll(manifest, network, ownWorkers));
    } else {
      contact.followSequencer();
    }
    for (int index : workers) {
      Definition.Worker addresses = all.get(index);
      Supplier<String> published = () -> network.place(addresses.address(), config.keys().tls());
      Ordering ordering = ownSequencer != null ? ownSequencer : new RemoteSequencer(replica);
      Worker worker = new Worker(replica, index, folder(data, workerFolder(index)), ordering);
      worker.start();
      toCome.add(worker::bytesToCome);
      Routes peerRoutes = peerPorts.computeIfAbsent(addresses.peerAddress(), _ -> new Routes());
      own(worker).routePeers(peerRoutes);
      BranchWatch branch = own(new BranchWatch(manifest, network, self));
      Supplier<Health> outside =
          HealthChecks.of(published, config.certificate(), board::health, replica.metrics());
      Routes publicRoutes =
          worker.publicRoutes(
              both(both(storage, branch::health), () -> outside.get().and(contact.health())));
      branch.start(publicRoutes);
      peerRoutes.get(WitnessPoll.PATH, publicRoutes);
      ownWorkers.put(network.book().peerPorts(self).get(index), publicRoutes);
      // Sealers keep their links, and a crowd of members cannot push them out.
      Set<Pin> sealers =
          replica.manifest().definition().authorities().stream()
              .map(authority -> Pin.of(authority.pin()))
              .collect(Collectors.toSet());
      int largestEntry =
          Math.max(
              replica.manifest().parameters().maxBallotBytes(),
              TallyScheme.of(replica.manifest()).maxOpeningBytes());
      int maxBody = Math.max(4096, largestEntry);
      // Members come to a replica only when sealers fail them, and must not slow the board.
      Door door = Door.plain(config.threads(), network::after);
      door.addTo(replica.metrics());
      own(
          network.listen(
              new ListenOptions(
                      addresses.address(), config.keys().tls(), maxBody, null, config.certificate())
                  .behind(door)
                  .takingBodiesAt(AmendmentGroup.PATH, AmendmentGroup.MAX_BYTES)
                  .withKnownPeers(sealers),
              publicRoutes));
      if (!replica.manifest().definition().makesBallots()) {
        LOG.warn(replica.manifest().definition().whyNoBallots());
      }
      LOG.info(
          "replica {}, worker {}, is listening on {}",
          replica.peers().self(),
          index + 1,
          published.get());
    }
    peerPorts.forEach(
        (address, routes) ->
            own(
                network.listen(
                    ListenOptions.peers(
                        address,
                        config.keys().tls(),
                        Sequencer.MAX_MESSAGE_BYTES,
                        replica.peers().pins()),
                    contact.watching(address, routes))));
    if (witnesses != null) {
      witnesses.start();
    }
    if (ownSequencer != null) {
      own(ownSequencer.missedOpening(manifest, network)).ask();
    }
  }

  /**
   * Lets its sequencer, if it has one, begin the log without asking the authorities. Only for the
   * program that has just made the election, as a drill has: after lost disks it begins a second.
   */
  public void beginLog() {
    if (ownSequencer != null) {
      ownSequencer.beginLog();
    }
  }

  /** When authorities fail, every voter needs any tables at once, so these are read ahead. */
  private static void prepare(ElectionFolder election) {
    Group.warmUp();
    for (int j = 1; j <= election.definition().tables(); j++) {
      election.table(j).readAhead();
    }
  }

  private static Replica replica(Config config, Network network) {
    Definition definition = config.election().definition();
    List<VerifyingKey> keys =
        definition.replicas().stream()
            .map(replica -> VerifyingKey.decode(replica.signingKey()))
            .toList();
    return new Replica(
        config.election(),
        config.keys(),
        new Committee(
            config.election().manifest().id(),
            keys,
            OwnReplicas.of(config.election().definition())),
        new PeerPorts(definition, config.keys().numberIn(definition), network),
        config.clock(),
        config.threads(),
        new Metrics(),
        config.onFatal());
  }

  /** {@code index} counts from 0. */
  public static String workerFolder(int index) {
    return "worker-" + (index + 1);
  }

  private static Supplier<Health> both(Supplier<Health> one, Supplier<Health> other) {
    return () -> one.get().and(other.get());
  }

  private static Path folder(DataFolder data, String name) throws IOException {
    return PendingFile.createFolder(data.resolve(name));
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  /** Stops listening, then stops the parts. Everything confirmed is on disk already. */
  @Override
  public synchronized void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("a part did not stop cleanly", e);
      }
    }
  }
}
