package org.quorate.boardclient.posting;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.RunningMedian;
import org.quorate.base.Tasks;
import org.quorate.boardclient.posting.BoardAnswer.Kind;
import org.quorate.boardclient.posting.BoardLinks.Link;
import org.quorate.net.Endpoint;
import org.quorate.net.Heartbeats;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/**
 * Carries a sealer's posts until the board has decided each. Thread-safe, and it never blocks.
 *
 * <p>A post is one copy on one of the {@link BoardLinks}. It gets another when that one is refused,
 * when its worker fails its {@link Pulse}, or when it is <em>overtaken</em>: a later post has had
 * its receipt for a while. A stalled board overtakes nothing, so it is sent no more copies. A liar
 * that holds all the posts looks the same, and so one post in each pause is <em>rescued</em> with a
 * copy elsewhere. Its receipt overtakes the rest. A replica that has always been slow needs no
 * rescues, so now and then a post goes elsewhere as a <em>scout</em>.
 *
 * <p>On a board that is far behind, posts overtake each other and pulses fail by chance. So such a
 * <em>spare</em> copy is paid for out of receipts, unless it soon brings a receipt itself. That
 * keeps them few where they do not help.
 */
final class OpenPosts {
  /** A replica holds a post for 10 s before it says 503. */
  private static final Duration TIMEOUT = Duration.ofSeconds(12);

  /** A post that misses a block is passed by less than this, which is no fault. */
  private static final long LEAST_MARGIN_MS = 30;

  private static final double MOST_USUAL_MS = 1000;

  /** The pause between rescues is the wait after which a post is late, and this at least. */
  private static final long LEAST_RESCUE_MS = 300;

  /** After this many posts in a row on one link comes a scout: too few to move the p99. */
  private static final int SCOUT_AFTER = 256;

  /** A ballot that is early is posted again after this, and then twice as long, up to 8 s. */
  private static final long FIRST_SLEEP_MS = 500;

  private static final int MAX_SLEEP_DOUBLINGS = 4;

  /** A sealer saves up for this many spare copies, and this many receipts earn one. */
  private static final int MOST_SPARES = 256;

  private static final double RECEIPTS_PER_SPARE = 16;

  private static final class Post {
    final CompletableFuture<Response> result = new CompletableFuture<>();
    final byte[] ballot;
    final Function<Response, BoardAnswer> check;
    final List<Copy> copies = new ArrayList<>(1);

    /** The copies whose answers count only if f + 1 are alike. */
    final Map<Copy, Kind> verdicts = new HashMap<>(0);

    long lastSentAt;
    int sleeps;
    boolean scout;

    /** The copy whose lateness is not held against its link. */
    @Nullable Copy excused;

    Post(byte[] ballot, Function<Response, BoardAnswer> check) {
      this.ballot = ballot;
      this.check = check;
    }

    boolean mayUse(Link link) {
      return copies.stream().noneMatch(copy -> copy.link().equals(link))
          && verdicts.keySet().stream().noneMatch(copy -> copy.link().equals(link));
    }
  }

  /** {@code knownSize} is the log's size when it was sent, as far as this sealer knew. */
  private record Copy(
      Post post,
      Link link,
      Pulse pulse,
      Heartbeats hold,
      long sentAt,
      long knownSize,
      boolean trial) {}

  private final Network network;
  private final BoardLinks links;
  private final LongSupplier millis;

  /** New ones that wait to leave together. */
  private final List<Post> gathered = new ArrayList<>();

  /** All that are not asleep, in the order in which they were last sent. */
  private final SequencedSet<Post> awake = new LinkedHashSet<>();

  /** Those that need a copy, and wait for a link with room. */
  private final SequencedSet<Post> waiting = new LinkedHashSet<>();

  /** The unanswered copies that have not yet been found late, oldest first. */
  private final SequencedSet<Copy> watched = new LinkedHashSet<>();

  /** What is to be done outside the lock. */
  private final Queue<Runnable> effects = new ArrayDeque<>();

  /** The usual wait for a receipt. */
  private final RunningMedian usualMs = new RunningMedian(100, 17 / 16.0, MOST_USUAL_MS);

  private long knownSize;
  private double spares = MOST_SPARES;

  /** When the newest copy that has a receipt was sent: by now, and as of the last look. */
  private long newestServed = Long.MIN_VALUE;

  private long overtakenBefore = Long.MIN_VALUE;

  /** The same for scouts. */
  private long newestScout = Long.MIN_VALUE;

  private long scoutedBefore = Long.MIN_VALUE;

  private @Nullable Link lastLink;
  private int postsInARow;

  private long nextTickAt = Long.MIN_VALUE;
  private long nextLookAt;
  private long nextRescueAt = Long.MIN_VALUE;
  private boolean ticking;

  OpenPosts(Network network, BoardLinks links, LongSupplier millis) {
    this.network = network;
    this.links = links;
    this.millis = millis;
    nextLookAt = millis.getAsLong();
  }

