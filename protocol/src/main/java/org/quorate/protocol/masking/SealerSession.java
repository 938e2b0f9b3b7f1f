package org.quorate.protocol.masking;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Refusal;

/**
 * One member's session with a sealer. It takes one commit and one response, and lives in memory
 * only. Each step takes its secrets out atomically, so of any racing requests one gets them: nobody
 * ever gets two of k, a test's reply and a seal.
 */
public final class SealerSession {
  /**
   * What the commit takes. The seed gives all of the sealer's random choices but k.
   *
   * @param hiddenSeeds what follows from k
   * @param added what the sealer adds to her X, Y and Z
   * @param n nu H
   */
  public record BeforeCommit(
      Scalar k, Scalar seed, HiddenSeeds hiddenSeeds, List<Point> added, Point n) {}

  /** What the response takes, which each version defines. It has no k. */
  public interface BeforeResponse {
    /** What a test gives in place of a seal. Null unless the election has the device check. */
    default @Nullable Scalar markPart() {
      return null;
    }
  }

  private final SessionName name;
  private final Stock<?> source;
  private volatile boolean announced;
  private @Nullable BeforeCommit beforeCommit;
  private @Nullable BeforeResponse beforeResponse;

  private boolean ended;

  SealerSession(SessionName name, BeforeCommit secrets, Stock<?> source) {
    this.source = source;
    this.name = name;
    beforeCommit = secrets;
  }

  public int member() {
    return name.member();
  }

  /** E. */
  public byte[] id() {
    return name.id().clone();
  }

  public synchronized boolean ended() {
    return ended || source.isForgotten();
  }

  /** Whether it ended with all of its sealer's sessions, through no fault of hers. */
  public synchronized boolean isForgotten() {
    return !ended && source.isForgotten();
  }

  /** Drops the session's secrets, as when it expires or a new one replaces it. */
  public synchronized void end() {
    ended = true;
    beforeCommit = null;
    beforeResponse = null;
  }

  public SessionName name() {
    return name;
  }

  void announce() {
    announced = true;
  }

  /** Refuses a request that is not for this session. */
  void requireOwn(CastingRequest request) {
    if (!announced || source.isForgotten()) {
      throw Refusal.WRONG_STEP.because("the session has not begun, or has ended");
    }
    if (request.member() != name.member()
        || request.recipient() != name.sealer()
        || !Arrays.equals(request.session(), name.id())) {
      throw Refusal.WRONG_STEP.because("the request names another session");
    }
  }

  public synchronized BeforeCommit takeForCommit() {
    BeforeCommit taken = beforeCommit;
    if (taken == null) {
      throw Refusal.WRONG_STEP.because("the session has had its commit, or has ended");
    }
    beforeCommit = null;
    return taken;
  }

  public synchronized void awaitResponse(BeforeResponse secrets) {
    if (ended) {
      throw Refusal.WRONG_STEP.because("the session has ended");
    }
    beforeResponse = secrets;
  }

  /** What the response will take, which stays in the session. */
  public synchronized BeforeResponse awaited() {
    BeforeResponse awaited = beforeResponse;
    if (awaited == null) {
      throw Refusal.WRONG_STEP.because("the session is not waiting for a response");
    }
    return awaited;
  }

  public synchronized BeforeResponse takeForResponse() {
    BeforeResponse taken = awaited();
    end();
    return taken;
  }
}
