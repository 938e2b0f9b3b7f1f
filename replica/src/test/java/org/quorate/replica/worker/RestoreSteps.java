package org.quorate.replica.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.Progress;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.replica.restoring.ReplicaRestore;
import org.quorate.replica.restoring.TailCopy;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/** The operators' steps in restoring a {@link TestBoard}. */
record RestoreSteps(TestBoard board, int workers, Path folder, Duration patience) {
  /** What the counters hold of the register, and who hears what the restore puts back. */
  private record Journals(UnaryOperator<Network> stores, Consumer<String> say) {}

  private static final Journals NO_REGISTRAR = new Journals(null, _ -> {});

  RestoreSteps(TestBoard board, int workers, Path folder) {
    this(board, workers, folder, TestBoard.PATIENCE);
  }

  /** For a step whose wait for a silent node must run out. */
  RestoreSteps impatient() {
    return new RestoreSteps(board, workers, folder, Duration.ofSeconds(3));
  }

  SignedHead head(int replica) {
    return board.manifest.policy().verify(board.ask(replica, 1, Request.get("/checkpoint")).body());
  }

  /** Copies the files that a reader of the whole log needs, once every replica has that head. */
  Path mirror(String name, long size) throws IOException {
    TestBoard.eventually(
        "their heads have them all",
        () -> IntStream.rangeClosed(1, 4).allMatch(replica -> head(replica).size() == size));
    List<String> paths = new ArrayList<>(List.of("checkpoint"));
    for (int level = Tile.ENTRIES; level < Tile.levels(size); level++) {
      for (long index = 0; index < Tile.count(level, size); index++) {
        paths.add(Tile.at(level, index, size).path());
      }
    }
    Path copy = folder.resolve(name);
    for (String path : paths) {
      PendingFile.replace(copy.resolve(path), board.ask(1, 1, Request.get("/" + path)).body());
    }
    board.election.folder().copyTo(copy);
    return copy;
  }

  /** What {@code mirror --saved} adds to a copy. */
  TreeHead addTail(Path mirror) throws IOException {
    try (PublicRecord replicas = PublicRecord.replicas(board.manifest.definition(), board.client)) {
      return new TailCopy(board.manifest, List.of(), _ -> {}).update(replicas, mirror);
    }
  }

  /** Restores one process. No authority runs, so all are named, with the replicas given. */
  TreeHead restore(int replica, ReplicaPart part, Path data, Path mirror, int era, int... without)
      throws IOException {
    return restore(replica, part, data, mirror.toString(), NO_REGISTRAR, era, List.of(), without);
  }

  /** Restores a spare folder of replica 1 from a web server, with nobody's answer needed. */
  TreeHead restoreFrom(String url) throws IOException {
    return restore(
        1, ReplicaPart.WHOLE, folder.resolve("spare"), url, NO_REGISTRAR, 0, List.of(), 1, 2, 3, 4);
  }

  /** Restores a spare folder of replica 1, on a network that stands in for the authorities. */
  TreeHead restoreWith(
      Path mirror, UnaryOperator<Network> journals, Consumer<String> say, int... without)
      throws IOException {
    Path spare = folder.resolve("spare");
    return restore(
        1,
        ReplicaPart.SEQUENCER,
        spare,
        mirror.toString(),
        new Journals(journals, say),
        0,
        List.of(),
        without);
  }

  /** Restores a spare folder of this replica to the manifest alone. */
  TreeHead restoreWithNoCopy(int replica) throws IOException {
    return restore(
        replica, ReplicaPart.SEQUENCER, folder.resolve("spare"), null, NO_REGISTRAR, 0, List.of());
  }

  /** As if the replica's operator had to fetch the election folder again. */
  void forgetRestores(int replica) throws IOException {
    Files.deleteIfExists(board.election.electionDir().resolve("restored-" + replica));
  }

  /** Restores a spare folder of replica 1, with nobody's answer needed and this one's ignored. */
  TreeHead restoreDisbelieving(int liar, Path mirror) throws IOException {
    Path spare = folder.resolve("spare");
    return restore(
        1,
        ReplicaPart.SEQUENCER,
        spare,
        mirror.toString(),
        NO_REGISTRAR,
        0,
        List.of("replica-" + liar),
        1,
        2,
        3,
        4);
  }

  private TreeHead restore(
      int replica,
      ReplicaPart part,
      Path data,
      String mirror,
      Journals journals,
      int era,
      List<String> disbelieved,
      int... without)
      throws IOException {
    List<String> absent =
        new ArrayList<>(
            Stream.concat(
                    IntStream.rangeClosed(1, 7).mapToObj(j -> "authority-" + j),
                    IntStream.of(without).mapToObj(r -> "replica-" + r))
                .toList());
    if (journals.stores() == null) {
      absent.add("registrar");
    }
    try (PublicRecord copy = mirror == null ? null : PublicRecord.at(mirror);
        Network own = HttpNetwork.node(board.election.replicaKeys(replica).tls(), 1)) {
      return ReplicaRestore.run(
          new ReplicaRestore.Order(
              board.election.folder().dir(), replica, copy, era, journals.say()),
          part,
          data,
          new HeadSurvey(
                  board.manifest,
                  asking(journals.stores() == null ? own : journals.stores().apply(own)),
                  absent,
                  patience)
              .disbelieving(disbelieved),
          Progress.NONE,
          _ -> {});
    }
  }

  /** A short wait must run out only for nodes that are down, so each question ends first. */
  private Network asking(Network own) {
    if (patience.equals(TestBoard.PATIENCE)) {
      return own;
    }
    return new ForwardingNetwork(own) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
        CompletableFuture<Response> reply = super.send(to, request, TestBoard.PATIENCE);
        reply.handle((_, _) -> true).join();
        return reply;
      }
    };
  }

  /** Restores every process of a replica to a new folder. */
  void restore(int replica, Path mirror, int era, int... without) throws IOException {
    for (int part = TestBoard.SEQUENCER; part <= workers; part++) {
      restore(
          replica,
          part == TestBoard.SEQUENCER ? ReplicaPart.SEQUENCER : ReplicaPart.worker(part),
          restored(replica, part),
          mirror,
          era,
          without);
    }
  }

  Path restored(int replica, int part) {
    return folder.resolve("new-" + replica + "-" + part);
  }

  /** Stops these replicas, and puts their new folders in place of the old. */
  void swap(int... replicas) throws IOException {
    for (int replica : replicas) {
      board.stop(replica);
      for (int part = TestBoard.SEQUENCER; part <= workers; part++) {
        Path data = board.data(replica, part);
        if (Files.exists(data)) {
          Files.move(data, Files.createTempDirectory(folder, "old").resolve("data"));
        }
        Files.move(restored(replica, part), data);
      }
    }
  }
}
