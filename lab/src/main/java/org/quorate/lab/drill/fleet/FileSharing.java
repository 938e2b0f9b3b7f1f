package org.quorate.lab.drill.fleet;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.time.MachineTrace;
import org.quorate.lab.drill.time.Tracer;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/**
 * How a drill's processes on separate machines share a status and a fixed list of files: by GET
 * only, over TLS, among holders of the plan's key. No request changes or starts anything.
 */
final class FileSharing implements AutoCloseable {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final Duration CHUNK_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CHUNK_SILENCE = Duration.ofSeconds(10);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration TRACE_TIMEOUT = Duration.ofSeconds(20);
  static final Duration POLL = Duration.ofMillis(500);

  /** Long enough for the set-up of tens of millions of members. */
  private static final Duration FILE_PATIENCE = Duration.ofHours(1);

  private final PlanFolder folder;
  private final HttpNetwork network;
  private final Showcase shown;

  /** Each request for a file that goes unanswered turns this process to its next source. */
  private final AtomicInteger silences = new AtomicInteger();

  private volatile @Nullable Tracer tracer;

  FileSharing(PlanFolder folder) {
    this(folder, HttpNetwork.node(folder.key(), 2), new Showcase());
  }

  private FileSharing(PlanFolder folder, HttpNetwork network, Showcase shown) {
    this.folder = folder;
    this.network = network;
    this.shown = shown;
  }

  /** The same for the throwaway election, over this one's port and connections. Do not close it. */
  FileSharing rehearsal() {
    return new FileSharing(folder.rehearsal(), network, shown);
  }

  Plan plan() {
    return folder.plan();
  }

  Network network() {
    return network;
  }

  void listen(String address) {
    network.listen(
        ListenOptions.peers(address, folder.key(), 0, Set.of(folder.key().pin())), shown);
  }

  /** Traces this machine from that start until this is closed, and shows the trace. */
  void trace(Tracer.Machine machine, Instant start) {
    Tracer begun = new Tracer(machine, start);
    tracer = begun;
    shown.json(ofThisRun("trace"), begun::trace);
  }

  /** The trace that is shown at that address, if there is one. */
  CompletableFuture<Optional<MachineTrace.WithSteps>> traceAt(String address) {
    return ask(
        address, "trace", TRACE_TIMEOUT, body -> Json.read(body, MachineTrace.WithSteps.class));
  }

  /** Shows the notice, and those of the files that exist. Their paths are relative to data. */
  void show(Supplier<HostStatus> notice, Path data, List<Path> files) {
    shown.json(ofThisRun("notice"), notice);
    shown.files(data, files);
  }

  void showLog(NodeSpec node, Path log) {
    shown.log(ofThisRun(node.name()), log);
  }

  /** The end of a node's log, if its host answers. */
  CompletableFuture<Optional<byte[]>> logAt(String address, NodeSpec node) {
    return ask(address, node.name(), TRACE_TIMEOUT, body -> body);
  }

  /** The notice at that address, or nothing if no process of this run answers. */
  <T extends HostStatus> CompletableFuture<Optional<T>> notice(String address, Class<T> type) {
    return ask(address, "notice", STATUS_TIMEOUT, body -> Json.read(body, type));
  }

  /** So a process that is left over from an earlier run is not mistaken. */
  private String ofThisRun(String name) {
    return "/" + plan().run() + "/" + name;
  }

  private <T> CompletableFuture<Optional<T>> ask(
      String address, String name, Duration timeout, Function<byte[], T> parser) {
    Request request = Request.get(ofThisRun(name)).allowingAnswerOf(Request.LONGEST_ANSWER);
    return network
        .send(endpoint(address), request, timeout)
        .thenApplyAsync(
            reply ->
                Optional.of(reply).filter(it -> it.status() == 200).map(Response::body).map(parser))
        .exceptionally(_ -> Optional.empty());
  }

