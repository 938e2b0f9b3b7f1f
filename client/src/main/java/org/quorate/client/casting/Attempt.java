package org.quorate.client.casting;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.client.casting.ClientTotals.Event;
import org.quorate.client.casting.SealerLine.NoReply;
import org.quorate.client.casting.SessionTiming.Overdue;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.Step;
import org.quorate.protocol.UnwrapKey;
import org.quorate.protocol.VoterSession;

/**
 * One session at one sealer, from her first request to a signed ballot. It opens as she arrives,
 * commits when she reviews her answers, and responds only once she has pressed Cast. An attempt
 * that fails has added to the member's suspicions, so a round always ends.
 */
final class Attempt {
  /** She has not reached this server yet. */
  static final long NO_HELLO = -1;

  /** Times that a member waits in one server's queue before trying another. */
  private static final int TURNS_IN_QUEUE = 4;

  private static final byte[] NONE = {};

  /** The last reply that the sealer has given. */
  enum Stage {
    STARTED,
    CONNECTED,
    OPENED,
    COMMITTED,
    SEALED
  }

  /** Who is told how the attempt is going. */
  interface Progress {
    void overdue();

    /** Throws if the attempt has been overtaken. */
    void reached(Stage stage) throws InterruptedException;
  }

  sealed interface Ending {}

  /** A ballot that she has checked and signed, and the server that sealed it. */
  record Made(byte[] ballot, Endpoint sealer, long hello) implements Ending {}

  /** Her answers changed after the commit, which she therefore never responds to. */
  record Changed(long hello) implements Ending {}

  /** Her sealer has added servers, so she chooses among them afresh. */
  record MoreServers() implements Ending {}

  record Failed(@Nullable Response refusal) implements Ending {}

  /** Ends the attempt. The cause is already among her suspicions. */
  private static final class Spoiled extends Exception {
    Spoiled() {
      super(null, null, false, false);
    }
  }

  private final ClientParts parts;
  private final Parameters parameters;
  private final VoterArithmetic curve;
  private final MemberState member;
  private final Suspicions suspicions;
  private final Progress progress;
  private final SealerLine line;
  private final VoterSession session;

  /** How long her first exchange with this server took: her measure of the link. */
  private long hello;

  private int turns;
  private long queuedAt;
  private long lastTry;
  private byte[] standbyProofs = NONE;
  private int standbySlots;
  private int clearSlots;

  Attempt(ClientParts parts, MemberState member, int sealer, Endpoint server, Progress progress) {
    this.parts = parts;
    this.parameters = parts.manifest().parameters();
    this.curve = parts.curve();
    this.member = member;
    this.suspicions = member.suspicions;
    this.progress = progress;
    this.line = new SealerLine(parts, member, sealer, server, progress::overdue);
    this.session = curve.begin(member.key, sealer);
  }

  /** {@code hedged} if her first request to another sealer is overdue already. */
  Ending run(long knownHello, boolean hedged) throws InterruptedException {
    boolean opened = false;
    try {
      hello = knownHello;
      if (parts.setting().home() && hello == NO_HELLO) {
        int known = parts.servers().of(line.sealer).size();
        sayHello(hedged);
        if (parts.servers().of(line.sealer).size() > known
            && suspicions.mayMoveWithin(line.sealer)) {
          return new MoreServers();
        }
      }
      open();
      opened = true;
      boolean[] answers = awaitMomentToCommit();
      byte[] response = commit(answers);
      return member.intent.awaitCastOf(answers) ? finish(response) : new Changed(hello);
    } catch (NoReply e) {
      suspicions.sealerFailed(line.sealer);
      parts.counters().add(Event.RESTARTS, opened ? 1 : 0);
      return new Failed(e.refusal);
    } catch (Spoiled e) {
      parts.counters().count(Event.RESTARTS);
      return new Failed(null);
    } finally {
      session.end();
    }
  }

