package org.quorate.client.reading;

import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.net.Cancel;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.Entry;
import org.quorate.protocol.Manifest;
import org.quorate.tlog.Receipt;

/**
 * Posts many members' ballots for one server, to the workers that it finds quick. It never blocks.
 * It waits for f + 1 replicas at most. If as many have failed and none is still silent, it leaves
 * the rest to the member.
 */
public final class BallotPoster {
  private static final Duration LOOK_UP_TIMEOUT = Duration.ofMillis(400);
  private static final long UNPROVEN = -1;
  private static final Response NO_ANSWER =
      Response.busy(Duration.ofMillis(200), "no replica has answered");

  private final Manifest manifest;
  private final Network network;
  private final WorkerChoice workers;
  private final int replicas;

  public BallotPoster(Manifest manifest, Network network) {
    this.manifest = manifest;
    this.network = network;
    this.workers = WorkerChoice.of(manifest.definition(), network);
    this.replicas = manifest.definition().replicas().size();
  }

  /**
   * A replica's reply to {@code POST /ballots}, or 503. A receipt has been checked. A 410 or a 422
   * comes only when no other replica that it asked had anything better.
   */
  public CompletableFuture<Response> post(int member, byte[] ballot) {
    Posting posting = new Posting(member, ballot);
    posting.askNext();
    return posting.result;
  }

  /** One replica's word on a member, or 503. Its 404 is only a hint, and nothing is checked. */
  public CompletableFuture<Response> lookUp(int member) {
    Request request = Request.get("/hints/" + member);
    return network
        .send(workers.worker(quickReplica(), member), request, LOOK_UP_TIMEOUT)
        .exceptionally(_ -> NO_ANSWER);
  }

  /** A look-up makes no batch, so it need not follow the rota. */
  private int quickReplica() {
    int any = 1 + ThreadLocalRandom.current().nextInt(replicas);
    return workers.isQuick(any) ? any : firstChoice();
  }

  private int firstChoice() {
    return workers.firstChoice(1 + ThreadLocalRandom.current().nextInt(replicas));
  }

  private final class Posting {
    final CompletableFuture<Response> result = new CompletableFuture<>();
    private final int member;
    private final byte[] ballot;
    private final BitSet asked = new BitSet();
    private int unanswered;
    private Response refusal = NO_ANSWER;
    private volatile Cancel timer = () -> {};

    Posting(int member, byte[] ballot) {
      this.member = member;
      this.ballot = ballot;
    }

    synchronized void askNext() {
      timer.cancel();
      int faults = manifest.definition().faults();
      // While it waits for a silent replica, a refusal does not use up a try.
      boolean enough = (unanswered == 0 ? asked.cardinality() : unanswered) > faults;
      if (result.isDone() || enough || asked.cardinality() == replicas) {
        if (unanswered == 0) {
          result.complete(refusal);
        }
        return;
      }
      int replica = nextReplica();
      asked.set(replica);
      unanswered++;
      var post = workers.post(replica, member, Request.post("/ballots", ballot), network);
      watch(post, workers.lookInterval(), workers.silence());
      Futures.then(post.reply(), (reply, _) -> answered(post, reply));
    }

    private int nextReplica() {
      int first = firstChoice();
      int unasked = 0;
      for (int i = 0; i < replicas; i++) {
        int replica = (first - 1 + i) % replicas + 1;
        if (!asked.get(replica)) {
          if (workers.isQuick(replica)) {
            return replica;
          }
          unasked = unasked == 0 ? replica : unasked;
        }
      }
      return unasked;
    }

    private void watch(WorkerChoice.Post post, long wait, long left) {
      timer =
          network.after(
              Duration.ofNanos(Math.min(wait, left)),
              () -> {
                if (result.isDone() || post.reply().isDone()) {
                  return;
                }
                if (wait >= left || post.isOvertaken()) {
                  askNext();
                } else {
                  watch(post, workers.lookInterval() / 2, left - wait);
                }
              });
    }

    private void answered(WorkerChoice.Post post, @Nullable Response reply) {
      if (result.isDone()) {
        return;
      }
      long position = reply == null ? UNPROVEN : provenPosition(reply);
      if (reply != null && position != UNPROVEN) {
        if (reply.status() == 200) {
          post.served(position);
        }
        timer.cancel();
        result.complete(reply);
        return;
      }
      Response said =
          reply != null && (reply.status() == 410 || reply.status() == 422) ? reply : null;
      if (said == null) {
        post.failed();
      }
      synchronized (this) {
        unanswered--;
        refusal = said == null ? refusal : said;
        askNext();
      }
    }

    private long provenPosition(Response reply) {
      try {
        if (reply.status() == 200) {
          return Receipt.verify(reply.body(), ballot, manifest.policy()).index();
        }
        if (reply.status() != 409) {
          return UNPROVEN;
        }
        Proven earlier = Proven.decode(reply.body());
        boolean hers =
            Entry.kind(earlier.entry()) == Entry.Kind.BALLOT
                && Entry.member(earlier.entry()) == member;
        return hers ? earlier.verify(manifest.policy()).index() : UNPROVEN;
      } catch (IllegalArgumentException unproven) {
        return UNPROVEN;
      }
    }
  }
}
