package org.quorate.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.authority.counting.Erasure;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.ElectionFolder;
import org.quorate.election.HexFields;
import org.quorate.election.SetUp;
import org.quorate.election.standing.VoteRequest;
import org.quorate.host.VoteFolder.State;

/**
 * When one vote's secrets are erased at a host, and its folder deleted. Only the operator, or an
 * extension in the log, can put erasing off by more than {@link #WAIT_FOR_RESULT}. Whatever orders
 * a step is on disk before the step begins, and each step is safe to repeat.
 */
public final class Ending {
  /** It runs from when a running host first finds erasing overdue, so an outage does not use it. */
  public static final Duration WAIT_FOR_RESULT = Duration.ofDays(30);

  /** A folder that is being deleted has this after its name, and so is no vote's. */
  static final String DELETED = ".deleted";

  /** What the service is to do. */
  enum Step {
    NONE,
    AWAIT_RESULT,
    ERASE,
    ERASE_WITHOUT_RESULT,
    DELETE
  }

  private final VoteFolder vote;
  private final TimeFile overdueSince;
  private final Path eraseOrder;
  private final Path deleteOrder;

  Ending(VoteFolder vote) {
    this.vote = vote;
    overdueSince = new TimeFile(vote.dir.resolve("overdue"));
    eraseOrder = vote.dir.resolve("erase");
    deleteOrder = vote.dir.resolve("delete");
  }

  /** The agreed day, put off by as much as the log has put off the close. */
  public Instant day() throws IOException {
    VoteRequest request = vote.request();
    return request.erases().plus(Duration.between(request.sketch().closes(), vote.closes()));
  }

  /** If erasing is overdue, when it will be done with no result. */
  public Optional<Instant> lastDay() throws IOException {
    Instant day = day();
    return vote.state() == State.RUNNING
        ? overdueSince
            .read()
            .filter(since -> !since.isBefore(day))
            .map(it -> it.plus(WAIT_FOR_RESULT))
        : Optional.empty();
  }

  Step due(Instant now) throws IOException {
    VoteRequest request = vote.request();
    State state = vote.state();
    if (Files.exists(vote.erased)) {
      // Its request is refused from its close, so a replay cannot bring it back.
      boolean isForgotten = !vote.isSetUp() && now.isAfter(day().plus(WAIT_FOR_RESULT));
      return isForgotten || Files.exists(deleteOrder) ? Step.DELETE : Step.NONE;
    }
    if (state == State.WITHDRAWN || Files.exists(eraseOrder)) {
      return Step.ERASE_WITHOUT_RESULT;
    }
    boolean canRun = vote.isSetUp() || SetUp.isDefined(vote.election);
    if (now.isBefore(canRun ? day() : request.sketch().closes())) {
      return Step.NONE;
    }
    if (state != State.RUNNING || !request.authorities().contains(vote.self)) {
      return Step.ERASE;
    }
    if (lastDay().isEmpty()) {
      overdueSince.write(now);
    }
    return now.isBefore(lastDay().orElseThrow()) ? Step.AWAIT_RESULT : Step.ERASE_WITHOUT_RESULT;
  }

  /** The operator's word to wait for a result afresh. Returns the new last day. */
  public Instant keep(Instant now) throws IOException {
    Require.that(lastDay().isPresent(), "the erasing of that vote is not overdue.");
    Require.that(!Files.exists(eraseOrder), "that vote's secrets are being erased.");
    overdueSince.write(now);
    return now.plus(WAIT_FOR_RESULT);
  }

  /** The operator's word to erase now, with or without a result. The service carries it out. */
  public void orderErasing() throws IOException {
    PendingFile.replace(eraseOrder, new byte[0]);
  }

  /** The operator's word to delete the record too. The service carries it out. */
  public void orderDeleting(Instant now) throws IOException {
    Require.that(Files.exists(vote.erased), "its secrets must be erased first.");
    Require.that(
        now.isAfter(vote.closes()),
        "it is kept until its closing time, so that it cannot be asked for again.");
    PendingFile.replace(deleteOrder, new byte[0]);
  }

  /**
   * Its authority must be stopped.
   *
   * @throws IllegalStateException if a result is needed, and the counter's folder shows none
   */
  void erase(boolean needsResult) throws IOException {
    if (!needsResult || !vote.isSetUp()) {
      // So that neither `keep` nor a clock that is set back can stop it halfway.
      orderErasing();
    }
    if (!vote.isSetUp()) {
      for (Path keys : List.of(vote.authorityKeys, vote.replicaKeys)) {
        if (Files.exists(keys)) {
          HexFields.scrub(keys, () -> PendingFile.delete(keys));
        }
      }
      PendingFile.delete(vote.partOfRoll);
      deleteAll(vote.election);
    } else if (Files.exists(vote.authorityKeys)) {
      Erasure.erase(
          ElectionFolder.open(vote.election),
          vote.authorityKeys,
          vote.authorityData,
          !needsResult,
          List.of());
    }
    PendingFile.replace(vote.erased, new byte[0]);
  }

  /** Whether erasing has been decided on, so that the set-up must go no further. */
  boolean hasBegun() {
    return Files.exists(eraseOrder) || Files.exists(vote.erased);
  }

  /** Its nodes must be stopped. */
  void delete() throws IOException {
    Path aside = vote.dir.resolveSibling(vote.id() + DELETED);
    deleteAll(aside);
    PendingFile.rename(vote.dir, aside);
    deleteAll(aside);
  }

  static void deleteAll(Path folder) throws IOException {
    try (Stream<Path> all = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
      for (Path file : all.toList().reversed()) {
        Files.delete(file);
      }
    }
  }
}
