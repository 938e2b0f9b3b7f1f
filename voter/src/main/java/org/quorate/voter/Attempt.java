package org.quorate.voter;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.quorate.protocol.Blame;
import org.quorate.protocol.Step;
import org.quorate.protocol.Voter.In;
import org.quorate.protocol.VoterSession;
import org.quorate.voter.Counters.Event;
import org.quorate.voter.Mailbox.Letter;
import org.quorate.wire.Response;

/**
 * Steps 2 to 5 in one open session. An attempt that fails has added to the member's suspicions, so
 * a round always ends.
 */
final class Attempt {

  /** Ends the attempt. The cause is already among her suspicions. */
  private static final class Failed extends Exception {
    Failed() {
      super(null, null, false, false);
    }
  }

  private final Parts parts;
  private final Curve curve;
  private final Suspicions suspicions;
  private final Window.Pass pass;
  private final VoterSession session;
  private final byte[] openReply;

  /** How long enough masks took to arrive: her measure of how slow everything is just now. */
  private long pace;

  private int standbySlots;
  private int clearSlots;

  Attempt(Parts parts, Suspicions suspicions, Window.Pass pass, SealerSearch.Opened opened) {
    this.pass = pass;
    this.parts = parts;
    this.curve = parts.curve();
    this.suspicions = suspicions;
    this.session = opened.session();
    this.openReply = opened.reply().body();
  }

  /** The finished ballot, or empty if she must start again. Needs the answers only at step 3. */
  Optional<byte[]> run(Future<boolean[]> answers) throws InterruptedException {
    try {
      long began = System.nanoTime();
      fillSlots();
      parts.counters().time(Event.MASKS_US, began);
      boolean[] given = Futures.await(answers);
      began = System.nanoTime();
      byte[] commitReply = commit(given);
      byte[] sealReply = askSealer("/respond", step(curve.respond, commitReply));
      byte[] ballot = step(curve.finish, sealReply);
      parts.counters().time(Event.SEAL_US, began);
      parts.counters().count(Event.BALLOTS_MADE);
      parts.counters().add(Event.STANDBY_SLOTS, standbySlots);
      parts.counters().add(Event.CLEAR_SLOTS, clearSlots);
      return Optional.of(ballot);
    } catch (Failed e) {
      parts.counters().count(Event.RESTARTS);
      return Optional.empty();
    }
  }

  /** Takes her masks, commits too if asked, and leaves the session hanging. */
  void abandon(boolean afterCommit) throws InterruptedException {
    try {
      fillSlots();
      if (afterCommit) {
        commit(new boolean[parts.manifest().parameters().questions()]);
      }
    } catch (Failed e) {
      parts.counters().count(Event.RESTARTS);
    }
  }

  private byte[] commit(boolean[] answers) throws InterruptedException, Failed {
    return askSealer("/commit", step(curve.commit, answers));
  }

  private void fillSlots() throws InterruptedException, Failed {
    Map<Integer, byte[]> masks = collectMasks(step(curve.requestMasks, openReply));
    caught(step(curve.takeMasks, masks));
    if (suspicions.tooManyOnStandby()) {
      throw new Failed();
    }
    Set<Integer> standby = suspicions.standby();
    if (!standby.isEmpty()) {
      session.wantStandby(standby);
      List<Integer> clear = parts.board().standby(session.member(), standby, this::takeStandby);
      clearSlots = clear.size();
      standbySlots = standby.size() - clearSlots;
    }
  }

  private Optional<List<Integer>> takeStandby(byte[] proofs) throws InterruptedException {
    Step<List<Integer>> taken = Futures.await(curve.takeStandby.submit(new In<>(session, proofs)));
    return taken.ok() ? Optional.of(taken.value()) : Optional.empty();
  }

  /**
   * Asks every authority that is not on standby. The clock on the last ones starts only when enough
   * others have answered, so general slowness puts nobody on standby.
   */
  private Map<Integer, byte[]> collectMasks(List<byte[]> requests) throws InterruptedException {
    int enough = requests.size() - parts.manifest().parameters().threshold() + 1;
    long timeout = Timing.AUTHORITY_REQUEST * suspicions.patience();
    long leastWait = Timing.LAST_MASKS * suspicions.patience();
    long start = System.nanoTime();
    Mailbox<Response> mail = new Mailbox<>();
    Map<Integer, CompletableFuture<Response>> pending = new HashMap<>();
    Set<Integer> standby = suspicions.standby();
    for (int j = 1; j <= requests.size(); j++) {
      if (!standby.contains(j)) {
        CompletableFuture<Response> reply =
            parts
                .booth()
                .sendUntilServed(j, session.member(), "/mask", requests.get(j - 1), 2 * timeout);
        pending.put(j, reply);
        mail.expect(j, reply);
      }
    }
    Map<Integer, byte[]> masks = new HashMap<>();
    mail.awaitAll(start + leastWait);
    long deadline = start + timeout;
    while (!pending.isEmpty()) {
      Letter<Response> letter = mail.next(deadline);
      if (letter == null) {
        break;
      }
      pending.remove(letter.from());
      Response reply = letter.value();
      if (reply == null || reply.status() != 200) {
        suspicions.maskFailed(letter.from());
        continue;
      }
      masks.put(letter.from(), reply.body());
      if (masks.size() == enough) {
        pace = letter.arrived() - start;
        pass.leaveWithMasks(pace);
        deadline = letter.arrived() + Timing.forLastMasks(pace, suspicions.patience());
      }
    }
    pending.forEach(
        (j, reply) -> {
          reply.cancel(false);
          suspicions.maskFailed(j);
        });
    return masks;
  }

  private byte[] askSealer(String path, byte[] request) throws InterruptedException, Failed {
    long timeout = Timing.forSealer(pace, suspicions.patience());
    Mailbox<Response> mail = new Mailbox<>();
    CompletableFuture<Response> sent =
        parts.booth().sendUntilServed(session.sealer(), session.member(), path, request, timeout);
    mail.expect(session.sealer(), sent);
    Letter<Response> letter = mail.next(System.nanoTime() + timeout);
    Response reply = letter == null ? null : letter.value();
    if (reply == null || reply.status() != 200) {
      sent.cancel(false);
      suspicions.sealerFailed(session.sealer());
      throw new Failed();
    }
    return reply.body();
  }

  private <I, O> O step(Curve.Operation<In<I>, Step<O>> operation, I input)
      throws InterruptedException, Failed {
    Step<O> step = Futures.await(operation.submit(new In<>(session, input)));
    if (step.ok()) {
      return step.value();
    }
    Set<Integer> before = suspicions.standby();
    caught(step.blame());
    if (suspicions.standby().equals(before)) {
      suspicions.sealerFailed(session.sealer());
    }
    throw new Failed();
  }

  private void caught(List<Blame> lies) {
    parts.counters().add(Event.LIES_CAUGHT, lies.size());
    suspicions.caught(lies);
  }
}
