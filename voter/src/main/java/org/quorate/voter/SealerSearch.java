package org.quorate.voter;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.Voter.In;
import org.quorate.protocol.VoterSession;
import org.quorate.voter.Counters.Event;
import org.quorate.voter.Mailbox.Letter;
import org.quorate.voter.Observer.Delay;
import org.quorate.wire.Response;

/**
 * Step 1 for one member: finds a sealer that opens a session.
 *
 * <p>She tries sealers in random order. A silent one is not dropped: she asks the next as well and
 * takes whichever answers first, so being slow everywhere costs extra opens and never a restart. At
 * most t opens are in flight, since one of those is with an honest sealer.
 */
final class SealerSearch {

  /** A session and its sealer's reply to the open request. */
  record Opened(VoterSession session, Response reply, long began) {}

  /** A stale cached nonce costs one new signature, and a server's restart one more. */
  private static final int NONCE_RETRIES = 2;

  private final Parts parts;
  private final MemberKey key;
  private final Suspicions suspicions;
  private final Window.Pass pass;
  private final Map<Delay, Integer> heard = new EnumMap<>(Delay.class);
  private int busyReplies;

  SealerSearch(Parts parts, MemberKey key, Suspicions suspicions, Window.Pass pass) {
    this.pass = pass;
    this.parts = parts;
    this.key = key;
    this.suspicions = suspicions;
  }

  /** An open session, or empty when this round has no sealer left. */
  Optional<Opened> open() throws InterruptedException {
    Deque<Integer> sealers = new ArrayDeque<>(suspicions.sealers());
    Mailbox<Opened> mail = new Mailbox<>();
    int threshold = parts.manifest().parameters().threshold();
    BooleanSupplier mayAsk = () -> !sealers.isEmpty() && mail.expected() < threshold;
    long timeout = Timing.AUTHORITY_REQUEST * suspicions.patience();
    long nextStart = System.nanoTime();
    while (!sealers.isEmpty() || mail.expected() > 0) {
      long now = System.nanoTime();
      if (mayAsk.getAsBoolean() && now - nextStart >= 0) {
        pass.enter();
        now = System.nanoTime();
        int sealer = sealers.remove();
        mail.expect(
            sealer,
            parts
                .booth()
                .nonce(sealer, key.member())
                .thenCompose(nonce -> request(sealer, nonce, timeout, NONCE_RETRIES)));
        nextStart =
            now + Math.max(parts.opens().silence(), Timing.NEXT_SEALER * suspicions.patience());
      }
      Letter<Opened> letter = mail.next(mayAsk.getAsBoolean() ? nextStart : now + timeout);
      if (letter == null) {
        continue;
      }
      Opened opened = letter.value();
      if (opened != null && opened.reply().status() == 200) {
        parts.opens().took(letter.arrived() - opened.began());
        return Optional.of(opened);
      }
      suspicions.sealerFailed(letter.from());
      long pause = opened == null ? 0 : pauseAfter(opened.reply());
      if (heard.getOrDefault(Delay.AUTHORITIES_SAY_CLOSED, 0) >= threshold) {
        // An honest one is among them, so she asks the board now and waits for no silent sealer.
        return Optional.empty();
      }
      nextStart = System.nanoTime() + pause;
      if (pause > 0 && mail.expected() == 0) {
        pass.leave();
      }
    }
    TimeUnit.NANOSECONDS.sleep(nextStart - System.nanoTime());
    return Optional.empty();
  }

  /** What enough sealers said in this round to include an honest one; starts the next tally. */
  Delay takeDelay() {
    int threshold = parts.manifest().parameters().threshold();
    Delay delay =
        heard.entrySet().stream()
            .filter(said -> said.getValue() >= threshold)
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(Delay.TOO_FEW_AUTHORITIES);
    heard.clear();
    return delay;
  }

  private long pauseAfter(Response refusal) {
    switch (refusal.status()) {
      case 403 -> heard.merge(Delay.CODE_NOT_RECOGNISED, 1, Integer::sum);
      case 410 -> heard.merge(Delay.AUTHORITIES_SAY_CLOSED, 1, Integer::sum);
      case 425 -> heard.merge(Delay.AUTHORITIES_SAY_EARLY, 1, Integer::sum);
      default -> {}
    }
    if (!Booth.isBusy(refusal)) {
      return 0;
    }
    heard.merge(Delay.AUTHORITIES_BUSY, 1, Integer::sum);
    parts.counters().count(Event.BUSY_SEALERS);
    // The first t - 1 may be faulty, and their hints speak only for themselves.
    boolean overload = ++busyReplies >= parts.manifest().parameters().threshold();
    return Timing.afterBusy(busyReplies, overload ? refusal.retryAfter() : Duration.ZERO);
  }

  private CompletableFuture<Opened> request(int sealer, byte[] nonce, long timeout, int retries) {
    parts.counters().count(Event.OPENS);
    VoterSession session = parts.curve().begin(key, sealer);
    Booth booth = parts.booth();
    long began = System.nanoTime();
    return parts
        .curve()
        .open
        .submit(new In<>(session, nonce))
        .thenCompose(signed -> booth.send(sealer, key.member(), "/open", signed.value(), timeout))
        .thenCompose(
            reply ->
                reply.status() == 409 && retries > 0
                    ? request(
                        sealer,
                        booth.replaceNonce(sealer, key.member(), reply),
                        timeout,
                        retries - 1)
                    : CompletableFuture.completedFuture(new Opened(session, reply, began)));
  }
}
