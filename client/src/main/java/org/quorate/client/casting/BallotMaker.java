package org.quorate.client.casting;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.quorate.client.casting.ClientTotals.Event;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.protocol.Credential;

/** One member's way to a ballot: round after round of attempts, for as long as it takes. */
final class BallotMaker {
  private final ClientParts parts;
  private final MemberState member;
  private final Consumer<Verdict> onVoted;
  private final AtomicBoolean lookedUp = new AtomicBoolean();

  /**
   * Waits until this process has the CPU for another voter.
   *
   * @param onVoted is told if a look-up finds her earlier ballot while she reads
   */
  BallotMaker(
      ClientParts parts,
      Credential credential,
      Intent intent,
      Observer observer,
      Consumer<Verdict> onVoted)
      throws InterruptedException {
    this.parts = parts;
    this.onVoted = onVoted;
    long began = System.nanoTime();
    member = new MemberState(parts, parts.curve().admit(credential), intent, observer);
    parts.counters().time(Event.ENTER_US, began);
  }

  /** Returns the first ballot that she finishes, so she never holds two. */
  Prepared make() throws InterruptedException {
    long began = System.nanoTime();
    for (int failures = 1; ; failures++) {
      SealerFailover round = new SealerFailover(parts, member, this::lookUp);
      Optional<Attempt.Made> made = run(round);
      if (made.isPresent()) {
        parts.rounds().succeeded();
        if (parts.setting().relay()) {
          parts.posting().mayRelay(made.get());
        }
        return new Prepared.Ballot(made.get().ballot());
      }
      parts.counters().count(Event.ROUNDS_FAILED);
      long now = System.nanoTime();
      long resume = now + RetryTiming.afterFailure(failures, Duration.ZERO, now - began);
      // Authorities refuse or vanish after the close, and only the board can prove that.
      Optional<Verdict> verdict =
          asksBoard(round, failures) ? parts.board().glance(member.index()) : Optional.empty();
      if (verdict.isPresent()) {
        parts.rounds().succeeded();
        return new Prepared.Refused(verdict.get());
      }
      member.observer.delayed(round.delay());
      member.suspicions.newRound();
      TimeUnit.NANOSECONDS.sleep(resume - System.nanoTime());
      for (int looks = 1; !parts.rounds().trySpend(); looks++) {
        parts.counters().count(Event.RETRIES_HELD);
        TimeUnit.NANOSECONDS.sleep(RetryTiming.afterNoToken(looks));
      }
    }
  }

  /** At home a look-up takes several handshakes, which an overloaded election cannot spare. */
  private boolean asksBoard(SealerFailover round, int failures) {
    if (!parts.setting().home()) {
      return failures > 1 || round.delay() != Observer.Delay.AUTHORITIES_BUSY;
    }
    return round.delay() == Observer.Delay.AUTHORITIES_SAY_CLOSED
        || (Integer.bitCount(failures) == 1 && (failures >= 4 || !round.wasSlow()));
  }

  private Optional<Attempt.Made> run(SealerFailover round) throws InterruptedException {
    try {
      Optional<Attempt.Made> made = round.run();
      if (made.isEmpty()) {
        member.place.leaveUnserved();
      }
      return made;
    } finally {
      member.place.leave();
    }
  }

  /** Spares a member at home the questions if she has voted. Nothing waits for this. */
  private void lookUp(Endpoint sealer) {
    if (!parts.setting().home() || member.intent.isCast() || lookedUp.getAndSet(true)) {
      return;
    }
    int index = member.index();
    Thread.startVirtualThread(
        () -> {
          try {
            (parts.setting().relay() ? throughSealer(sealer, index) : parts.board().glance(index))
                .ifPresent(onVoted);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private Optional<Verdict> throughSealer(Endpoint sealer, int index) {
    return parts
        .servers()
        .send(sealer, Request.get("/members/" + index), SessionTiming.REQUEST)
        .handle((reply, _) -> Optional.ofNullable(reply))
        .join()
        .flatMap(reply -> parts.board().proven(index, null, reply));
  }
}
