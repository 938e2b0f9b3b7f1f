package org.quorate.boardclient.health;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.quorate.base.Futures;
import org.quorate.boardclient.health.BoardHealth.Answer;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/**
 * Keeps greeting the replicas, to know which answer, and for which election. One that is not ready
 * counts too, or those that were cut off would wait for each other.
 */
public final class BoardWatch implements AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration WHILE_MISSING = Duration.ofMillis(250);

  private final Network network;
  private final Definition definition;
  private final int self;
  private final IntFunction<CompletableFuture<Response>> greet;
  private final BoardHealth board;

  /** Each replica starts with one, so that it has time for its first. */
  private final Map<Integer, Answer> answers = new ConcurrentHashMap<>();

  private volatile boolean closed;

  /**
   * For a process of a replica, which needs a quorum of them for as long as it runs.
   *
   * @param self the replica whose sequencer is in this process, and counts with no call; or 0
   * @param greet calls some process of a replica
   */
  public BoardWatch(
      Manifest manifest,
      Network network,
      int self,
      IntFunction<CompletableFuture<Response>> greet) {
    this.greet = greet;
    this.network = network;
    this.definition = manifest.definition();
    this.self = self;
    board = new BoardHealth(manifest);
    for (int replica = 1; replica <= definition.replicas().size(); replica++) {
      if (replica != self) {
        answers.put(replica, new Answer(System.nanoTime(), manifest.idHex()));
      }
    }
    answers.keySet().forEach(replica -> network.after(Duration.ZERO, () -> ask(replica)));
  }

  private void ask(int replica) {
    if (closed) {
      return;
    }
    Futures.then(
        greet.apply(replica),
        (response, _) -> {
          String named = response == null ? null : response.headers().get(Routes.ELECTION_HEADER);
          if (named != null) {
            answers.put(replica, new Answer(System.nanoTime(), named));
          }
          if (!closed) {
            board.logChange(health());
          }
          network.after(named == null ? WHILE_MISSING : EVERY, () -> ask(replica));
        });
  }

  public Health health() {
    long reached = board.reached(answers.values()) + (self == 0 ? 0 : 1);
    return board
        .election(answers.values())
        .and(
            reached < definition.quorum()
                ? Health.cutOff(
                    "it reaches %d replicas%s, and a quorum is %d"
                        .formatted(
                            reached, self == 0 ? "" : ", its own included", definition.quorum()))
                : Health.READY);
  }

  @Override
  public void close() {
    closed = true;
  }
}
