package org.quorate.replica.whole;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.fixture.StandInAuthorities;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;

/**
 * A sequencer or a worker, as a real {@link ReplicaNode}. A crash silences it and copies its folder
 * for the next run. The old run then closes in peace, where nothing that it does counts.
 */
final class SimProcess {
  final int replica;

  /** From 1, or 0 for the sequencer. */
  final int worker;

  /** It crashes after this many more writes and syncs, unless this is negative. */
  int stepsToCrash = -1;

  /** The size of the largest head in a receipt that it gave. */
  long promised;

  Path folder;

  private final SimThreads threads;
  private final SimLinks links;
  private final SimElection election;
  private SimLinks.Host host;
  private CompletableFuture<ReplicaNode> node;
  private int folders;
  private Path snapshot;

  SimProcess(
      SimThreads threads,
      SimLinks links,
      SimElection election,
      Path root,
      int replica,
      int worker) {
    this.threads = threads;
    this.links = links;
    this.election = election;
    this.replica = replica;
    this.worker = worker;
    folder = root.resolve(replica + "-" + worker).resolve("0");
  }

  Endpoint publicPort() {
    return new Endpoint(
        SimElection.address(replica, worker), election.keys().get(replica - 1).tls().pin());
  }

  ReplicaPart part() {
    return worker == 0 ? ReplicaPart.SEQUENCER : ReplicaPart.worker(worker);
  }

  boolean isAdded() {
    return worker > SimElection.WORKERS;
  }

  boolean isUp() {
    return host != null;
  }

  void start() {
    startOn(own -> new StandInAuthorities(own, election.manifest().definition()));
  }

  void startOn(UnaryOperator<Network> network) {
    if (isUp()) {
      return;
    }
    ReplicaKeyring keys = election.keys().get(replica - 1);
    SimLinks.Host own = links.new Host(replica, keys.tls().pin());
    CompletableFuture<ReplicaNode> started = new CompletableFuture<>();
    host = own;
    node = started;
    var config =
        new ReplicaNode.Config(
            election.local().folder(),
            keys,
            folder,
            part(),
            threads.clock,
            null,
            2,
            failure -> {
              if (!own.isClosed()) {
                threads.fail(new AssertionError("a process stopped: " + failure, failure));
              }
            });
    try {
      if (isAdded()) {
        // The others learn of it when it calls them.
        AddressBook book =
            new AddressBook(election.manifest().definition()).with(election.addingWorker(replica));
        Files.write(Files.createDirectories(folder).resolve(Directory.FILE), book.encode());
      }
      started.complete(ReplicaNode.start(config, network.apply(own)));
    } catch (IOException e) {
      started.completeExceptionally(e);
      throw new AssertionError("a process cannot start: " + e, e);
    }
  }

  /** Returns the thread that closes the old run. */
  Thread crash(boolean losePower) {
    Path old = folder;
    Thread closing = wipe();
    copy(old, folder, losePower);
    return closing;
  }

  private void copy(Path from, Path to, boolean losePower) {
    try {
      if (Files.exists(from)) {
        threads.files.survive(from, to, losePower);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As {@link #crash}, but the next run has an empty disk. */
  Thread wipe() {
    folder = folder.resolveSibling(String.valueOf(++folders));
    stepsToCrash = -1;
    if (!isUp()) {
      return threads.start(() -> {});
    }
    host.close();
    host = null;
    CompletableFuture<ReplicaNode> old = node;
    return threads.start(() -> old.join().close());
  }

  /** Keeps its disk as a power cut would leave it now, while it runs on. */
  void takeSnapshot() {
    snapshot = folder.resolveSibling("snapshot-" + ++folders);
    copy(folder, snapshot, true);
  }

  /** As {@link #crash}, but the next run has the latest snapshot, or an empty disk if none. */
  Thread goBack() {
    Thread closing = wipe();
    if (snapshot != null) {
      copy(snapshot, folder, true);
    }
    return closing;
  }

  /** Cuts any one file of a process that is down to no bytes. */
  void emptyAFile(Random random) throws IOException {
    List<Path> files = files().filter(Files::isRegularFile).toList();
    if (!files.isEmpty()) {
      Files.write(files.get(random.nextInt(files.size())), new byte[0]);
    }
  }

  private Stream<Path> files() throws IOException {
    try (Stream<Path> all = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
      return all.sorted().toList().stream();
    }
  }

  /** The file of the first bundle, which may not exist. */
  Path firstBundle() {
    return folder.resolve("worker-" + worker + "/record/tile/entries/000");
  }

  /**
   * Flips a bit of one ballot, in one file of batches or one bundle. It goes by the ballot and not
   * by an offset, since the order of batches in a file depends on their digests.
   */
  void rot(Random random) throws IOException {
    try (Stream<Path> all = files()) {
      List<Path> files =
          all.filter(file -> file.toString().matches(".*/(segment-|entries/)\\d+"))
              .filter(file -> file.toFile().length() > 1000)
              .toList();
      if (!files.isEmpty()) {
        Path file = files.get(random.nextInt(files.size()));
        String bytes = Files.readString(file, ISO_8859_1);
        List<byte[]> held =
            election.ballots().stream()
                .filter(one -> bytes.contains(new String(one, ISO_8859_1)))
                .toList();
        if (!held.isEmpty()) {
          byte[] ballot = held.get(random.nextInt(held.size()));
          byte[] rotten = ballot.clone();
          rotten[random.nextInt(rotten.length)] ^= 1;
          Files.writeString(
              file,
              bytes.replace(new String(ballot, ISO_8859_1), new String(rotten, ISO_8859_1)),
              ISO_8859_1);
        }
      }
    }
  }
}