  /** Opens the session, and fills what slots she can. */
  private void open() throws InterruptedException, NoReply, Spoiled {
    long began = System.nanoTime();
    boolean home = parts.setting().home();
    MaskOrder order = new MaskOrder(firstWanted(), null);
    UnwrapKey key = home || order.needsRelay(line.sealer) ? curve.drawKey() : null;
    order = new MaskOrder(order.wanted(), key == null ? null : key.wrapKey());
    parts.counters().count(Event.OPENS);
    OpenRequest open = new OpenRequest(member.nextStamp(), member.pass(line.sealer), order);
    byte[] reply = queue(line.step("/open", step(curve.open, open)), overdueFor(order));
    hello = hello == NO_HELLO ? line.took() : hello;
    Delivery delivery = decode(CastingRequest.Step.OPEN, reply);
    if (delivery == null) {
      throw sealerFailed();
    }
    var _ = step(curve.takeOpen, delivery.openReply());
    progress.reached(Stage.OPENED);
    parts.counters().time(Event.OPEN_US, began);

    MaskTry masks = fill(key, delivery);
    if (masks.isReported(line.sealer)) {
      // Her sealer is slow, and a new session costs less than three more of its replies.
      throw sealerFailed();
    }
  }

  private void sayHello(boolean hedged) throws InterruptedException, NoReply {
    Overdue overdue = SessionTiming.forHello(parts.setting().roundTrip(), hedged);
    var _ = queue(Request.get("/ready"), overdue);
    if (turns == 0) {
      progress.reached(Stage.CONNECTED);
    }
  }

  /** Sends a request that a busy server may refuse. Waiting here spares it another handshake. */
  private byte[] queue(Request request, Overdue overdue) throws InterruptedException, NoReply {
    while (true) {
      try {
        return line.ask(request, overdue);
      } catch (NoReply e) {
        if (e.refusal == null || !e.refusal.isQueued()) {
          throw e;
        }
        member.queue.queued();
        // A booth's window holds its voters back, and its connections are paid for.
        if (turns == TURNS_IN_QUEUE || (!parts.setting().home() && member.intent.isCast())) {
          throw e;
        }
        awaitTurn(e.refusal);
      } finally {
        if (hello == NO_HELLO && parts.setting().home()) {
          hello = line.took();
        }
      }
    }
  }

  /** The queue may be a lie, so a member who cannot spare the time tries another sealer as well. */
  private void awaitTurn(Response refusal) throws InterruptedException {
    if (turns++ == 0) {
      queuedAt = System.nanoTime();
      progress.reached(Stage.CONNECTED);
    }
    parts.counters().count(Event.BUSY_SEALERS);
    TimeUnit.NANOSECONDS.sleep(Refusals.turn(refusal));
    Instant closes = parts.manifest().definition().closes();
    boolean urgent =
        member.intent.isCast() || Instant.now().plus(SessionTiming.LAST_MINUTES).isAfter(closes);
    if (urgent && System.nanoTime() - queuedAt >= SessionTiming.URGENT_QUEUE) {
      progress.overdue();
    }
  }

  /** Whose masks she wants from the sealer. She asks the others herself. */
  private List<Integer> firstWanted() {
    List<Integer> wanted = new ArrayList<>();
    for (int j = 1; j <= parameters.authorities(); j++) {
      boolean relayed = parts.setting().relay() || parts.servers().needsRelay(j);
      if (j == line.sealer || (relayed && !suspicions.liedInMask(j))) {
        wanted.add(j);
      }
    }
    return wanted;
  }

  private MaskTry fill(@Nullable UnwrapKey key, Delivery delivery)
      throws InterruptedException, Spoiled {
    long began = System.nanoTime();
    standbyProofs = delivery.standby();
    MaskTry masks = new MaskTry(parts, member, session, key);
    boolean enough = masks.fill(delivery, hello);
    parts.counters().time(Event.MASKS_US, began);
    lastTry = System.nanoTime();
    if (!enough) {
      suspicions.tooFewMasks();
      throw new Spoiled();
    }
    return masks;
  }

  /**
   * Returns her answers, at their review if every slot is settled. A commit fixes the slots, so
   * while an authority is missing she holds it back until Cast, and tries that authority again.
   */
  private boolean[] awaitMomentToCommit() throws InterruptedException, NoReply, Spoiled {
    var _ = member.intent.awaitAnswers();
    if (!member.intent.isCast() && mayTryAgain()) {
      UnwrapKey key = curve.drawKey();
      new MaskTry(parts, member, session, key).takeOnly(askAgain(away(), key));
    }
    if (!away().isEmpty()) {
      member.intent.awaitCast();
    }
    if (mayTryAgain()) {
      UnwrapKey key = curve.drawKey();
      List<Integer> all = new ArrayList<>();
      for (int j = 1; j <= parameters.authorities(); j++) {
        all.add(j);
      }
      var _ = fill(key, askAgain(all, key));
    }
    return member.intent.awaitAnswers();
  }

