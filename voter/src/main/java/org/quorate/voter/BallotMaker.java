package org.quorate.voter;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.quorate.protocol.Credential;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.Parameters;
import org.quorate.voter.Counters.Event;

/** One member's way through the booth: attempts within rounds, for as long as it takes. */
final class BallotMaker {
  private final Parts parts;
  private final Window.Pass pass;
  private final MemberKey key;
  private final Suspicions suspicions;
  private final SealerSearch search;

  /** Waits until this process has the CPU for another voter. */
  BallotMaker(Parts parts, Credential credential) throws InterruptedException {
    this.parts = parts;
    long began = System.nanoTime();
    this.key = parts.curve().admit(credential);
    parts.counters().time(Event.ENTER_US, began);
    this.pass = parts.booth().pass();
    Parameters parameters = parts.manifest().parameters();
    this.suspicions = new Suspicions(parameters.authorities(), parameters.maxStandby());
    this.search = new SealerSearch(parts, key, suspicions, pass);
  }

  /** Returns the first ballot that she finishes, so she never holds two. */
  Prepared make(Future<boolean[]> answers, Observer observer) throws InterruptedException {
    long began = System.nanoTime();
    for (int round = 1; ; round++) {
      Optional<byte[]> ballot = round(answers);
      if (ballot.isPresent()) {
        parts.rounds().succeeded();
        return new Prepared.Ballot(ballot.get());
      }
      parts.counters().count(Event.ROUNDS_FAILED);
      long now = System.nanoTime();
      long resume = now + Timing.afterFailure(round, Duration.ZERO, now - began);
      // Authorities refuse or vanish after the close, and only the board can prove that.
      Optional<Verdict> verdict = parts.board().glance(key.member());
      if (verdict.isPresent()) {
        parts.rounds().succeeded();
        return new Prepared.Refused(verdict.get());
      }
      observer.delayed(search.takeDelay());
      suspicions.newRound();
      TimeUnit.NANOSECONDS.sleep(resume - System.nanoTime());
      for (int looks = 1; !parts.rounds().trySpend(); looks++) {
        parts.counters().count(Event.RETRIES_HELD);
        TimeUnit.NANOSECONDS.sleep(Timing.afterNoToken(looks));
      }
    }
  }

  void abandon() throws InterruptedException {
    try {
      Optional<SealerSearch.Opened> opened = search.open();
      if (opened.isPresent()) {
        new Attempt(parts, suspicions, pass, opened.get())
            .abandon(ThreadLocalRandom.current().nextBoolean());
      }
    } finally {
      pass.leave();
    }
  }

  private Optional<SealerSearch.Opened> open() throws InterruptedException {
    long began = System.nanoTime();
    Optional<SealerSearch.Opened> opened = search.open();
    parts.counters().time(Event.OPEN_US, began);
    return opened;
  }

  private Optional<byte[]> round(Future<boolean[]> answers) throws InterruptedException {
    try {
      for (var opened = open(); opened.isPresent(); opened = open()) {
        Optional<byte[]> ballot = new Attempt(parts, suspicions, pass, opened.get()).run(answers);
        if (ballot.isPresent()) {
          return ballot;
        }
      }
      pass.leaveUnserved();
      return Optional.empty();
    } finally {
      pass.leave();
    }
  }
}
