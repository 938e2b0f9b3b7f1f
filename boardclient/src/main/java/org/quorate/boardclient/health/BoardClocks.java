package org.quorate.boardclient.health;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

/**
 * Finds out whether a quorum of ready replicas is past some time at one and the same moment.
 * Answers gathered over time would not do: clocks that are each wrong in turn would add up.
 *
 * <p>A replica says for how long its clock has been past the time. It counts if that reaches back
 * to when the poll began.
 */
public final class BoardClocks {
  /** Followed by a time in milliseconds. The answer is a number of milliseconds, or 425. */
  public static final String PATH = "/passed/";

  /** How far back a replica remembers its clock, and so the longest that a poll may take. */
  public static final Duration MEMORY = Duration.ofSeconds(3);

  /** Polls overlap, so that a replica that hangs does not hold up the next one. */
  private static final Duration GAP = Duration.ofMillis(150);

  /** The gap once a quorum has been past the time, since their clocks may yet be set right. */
  private static final Duration RECHECK = Duration.ofSeconds(1);

  /**
   * It asks this many of each replica's workers, and others once those have not said for a while.
   */
  private static final int WORKERS_ASKED = 2;

  private static final Duration PATIENCE = Duration.ofMillis(400);

  /** Which of one replica's workers are asked. */
  private static final class Informants {
    private long first = ThreadLocalRandom.current().nextInt(1 << 16);
    private @Nullable Long unansweredSince;

    synchronized List<Endpoint> among(List<Endpoint> all, long now) {
      if (unansweredSince == null) {
        unansweredSince = now;
      } else if (now - unansweredSince > PATIENCE.toNanos()) {
        first += WORKERS_ASKED;
        unansweredSince = now;
      }
      return IntStream.range(0, Math.min(WORKERS_ASKED, all.size()))
          .mapToObj(i -> all.get(Math.floorMod(first + i, all.size())))
          .toList();
    }

    synchronized void answered() {
      unansweredSince = null;
    }
  }

  /** As {@link Network#send}. */
  public interface Sender {
    CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout);
  }

  /** What the replicas said of this time, to a poll that began then. */
  private record Finding(Instant time, long began) {
    /** Whether this, a denial, is newer than a finding that the clocks had passed a time. */
    boolean overturns(Finding past) {
      return began - past.began > 0 && !time.isAfter(past.time);
    }
  }

  private final Definition definition;
  private final Supplier<AddressBook> books;
  private final Sender network;
  private final Map<Integer, Informants> informants = new HashMap<>();
  private long findings;
  private long polledAt = System.nanoTime() - RECHECK.toNanos();

  /** The latest time that a quorum was past, unless a quorum has denied that since. */
  private volatile @Nullable Finding passed;

  /** The latest poll to which more than f replicas said "not yet". */
  private volatile @Nullable Finding denial;

  /** The last to which a quorum did. */
  private @Nullable Finding overturned;

  public BoardClocks(Definition definition, Supplier<AddressBook> books, Sender network) {
    this.definition = definition;
    this.books = books;
    this.network = network;
  }

  /**
   * Whether a poll has shown this time, or a later one, to be past, and no quorum has denied it
   * since.
   */
  public boolean hasPassed(Instant time) {
    Finding latest = passed;
    return latest != null && !latest.time().isBefore(time);
  }

  /** Grows with each poll that finds a quorum past its time, and so while the board has one. */
  public synchronized long findings() {
    return findings;
  }

  /** Takes up what an earlier run had found. */
  public void recallPassed(Instant time) {
    notePassed(new Finding(time, System.nanoTime() - MEMORY.toNanos()));
  }

  /** Whether a recent poll has shown too many replicas short of this time for a quorum past it. */
  public boolean isStillAhead(Instant time) {
    Finding latest = denial;
    return latest != null
        && !latest.time().isAfter(time)
        && System.nanoTime() - latest.began() < MEMORY.toNanos();
  }

  /** Begins a poll, unless one began just now. It does not wait. */
  public synchronized void poll(Instant time) {
    long began = System.nanoTime();
    if (began - polledAt < (hasPassed(time) ? RECHECK : GAP).toNanos()) {
      return;
    }
    polledAt = began;
    Set<Integer> past = ConcurrentHashMap.newKeySet();
    Set<Integer> notYet = ConcurrentHashMap.newKeySet();
    for (int r = 1; r <= definition.replicas().size(); r++) {
      int replica = r;
      Informants asked = informants.computeIfAbsent(r, _ -> new Informants());
      for (Endpoint worker : asked.among(books.get().publicPorts(r), began)) {
        Futures.then(
            network.send(worker, Request.get(PATH + time.toEpochMilli()), MEMORY),
            (reply, _) -> {
              if (reply != null && (reply.status() == 200 || reply.status() == 425)) {
                asked.answered();
              }
              if (reply != null
                  && reachesBack(reply, began)
                  && past.add(replica)
                  && past.size() >= definition.quorum()) {
                notePassed(new Finding(time, began));
              }
              if (reply != null
                  && reply.status() == 425
                  && notYet.add(replica)
                  && notYet.size() > definition.faults()) {
                noteDenied(new Finding(time, began), notYet.size() >= definition.quorum());
              }
            });
      }
    }
  }

  private static boolean reachesBack(Response reply, long began) {
    String millis = reply.status() == 200 ? reply.text().strip() : "";
    return millis.matches("[0-9]{1,18}")
        && Long.parseLong(millis) > TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
  }

  private synchronized void noteDenied(Finding fresh, boolean byQuorum) {
    Finding latest = denial;
    if (latest == null || fresh.began() - latest.began() > 0) {
      denial = fresh;
    }
    // Fewer will not do: f liars and one wrong clock would reopen the voting.
    if (byQuorum) {
      Finding past = passed;
      passed = past != null && fresh.overturns(past) ? null : past;
      overturned = fresh;
    }
  }

  private synchronized void notePassed(Finding fresh) {
    findings++;
    Finding past = passed;
    Finding denied = overturned;
    boolean news =
        past == null
            || fresh.time().isAfter(past.time())
            || (fresh.time().equals(past.time()) && fresh.began() - past.began() > 0);
    if (news && (denied == null || !denied.overturns(fresh))) {
      passed = fresh;
    }
  }
}
