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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.ElectionFolder;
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
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/**
 * How a drill's processes on separate machines share a status and a fixed list of files: by GET
 * only, over TLS, among holders of the plan's key. No request changes or starts anything.
 */
final class FileSharing implements AutoCloseable {
  private static final int CHUNK_BYTES = 8 << 20;
  private static final Duration CHUNK_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration TRACE_TIMEOUT = Duration.ofSeconds(20);
  static final Duration POLL = Duration.ofMillis(500);

  /** Long enough for the set-up of tens of millions of members. */
  private static final Duration FILE_PATIENCE = Duration.ofHours(1);

  private final PlanFolder folder;
  private final HttpNetwork network;
  private volatile @Nullable Tracer tracer;

  FileSharing(PlanFolder folder) {
    this.folder = folder;
    this.network = HttpNetwork.node(folder.key(), 2);
  }

  Network network() {
    return network;
  }

  /** Traces this machine from that start until this is closed, and shows the trace. */
  void trace(Tracer.Machine machine, Instant start) {
    tracer = new Tracer(machine, start);
  }

  private Response ownTrace() {
    Tracer own = tracer;
    return own == null ? Response.text(404, "not yet") : Response.json(own.trace());
  }

  /** The trace that is shown at that address, if there is one. */
  CompletableFuture<Optional<MachineTrace.WithSteps>> traceAt(String address) {
    Request request = Request.get("/trace").allowingAnswerOf(Request.LONGEST_ANSWER);
    return network
        .send(endpoint(address), request, TRACE_TIMEOUT)
        .thenApply(reply -> Optional.of(Json.read(reply.body(), MachineTrace.WithSteps.class)))
        .exceptionally(_ -> Optional.empty());
  }

  /** Shows the notice, and those of the files that exist. Their paths are relative to data. */
  void show(String address, Supplier<HostStatus> notice, Path data, List<Path> files) {
    Routes routes =
        new Routes()
            .get("/notice", _ -> Response.json(notice.get()).now())
            .get("/trace", _ -> CompletableFuture.supplyAsync(this::ownTrace));
    for (Path file : files) {
      Path local = data.resolve(file);
      routes.get(
          "/" + file,
          _ ->
              (Files.exists(local) ? Response.ofFile(local) : Response.text(404, "not yet")).now());
    }
    network.listen(
        ListenOptions.peers(address, folder.key(), 0, Set.of(folder.key().pin())), routes);
  }

  /** The notice at that address, or nothing if no process of this run answers. */
  <T extends HostStatus> CompletableFuture<Optional<T>> notice(String address, Class<T> type) {
    return network
        .send(endpoint(address), Request.get("/notice"), STATUS_TIMEOUT)
        .thenApply(reply -> Optional.of(Json.read(reply.body(), type)))
        .exceptionally(_ -> Optional.empty())
        .thenApply(notice -> notice.filter(n -> n.run().equals(folder.plan().run())));
  }

  /** The notices of these load hosts, in order. */
  List<Optional<HostStatus.Load>> loadNotices(List<Host> loads) {
    var asked =
        loads.stream().map(host -> notice(host.loadAddress(), HostStatus.Load.class)).toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  /** The start that this load host has announced, if it has. */
  private Optional<Instant> start(Host announcer) {
    return notice(announcer.loadAddress(), HostStatus.Load.class)
        .join()
        .map(HostStatus.Load::startMs)
        .map(Instant::ofEpochMilli);
  }

  Instant awaitStart(Host announcer) throws InterruptedException {
    Optional<Instant> start = start(announcer);
    while (start.isEmpty()) {
      Thread.sleep(POLL);
      start = start(announcer);
    }
    return start.get();
  }

  /** Where the election's files are, relative to any host's data folder. */
  LocalElection election() {
    return LocalElection.open(Path.of(folder.plan().election()));
  }

  List<Path> publicFiles() {
    return ElectionFolder.fileNames(Definition.VERSION, Workload.AUTHORITIES).stream()
        .map(election().electionDir()::resolve)
        .toList();
  }

  Manifest fetchManifest(Host source, Path data) throws IOException, InterruptedException {
    Path file = fetch(source.nodesAddress(), data, election().electionDir().resolve("manifest"));
    return Manifest.decode(Files.readAllBytes(file));
  }

  Path fetchFromSetUp(Path data, Path file) throws IOException, InterruptedException {
    return fetch(folder.plan().nodeHosts().getFirst().nodesAddress(), data, file);
  }

  /** Copies a file unless it is here, waiting until it is shown. It appears whole or not at all. */
  Path fetch(String address, Path data, Path file) throws IOException, InterruptedException {
    Path local = data.resolve(file);
    if (Files.exists(local)) {
      return local;
    }
    Path part = local.resolveSibling(local.getFileName() + ".part");
    Files.createDirectories(local.getParent());
    Files.deleteIfExists(part);
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (FileChannel out = FileChannel.open(part, Set.of(CREATE_NEW, WRITE), ownerOnly)) {
      for (boolean more = true; more; ) {
        ByteBuffer chunk = ByteBuffer.wrap(chunk(address, file, out.position()));
        more = chunk.remaining() == CHUNK_BYTES;
        while (chunk.hasRemaining()) {
          out.write(chunk);
        }
      }
      out.force(true);
    }
    return Files.move(part, local);
  }

  private byte[] chunk(String address, Path file, long from)
      throws IOException, InterruptedException {
    Request request =
        Request.get("/" + file)
            .withHeader("range", "bytes=" + from + "-" + (from + CHUNK_BYTES - 1))
            .allowingAnswerOf(CHUNK_BYTES);
    Instant limit = Instant.now().plus(FILE_PATIENCE);
    while (Instant.now().isBefore(limit)) {
      Response reply =
          network
              .send(endpoint(address), request, CHUNK_TIMEOUT)
              .exceptionally(_ -> Response.busy(POLL))
              .join();
      if (reply.status() == 206 || reply.status() == 416) {
        return reply.status() == 206 ? reply.body() : new byte[0];
      }
      Thread.sleep(POLL);
    }
    throw new IOException(address + " did not serve " + file + "; see that host's output");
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