  CompletableFuture<Response> post(byte[] ballot, Function<Response, BoardAnswer> check) {
    Post post = new Post(ballot, check);
    Futures.then(
        post.result,
        (reply, _) -> {
          if (reply == null) {
            step(_ -> withdraw(post));
          }
        });
    step(now -> gather(post, now));
    return post.result;
  }

  private void gather(Post post, long now) {
    gathered.add(post);
    Duration wait = Duration.ofMillis(links.untilDepartureMs());
    if (wait.isZero()) {
      depart(now);
    } else if (gathered.size() == 1) {
      effects.add(() -> network.after(wait, () -> step(this::depart)));
    }
  }

  private void depart(long now) {
    gathered.forEach(post -> wake(post, now));
    gathered.clear();
  }

  Endpoint workerForLookUp() {
    step(_ -> {});
    synchronized (this) {
      return links.forLookUp(millis.getAsLong());
    }
  }

  /** Makes one change under the lock, and then does what follows from it. */
  private void step(LongConsumer change) {
    List<Runnable> due;
    synchronized (this) {
      long now = millis.getAsLong();
      if (now >= nextTickAt) {
        tick(now);
      }
      change.accept(now);
      sendWaiting(now);
      if (!ticking && !awake.isEmpty()) {
        ticking = true;
        Duration wait = Duration.ofMillis(Math.max(0, Math.min(nextTickAt, nextLookAt) - now));
        effects.add(() -> network.after(wait, () -> step(this::woken)));
      }
      due = List.copyOf(effects);
      effects.clear();
    }
    Tasks.runEach(due);
  }

  private void woken(long now) {
    ticking = false;
    if (now >= nextLookAt) {
      nextLookAt = now + marginMs();
      look(now);
    }
  }

  private void tick(long now) {
    nextTickAt = now + Pulse.TICK_MS;
    for (Pulse pulse : links.tick(now)) {
      effects.add(
          () ->
              Futures.then(
                  network.send(pulse.worker(), Request.get(Pulse.PATH), Pulse.TIMEOUT),
                  (reply, _) -> step(then -> pulse.heard(reply, then))));
    }
    if (links.fewAreFailing()) {
      watched.stream().filter(copy -> copy.pulse().isFailing()).toList().forEach(this::giveUpOn);
    }
  }

  /** The copy stays open, since it may yet bring the first receipt. */
  private void giveUpOn(Copy copy) {
    if (spares >= 1) {
      spares--;
      watched.remove(copy);
      waiting.add(copy.post());
    }
  }

  /** Half the usual wait, or down to a quarter where it is mostly distance, which does not vary. */
  private long marginMs() {
    long half = (long) usualMs.value() / 2;
    return Math.max(LEAST_MARGIN_MS, Math.max(half / 2, half - links.usualDistanceMs()));
  }

  private boolean isSlow(Copy copy, long now) {
    return now - copy.sentAt() > usualMs.value() + marginMs();
  }

  private long lateMs() {
    return (long) usualMs.value() + 2 * marginMs();
  }

  private void wake(Post post, long now) {
    if (!post.result.isDone()) {
      post.lastSentAt = now;
      awake.add(post);
      waiting.add(post);
    }
  }

  private void sendWaiting(long now) {
    for (Iterator<Post> each = waiting.iterator(); each.hasNext() && links.anyHasRoom(now); ) {
      Post post = each.next();
      Link other =
          postsInARow < SCOUT_AFTER
              ? null
              : links.next(one -> !one.equals(lastLink) && post.mayUse(one), now);
      Link link = other != null ? other : links.next(post::mayUse, now);
      if (link != null) {
        each.remove();
        post.scout = other != null;
        postsInARow = link.equals(lastLink) ? postsInARow + 1 : 0;
        lastLink = link;
        send(post, link, now);
      }
    }
  }

  private void send(Post post, Link link, long now) {
    if (post.copies.size() > links.faults()) {
      abandon(post.copies.getFirst());
    }
    Pulse pulse = links.take(link);
    Copy copy = new Copy(post, link, pulse, new Heartbeats(), now, knownSize, link.isOnTrial());
    post.copies.add(copy);
    post.lastSentAt = now;
    awake.addLast(post);
    watched.add(copy);
    Endpoint worker = pulse.worker();
    Request request = Request.post("/ballots", post.ballot).withHold(copy.hold());
    effects.add(
        () ->
            Futures.then(network.send(worker, request, TIMEOUT), (reply, _) -> heard(copy, reply)));
  }

  private void look(long now) {
    for (Copy copy : List.copyOf(watched)) {
      long waited = now - copy.sentAt();
      boolean overtaken = copy.sentAt() < overtakenBefore && waited > lateMs();
      boolean failedTrial = copy.trial() && isSlow(copy, now);
      if (waited > lateMs() || failedTrial) {
        copy.pulse().deafness().holds(copy.sentAt(), now);
      }
      if (overtaken || copy.sentAt() < scoutedBefore) {
        blameLate(copy, now);
      }
      // So that trying a doubtful link costs its member no more than one usual wait or two.
      if (overtaken || failedTrial) {
        giveUpOn(copy);
      }
    }
    overtakenBefore = newestServed;
    scoutedBefore = newestScout;
    sendWaiting(now);
    rescue(now);
  }