  /** The authorities that have no slot, and may yet give her one. */
  private List<Integer> away() {
    return session.missing().stream().filter(j -> !suspicions.liedInMask(j)).toList();
  }

  private boolean mayTryAgain() {
    return System.nanoTime() - lastTry > SessionTiming.SILENCE_STANDS && !away().isEmpty();
  }

  private Delivery askAgain(List<Integer> wanted, UnwrapKey key)
      throws InterruptedException, NoReply, Spoiled {
    MaskOrder order = new MaskOrder(wanted, key.wrapKey());
    byte[] request =
        step(curve.requestMasks, Map.of(line.sealer, order)).getOrDefault(line.sealer, NONE);
    byte[] reply = line.insist(line.step("/mask", request), overdueFor(order));
    progress.reached(Stage.OPENED);
    Delivery delivery = decode(CastingRequest.Step.MASK, reply);
    return delivery != null ? delivery : new Delivery(NONE, new TreeMap<>(), NONE);
  }

  /** Commits, and returns the response to send when she casts. */
  private byte[] commit(boolean[] answers) throws InterruptedException, NoReply, Spoiled {
    Set<Integer> standby = new TreeSet<>(session.missing());
    if (!standby.isEmpty()) {
      session.wantStandby(standby);
      Optional<List<Integer>> relayed =
          standbyProofs.length == 0 ? Optional.empty() : takeStandby(standbyProofs);
      List<Integer> clear =
          relayed.isPresent()
              ? relayed.get()
              : parts.board().standby(session.member(), standby, this::takeStandby);
      clearSlots = clear.size();
      standbySlots = standby.size() - clearSlots;
    }
    Request request = line.step("/commit", step(curve.commit, answers));
    byte[] reply = line.insist(request, SessionTiming.forSealer(hello));
    // Her first exchange may be minutes old, and the servers busier since.
    hello = Math.max(hello, line.took());
    // Reading the reply now finds any lie while she has time. The response waits for Cast.
    byte[] response = step(curve.respond, reply);
    progress.reached(Stage.COMMITTED);
    return response;
  }

  private Optional<List<Integer>> takeStandby(byte[] proofs) throws InterruptedException {
    Step<List<Integer>> taken = curve.takeStandby.run(session, proofs);
    return taken.ok() ? Optional.of(taken.value()) : Optional.empty();
  }

  private Made finish(byte[] response) throws InterruptedException, NoReply, Spoiled {
    long began = System.nanoTime();
    byte[] reply = line.insist(Request.post("/respond", response), SessionTiming.forSealer(hello));
    byte[] ballot = step(curve.finish, reply);
    progress.reached(Stage.SEALED);
    parts.counters().time(Event.SEAL_US, began);
    parts.counters().count(Event.BALLOTS_MADE);
    parts.counters().add(Event.STANDBY_SLOTS, standbySlots);
    parts.counters().add(Event.CLEAR_SLOTS, clearSlots);
    return new Made(ballot, line.server, hello);
  }

  private Overdue overdueFor(MaskOrder order) {
    long known = Math.max(0, hello);
    return order.needsRelay(line.sealer)
        ? SessionTiming.forRelayed(known)
        : SessionTiming.forSealer(known);
  }

  private @Nullable Delivery decode(CastingRequest.Step step, byte[] reply) {
    try {
      return Delivery.decode(parameters, step, reply);
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  private <I, O> O step(VoterArithmetic.SessionStep<I, O> operation, I input)
      throws InterruptedException, Spoiled {
    Step<O> step = operation.run(session, input);
    if (step.ok()) {
      return step.value();
    }
    parts.counters().add(Event.LIES_CAUGHT, step.blame().size());
    throw suspicions.caught(step.blame()) ? new Spoiled() : sealerFailed();
  }

  private Spoiled sealerFailed() {
    suspicions.sealerFailed(line.sealer);
    return new Spoiled();
  }
}
