package org.quorate.client.health;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.base.Futures;
import org.quorate.client.health.BoardHealth.Answer;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/**
 * Keeps asking the sequencers' {@code /health}, to know which answer, and for which election. One
 * that is not ready counts too, or those that were cut off would wait for each other.
 */
public final class BoardWatch implements AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration WHILE_MISSING = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Network network;
  private final Definition definition;
  private final int self;
  private final BoardHealth board;

  /** Each replica starts with one, so that it has time for its first. */
  private final Map<Integer, Answer> answers = new ConcurrentHashMap<>();

  private volatile boolean closed;

  private BoardWatch(Manifest manifest, Network network, int self) {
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

  /**
   * For a process of a replica, which needs a quorum of the sequencers for as long as it runs.
   *
   * @param self the replica whose sequencer is in this process, and counts with no call; or 0
   */
  public static BoardWatch ofSequencers(Manifest manifest, Network network, int self) {
    return new BoardWatch(manifest, network, self);
  }

  private void ask(int replica) {
    if (closed) {
      return;
    }
    Definition.Replica listed = definition.replica(replica);
    Endpoint sequencer = new Endpoint(listed.sequencer(), Pin.of(listed.pin()));
    Futures.then(
        network.send(sequencer, Request.get(Routes.HEALTH), TIMEOUT),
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