  private void blameLate(Copy copy, long now) {
    if (!copy.pulse().equals(copy.link().pulse()) && copy.pulse().deafness().isSuspect()) {
      return;
    }
    if (copy.equals(copy.post().excused) || links.excuse(copy.link(), copy.sentAt())) {
      copy.post().excused = copy;
    } else {
      links.bench(copy.link(), copy.sentAt(), now);
    }
  }

  private void rescue(long now) {
    long pause = Math.max(LEAST_RESCUE_MS, lateMs());
    if (now >= nextRescueAt && !awake.isEmpty() && now - awake.getFirst().lastSentAt >= pause) {
      Post post = awake.getFirst();
      awake.addLast(post);
      nextRescueAt = now + pause;
      Link link = links.nextAtAll(post::mayUse, now);
      if (link != null) {
        waiting.remove(post);
        send(post, link, now);
      }
    }
  }

  private void heard(Copy copy, @Nullable Response reply) {
    if (reply == null || copy.hold().hasLeft()) {
      step(now -> lost(copy, now));
    } else {
      BoardAnswer answer = copy.post().check.apply(reply);
      step(now -> answered(copy, reply, answer, now));
    }
  }

  private void lost(Copy copy, long now) {
    if (forget(copy)) {
      links.refused(copy.link(), now);
      replace(copy.post());
    }
  }

  private void answered(Copy copy, Response reply, BoardAnswer answer, long now) {
    copy.pulse().deafness().answered(now);
    if (!forget(copy)) {
      return;
    }
    switch (answer.kind()) {
      case PROOF -> served(copy, reply, answer, now);
      case CLOSED, INVALID, EARLY -> judged(copy, reply, answer.kind());
      case BUSY -> links.refused(copy.link(), now);
      case FALSE -> links.bench(copy.link(), copy.sentAt(), now);
    }
    replace(copy.post());
  }

  /** A post needs a new copy unless it has one that is not late. */
  private void replace(Post post) {
    if (awake.contains(post) && post.copies.stream().noneMatch(watched::contains)) {
      waiting.add(post);
    }
  }

  private void served(Copy copy, Response reply, BoardAnswer answer, long now) {
    Post post = copy.post();
    if (copy.trial() && copy.sentAt() < newestServed && isSlow(copy, now)) {
      links.bench(copy.link(), copy.sentAt(), now);
    }
    links.served(copy.link(), copy.sentAt(), answer.position());
    // The proof of an old entry comes at once even from a stalled board, and shows nothing.
    if (answer.position() >= copy.knownSize()) {
      newestServed = Math.max(newestServed, copy.sentAt());
      newestScout = post.scout ? Math.max(newestScout, copy.sentAt()) : newestScout;
      usualMs.add(now - copy.sentAt());
    }
    knownSize = Math.max(knownSize, answer.headSize());
    boolean hasHelped =
        answer.position() >= copy.knownSize()
            && now - copy.sentAt() < MOST_USUAL_MS
            && post.copies.stream().anyMatch(beaten -> beaten.sentAt() < copy.sentAt());
    spares =
        Math.min(
            MOST_SPARES, spares + 1 / RECEIPTS_PER_SPARE + (hasHelped ? post.copies.size() : 0));
    for (Copy beaten : post.copies) {
      // A worker that has failed its pulse is left out for that, and is used once it is well.
      if (beaten.sentAt() < copy.sentAt() && !beaten.pulse().hasFailedSince(beaten.sentAt())) {
        blameLate(beaten, now);
      }
    }
    post.verdicts.keySet().forEach(wrong -> links.bench(wrong.link(), wrong.sentAt(), now));
    finish(post, reply);
  }

  private void judged(Copy copy, Response reply, Kind verdict) {
    Post post = copy.post();
    post.verdicts.put(copy, verdict);
    boolean agreed = Collections.frequency(post.verdicts.values(), verdict) > links.faults();
    if (agreed && verdict != Kind.EARLY) {
      finish(post, reply);
    } else if (agreed || post.verdicts.size() > 2 * links.faults()) {
      // Honest replicas differ while the election changes its state, and will agree later.
      withdraw(post);
      post.verdicts.clear();
      long sleep = FIRST_SLEEP_MS << Math.min(MAX_SLEEP_DOUBLINGS, post.sleeps++);
      effects.add(() -> network.after(Duration.ofMillis(sleep), () -> step(t -> wake(post, t))));
    }
  }

  private void finish(Post post, Response reply) {
    // With a liar's headers her client might reject a true answer.
    effects.add(() -> post.result.complete(Response.bytes(reply.status(), reply.body())));
    withdraw(post);
  }

  private void withdraw(Post post) {
    awake.remove(post);
    waiting.remove(post);
    List.copyOf(post.copies).forEach(this::abandon);
  }

  private void abandon(Copy copy) {
    forget(copy);
    effects.add(copy.hold()::leave);
  }

  /** Tells whether the copy was still open. */
  private boolean forget(Copy copy) {
    boolean open = copy.post().copies.remove(copy);
    if (open) {
      watched.remove(copy);
      links.release(copy.link());
    }
    return open;
  }
}
