package org.quorate.voter;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.quorate.wire.Response;

/**
 * This client's unanswered posts at each replica. The replica that takes a ballot must send it to
 * all the others, so one that many voters prefer is slow. It affects only where a voter posts
 * first.
 */
final class ReplicaLoad {

  /** Unanswered posts that are no sign of load, so that a few voters always get their choice. */
  private static final int SLACK = 4;

  private final AtomicIntegerArray unanswered;

  ReplicaLoad(int replicas) {
    unanswered = new AtomicIntegerArray(replicas + 1);
  }

  /** Whether the preferred replica owes over half as many replies again as the other. */
  boolean shouldYield(int preferred, int other) {
    return unanswered.get(preferred) > unanswered.get(other) * 3 / 2 + SLACK;
  }

  CompletableFuture<Response> track(int replica, CompletableFuture<Response> post) {
    unanswered.incrementAndGet(replica);
    return post.whenComplete((_, _) -> unanswered.decrementAndGet(replica));
  }
}
