package org.quorate.voter.terminal;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.quorate.base.Json;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.election.Zones;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.line.CastingLimits;

/** What a member at a terminal is told of the board before she begins. */
public final class BoardNotice {
  private static final Duration PATIENCE = Duration.ofMillis(CastingLimits.GIVE_UP);

  /** A board that has just started late takes less than this to begin its log. */
  private static final Duration SECOND_LOOK = Duration.ofSeconds(1);

  /** It says nothing of whether she has voted. */
  public static final class NotRunning extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public NotRunning() {
      super(
          "the board is not running, so it can neither take a ballot nor show one: its replicas began late with no log,"
              + " or on copied folders. Tell the organiser.");
    }
  }

  /** The current deadline in words, and the extension that the log proves, if any. */
  public record Deadline(String sentence, Optional<Instant> extension) {}

  private BoardNotice() {}

  /**
   * Whether her code is a spare for which a quorum of replicas have no amendment. Fewer could all
   * be liars, or behind.
   */
  public static boolean isInactive(Manifest manifest, Network network, int member) {
    try {
      return member >= manifest.definition().members()
          && new BoardQuery(manifest, network).lacksActivation(member, PATIENCE);
    } catch (IOException interrupted) {
      return false;
    }
  }

  /**
   * The current deadline.
   *
   * @throws NotRunning if more than f replicas are joining, so that there is no quorum
   */
  public static Deadline deadline(Manifest manifest, Network network)
      throws IOException, InterruptedException {
    Definition definition = manifest.definition();
    BoardQuery board = new BoardQuery(manifest, network);
    List<ReplicaStatus> replicas = statuses(board);
    if (areJoining(definition, replicas)) {
      Thread.sleep(SECOND_LOOK);
      replicas = statuses(board);
    }
    if (areJoining(definition, replicas)) {
      throw new NotRunning();
    }
    boolean claimed = replicas.stream().anyMatch(r -> r.deadline().isAfter(definition.closes()));
    Optional<Instant> later = claimed ? board.provenDeadline(PATIENCE) : Optional.empty();
    boolean isSure = replicas.size() >= definition.quorum() && claimed == later.isPresent();
    return new Deadline(
        "The deadline is "
            + Zones.text(later.orElse(definition.closes()), definition.zone())
            + (isSure ? "." : ", unless it was extended: too few replicas answer."),
        later);
  }

  private static List<ReplicaStatus> statuses(BoardQuery board) throws IOException {
    return board.ask(
        Request.get("/status"),
        reply -> Json.read(reply.body(), ReplicaStatus.class),
        board.manifest().definition().quorum(),
        PATIENCE);
  }

  private static boolean areJoining(Definition definition, List<ReplicaStatus> replicas) {
    return replicas.stream().filter(r -> r.state() == Health.State.JOINING).count()
        > definition.faults();
  }
}
