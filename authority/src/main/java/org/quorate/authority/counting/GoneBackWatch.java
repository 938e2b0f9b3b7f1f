package org.quorate.authority.counting;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.base.RepeatedTask;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a board whose log is shorter than the counter's highest head. A quorum signed that head,
 * so within the fault bounds no quorum of ready replicas stays below it. It also notices a board
 * with no ready quorum, whose last replicas still serve their head. Neither board can prove a fork,
 * so it then compares others' heads with the counter's own leaves. It asks only while that head
 * stands still, so it costs nothing under load. Thread-safe.
 */
final class GoneBackWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GoneBackWatch.class);

  /** Also the least age of the head that is compared, by when its signers' workers show it. */
  private static final Duration EVERY = Duration.ofSeconds(2);

  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final BoardQuery board;
  private final Definition definition;
  private final LogMemory memory;
  private final Supplier<Optional<SignedHead>> highest;
  private final Supplier<List<SignedHead>> witnessed;
  private final Runnable onNoQuorum;
  private @Nullable RepeatedTask task;
  private volatile @Nullable String shortfall;
  private volatile @Nullable ForkEvidence fork;

  // The watch's thread alone uses these.
  private long sizeAtLastLook;
  private final Set<TreeHead> compared = new HashSet<>();
  private long comparedAtSize;
  private boolean failing;

  /** {@code witnessed} gives other nodes' heads that the board has not explained. */
  GoneBackWatch(
      BoardQuery board,
      LogMemory memory,
      Supplier<Optional<SignedHead>> highest,
      Supplier<List<SignedHead>> witnessed,
      Runnable onNoQuorum) {
    this.board = board;
    this.definition = board.manifest().definition();
    this.memory = memory;
    this.highest = highest;
    this.witnessed = witnessed;
    this.onNoQuorum = onNoQuorum;
  }

  synchronized void start() {
    sizeAtLastLook = ownSize();
    task =
        new RepeatedTask(
            "gone-back-watch",
            EVERY,
            this::look,
            e -> {
              throw new IllegalStateException("cannot watch for a board that has gone back", e);
            });
  }

  /** In words, while a quorum falls short. */
  Optional<String> shortfall() {
    return Optional.ofNullable(shortfall);
  }

  /** Evidence that a log has gone another way than the saved one. Once present, it stays. */
  Optional<ForkEvidence> fork() {
    return Optional.ofNullable(fork);
  }

  private long ownSize() {
    return highest.get().map(SignedHead::size).orElse(0L);
  }

  private void look() throws IOException, InterruptedException {
    long own = ownSize();
    boolean still = own == sizeAtLastLook;
    sizeAtLastLook = own;
    boolean asks = still && own > 0;
    List<Long> ready = asks ? askAll("/status", GoneBackWatch::servedSize) : List.of();
    if (asks && ready.size() < definition.quorum()) {
      if (!hasQuorumForTheClose()) {
        onNoQuorum.run();
      }
      lookForFork(witnessed.get());
    }
    List<Long> fewer = ready.stream().filter(size -> own > 1 && size < own).toList();
    if (fewer.size() < definition.quorum()) {
      shortfall = null;
      return;
    }
    String found =
        "the board has gone back: it once certified %d entries, and a quorum now shows %d at most"
            .formatted(own, Collections.max(fewer));
    if (shortfall == null) {
      LOG.error("{}. This counter waits until the board has that log again.", found);
    }
    shortfall = found;
    lookForFork(askAll("/checkpoint", reply -> board.manifest().policy().verify(reply.body())));
  }

  /** By the test that the close must pass, which a replica that lacks old ballots passes too. */
  private boolean hasQuorumForTheClose() throws InterruptedException {
    BoardClocks clocks =
        new BoardClocks(
            definition, Directory.books(board.network(), definition), board.network()::send);
    clocks.poll(Instant.EPOCH);
    long began = System.nanoTime();
    while (!clocks.hasPassed(Instant.EPOCH)
        && System.nanoTime() - began < BoardClocks.MEMORY.toNanos()) {
      Thread.sleep(100);
    }
    return clocks.hasPassed(Instant.EPOCH);
  }

  /** It reads all the leaves, so it takes a head that stays once for each that is saved. */
  private void lookForFork(List<SignedHead> heads) {
    long saved = memory.head().map(SignedHead::size).orElse(0L);
    if (saved != comparedAtSize) {
      comparedAtSize = saved;
      compared.clear();
    }
    compared.retainAll(heads.stream().map(SignedHead::head).toList());
    List<SignedHead> fresh = heads.stream().filter(one -> compared.add(one.head())).toList();
    try {
      if (fork == null) {
        fork = memory.conflictWith(fresh).orElse(null);
      }
      failing = false;
    } catch (IOException | UncheckedIOException e) {
      compared.clear();
      if (!failing) {
        LOG.warn("cannot tell yet whether a shorter log is a fork: {}", e.getMessage());
      }
      failing = true;
    }
  }

  private <T> List<T> askAll(String path, Function<Response, T> read) throws IOException {
    return board.ask(Request.get(path), read, definition.replicas().size(), PATIENCE);
  }

  private static long servedSize(Response reply) {
    ReplicaStatus status = Json.read(reply.body(), ReplicaStatus.class);
    Require.that(status.serves(), "the replica does not serve");
    return status.size();
  }

  @Override
  public synchronized void close() {
    if (task != null) {
      task.close();
    }
  }
}
