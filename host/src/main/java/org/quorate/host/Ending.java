package org.quorate.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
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
 * When one vote's secrets are erased at a host, and its folder deleted. An authority that has
 * signed the manifest erases only with a final result, or at its operator's word. Whatever orders a
 * step is on disk before the step begins, and each step is safe to repeat.
 */
public final class Ending {
  /** From the day of erasing until a request that came to nothing is deleted. */
  private static final Duration REQUEST_KEPT = Duration.ofDays(30);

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
  private final Path eraseOrder;
  private final Path deleteOrder;

  Ending(VoteFolder vote) {
    this.vote = vote;
    eraseOrder = vote.dir.resolve("erase");
    deleteOrder = vote.dir.resolve("delete");
  }

  /** The agreed day, put off by as much as the log has put off the close. */
  public Instant day() throws IOException {
    VoteRequest request = vote.request();
    return request.erases().plus(Duration.between(request.sketch().closes(), vote.closes()));
  }

  /** Whether its secrets outlive their day, since the count may still need them. */
  boolean isOverdue(Instant now) throws IOException {
    return due(now) == Step.AWAIT_RESULT;
  }

  Step due(Instant now) throws IOException {
    VoteRequest request = vote.request();
    State state = vote.state();
    if (Files.exists(vote.erased)) {
      // Its request is refused from its close, so a replay cannot bring it back.
      boolean isForgotten = !vote.isSetUp() && now.isAfter(day().plus(REQUEST_KEPT));
      return isForgotten || Files.exists(deleteOrder) ? Step.DELETE : Step.NONE;
    }
    if (state == State.WITHDRAWN || Files.exists(eraseOrder)) {
      return Step.ERASE_WITHOUT_RESULT;
    }
    boolean canRun = vote.isSetUp() || SetUp.isDefined(vote.election);
    if (now.isBefore(canRun ? day() : request.sketch().closes())) {
      return Step.NONE;
    }
    return state != State.COUNTED && hasSigned() ? Step.AWAIT_RESULT : Step.ERASE;
  }

  /** Members can then vote, and the count may need this authority, even if it was never started. */
  private boolean hasSigned() throws IOException {
    int number = vote.request().authorities().indexOf(vote.self) + 1;
    return number > 0
        && (vote.isSetUp() || Files.exists(vote.election.resolve(SetUp.signatureName(number))));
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
      // So that a clock that is set back cannot stop it halfway.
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
