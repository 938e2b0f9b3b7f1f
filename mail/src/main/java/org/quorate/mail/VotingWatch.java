package org.quorate.mail;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.Definition;

/** Keeps a {@link VotingState} up to date from the board, since a mailing can take days. */
public final class VotingWatch implements Supplier<VotingState>, AutoCloseable {
  /** Codes may well go out before the nodes are up. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final int SECONDS_BETWEEN_LOOKS = 5;

  /** The credentials' states are 1.6 MB from each replica at 4.2M members. */
  private static final Duration BETWEEN_CREDENTIALS = Duration.ofSeconds(30);

  private final BoardQuery board;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Consumer<String> warn;
  private volatile VotingState state;
  private boolean answering;
  private Instant credentialsDue = Instant.MIN;

  private VotingWatch(BoardQuery board, Consumer<String> warn) {
    this.warn = warn;
    this.board = board;
    state = VotingState.atStart(board.manifest().definition());
  }

  /** Waits for the board's first answer, and warns if there is none. */
  public static VotingWatch start(BoardQuery board, Consumer<String> warn) throws IOException {
    VotingWatch watch = new VotingWatch(board, warn);
    try {
      watch.look();
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      Definition definition = board.manifest().definition();
      warn.accept(
          "the board did not answer. Until it does, the messages give the first deadline, %s, even if it has been moved, and revoked codes are not left out."
              .formatted(Zones.text(definition.closes(), definition.zone())));
    }
    var _ =
        watch.timer.scheduleWithFixedDelay(
            watch::lookAgain, SECONDS_BETWEEN_LOOKS, SECONDS_BETWEEN_LOOKS, TimeUnit.SECONDS);
    return watch;
  }

  private void lookAgain() {
    try {
      look();
    } catch (IOException | RuntimeException silent) {
      if (answering && !timer.isShutdown()) {
        warn.accept(
            "the board has stopped answering. Until it does, the messages go by what it last said.");
      }
      answering = false;
    }
  }

  private void look() throws IOException {
    var _ = board.highestHead(PATIENCE);
    VotingState old = state;
    Instant deadline =
        board.provenDeadline(PATIENCE).filter(old.deadline()::isBefore).orElse(old.deadline());
    boolean closed = old.closed() || board.closed(PATIENCE).isPresent();
    state = new VotingState(deadline, closed, old.revoked(), old.voted());
    if (!closed && Instant.now().isAfter(credentialsDue)) {
      CredentialStates credentials = CredentialStates.ask(board, PATIENCE);
      state = new VotingState(deadline, false, credentials.revoked(), credentials.voted());
      credentialsDue = Instant.now().plus(BETWEEN_CREDENTIALS);
    }
    answering = true;
  }

  @Override
  public VotingState get() {
    return state;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