  /** The notices of these load hosts, in order. */
  List<Optional<HostStatus.Load>> loadNotices(List<Host> loads) {
    var asked =
        loads.stream().map(host -> notice(host.loadAddress(), HostStatus.Load.class)).toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  /** Asks these load hosts in turn, until one has announced the start. */
  Instant awaitStart(List<Host> announcers) throws InterruptedException {
    for (int turn = 0; ; turn++) {
      Host announcer = announcers.get(turn % announcers.size());
      Optional<Long> startMs =
          notice(announcer.loadAddress(), HostStatus.Load.class)
              .join()
              .map(HostStatus.Load::startMs);
      if (startMs.isPresent()) {
        return Instant.ofEpochMilli(startMs.get());
      }
      Thread.sleep(POLL);
    }
  }

  /** Where the election's files are, relative to any host's data folder. */
  LocalElection election() {
    return LocalElection.open(Path.of(folder.plan().election()));
  }

  /** All of the election's files, its keys too. They go down the tree in this order. */
  List<Path> electionFiles() {
    LocalElection names = election();
    List<Path> files = new ArrayList<>(List.of(names.credentialSeedFile(), names.officerKeyFile()));
    IntStream.rangeClosed(1, Workload.AUTHORITIES)
        .mapToObj(names::authorityKeyFile)
        .forEach(files::add);
    IntStream.rangeClosed(1, plan().workload().replicas())
        .mapToObj(names::replicaKeyFile)
        .forEach(files::add);
    ElectionFolder.fileNames(Definition.VERSION, Workload.AUTHORITIES).stream()
        .map(names.electionDir()::resolve)
        .forEach(files::add);
    return files;
  }

  Manifest fetchManifest(List<Host> sources, Path data) throws IOException, InterruptedException {
    Path file = fetch(sources, data, election().electionDir().resolve("manifest"));
    return Manifest.decode(Files.readAllBytes(file));
  }

  Path fetchFromSetUp(Path data, Path file) throws IOException, InterruptedException {
    return fetch(plan().nodeHosts().subList(0, 1), data, file);
  }

  /** One of the election's files, from whichever of these node hosts has it. */
  Path fetch(List<Host> sources, Path data, Path file) throws IOException, InterruptedException {
    List<String> addresses = sources.stream().map(Host::nodesAddress).toList();
    return fetch(addresses, data, file, Instant.now().plus(FILE_PATIENCE));
  }

  /**
   * Copies a file unless it is here, waiting until one of the addresses shows it. It appears whole
   * or not at all.
   */
  Path fetch(List<String> addresses, Path data, Path file, Instant limit)
      throws IOException, InterruptedException {
    Path local = data.resolve(file);
    if (Files.exists(local)) {
      return local;
    }
    Path part = Showcase.unfinished(local);
    Files.createDirectories(local.getParent());
    Files.deleteIfExists(part);
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (FileChannel out = FileChannel.open(part, Set.of(CREATE_NEW, WRITE), ownerOnly)) {
      for (boolean more = true; more; ) {
        ByteBuffer chunk = ByteBuffer.wrap(chunk(addresses, file, out.position(), limit));
        more = chunk.remaining() == CHUNK_BYTES;
        while (chunk.hasRemaining()) {
          out.write(chunk);
        }
      }
      out.force(true);
    }
    return Files.move(part, local);
  }

  private byte[] chunk(List<String> addresses, Path file, long from, Instant limit)
      throws IOException, InterruptedException {
    Request request =
        Request.get("/" + file)
            .withHeader("range", "bytes=" + from + "-" + (from + CHUNK_BYTES - 1))
            .allowingAnswerOf(CHUNK_BYTES)
            .untilStalled(CHUNK_SILENCE);
    while (true) {
      String address = addresses.get(Math.floorMod(silences.get(), addresses.size()));
      Response reply =
          network.send(endpoint(address), request, CHUNK_TIMEOUT).exceptionally(_ -> null).join();
      if (reply == null) {
        silences.incrementAndGet();
      } else if (reply.status() == 206 || reply.status() == 416) {
        return reply.status() == 206 ? reply.body() : new byte[0];
      }
      if (Instant.now().isAfter(limit)) {
        throw new IOException(address + " did not serve " + file + "; see that host's output");
      }
      Thread.sleep(POLL);
    }
  }

  /** The small files that a load host shows in one folder. */
  RecordSource folderAt(Host source, Path shown) {
    return (name, offset) -> {
      Request request = Request.get("/" + shown.resolve(name));
      Response reply =
          network
              .send(endpoint(source.loadAddress()), request, STATUS_TIMEOUT)
              .exceptionally(_ -> Response.busy(POLL))
              .join();
      if (reply.status() != 200) {
        throw new IOException(source.name() + " did not serve " + name);
      }
      return new ByteArrayInputStream(reply.body(), (int) offset, reply.body().length);
    };
  }

  private Endpoint endpoint(String address) {
    return new Endpoint(address, folder.key().pin());
  }

  @Override
  public void close() {
    Optional.ofNullable(tracer).ifPresent(Tracer::close);
    network.close();
  }
}
