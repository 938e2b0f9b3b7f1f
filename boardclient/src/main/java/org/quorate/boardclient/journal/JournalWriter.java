package org.quorate.boardclient.journal;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.journal.Contents;
import org.quorate.protocol.journal.JournalKeeper;
import org.quorate.protocol.journal.JournalKey;
import org.quorate.protocol.journal.JournalReply;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.journal.TermClaim;
import org.quorate.protocol.journal.Transaction;
import org.quorate.protocol.journal.TransactionHeader;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.tlog.Hash;

/**
 * One process's way to a registrar's journal. {@link JournalKeeper} has the authorities' rules, and
 * these are the writer's:
 *
 * <ol>
 *   <li>It writes only in a term that it has claimed itself, and that a quorum of witnesses has
 *       granted. It also waits a little for the rest.
 *   <li>It adopts the newest chain that any of them shows, and stores one transaction of its own
 *       before it trusts that chain. Only then does it refill the authorities that are empty.
 *   <li>The cache gets a transaction only once a quorum has stored it.
 *   <li>After an append that failed, the term is over.
 * </ol>
 *
 * <p>Not thread-safe.
 */
public final class JournalWriter implements AutoCloseable {
  /** Another process has written. What was being appended may still turn up in the chain. */
  public static final class Superseded extends IOException {
    Superseded() {
      super("another copy of the register is being changed just now. Try again.");
    }
  }

  /** Too few authorities answered. What was being appended may still turn up in the chain. */
  public static final class Unavailable extends IOException {
    Unavailable(String message) {
      super(message);
    }
  }

  /** The authorities have lost the journal, or some of it. {@link #refill} gives it back. */
  public static final class JournalLost extends IOException {
    JournalLost(String what) {
      super(
          what
              + " Start any authority that is down. If that does not help, run `quorate roll"
              + " repost` with the newest copy of the register.");
    }
  }

  /** The cache holds transactions that the authorities' chain has gone on without. */
  public static final class Diverged extends IOException {
    Diverged() {
      super(
          "this copy of the register has changes that the authorities lost, and another copy has"
              + " gone on without them. Use that copy, or the backup that was made at the start.");
    }
  }

  /** A term is a number of seconds, and then random bits, so that no two processes pick one. */
  private static final int RANDOM_BITS = 24;

  private static final int CLAIM_TRIES = 4;
  private static final Duration AT_CLOSE = Duration.ofSeconds(1);

  /** An empty authority is refilled by a new claim, which a liar must not force more often. */
  private static final Duration BETWEEN_REFILLS = Duration.ofSeconds(10);

  private final JournalKey key;
  private final JournalCalls calls;
  private final JournalCache cache;
  private final InstantSource clock;
  private final RandomGenerator random;
  private final int quorum;

  /** What follows the cache in this writer's chain, and is not yet known to be stored. */
  private final List<Transaction> unstored = new ArrayList<>();

  private @Nullable JournalTerm term;
  private long highestTerm;
  private Instant nextRefill = Instant.MIN;

  /**
   * Asks nobody yet.
   *
   * @param secret as for {@link JournalKey}
   * @param patience how long an authority may take to answer
   */
  public JournalWriter(
      Manifest manifest,
      Network network,
      MemberKey registrar,
      byte[] secret,
      JournalCache cache,
      InstantSource clock,
      Duration patience) {
    this(
        new JournalKey(manifest, registrar, secret),
        network,
        cache,
        clock,
        new SecureRandom(),
        patience);
  }

  JournalWriter(
      JournalKey key,
      Network network,
      JournalCache cache,
      InstantSource clock,
      RandomGenerator random,
      Duration patience) {
    this.key = key;
    this.random = random;
    this.calls =
        new JournalCalls(key.author(), network, (request, j) -> request.sign(key, j), patience);
    this.cache = cache;
    this.clock = clock;
    this.quorum = JournalKeeper.quorum(calls.definition());
  }

  /** Brings the cache up to date. It claims a term only if the authorities disagree. */
  public void refresh() throws IOException {
    SortedMap<Integer, JournalReply> replies = probe();
    Optional<TransactionHeader> stored = agreedEnd(replies.values());
    if (stored.isEmpty()) {
      if (cache.size() > 0 || JournalCalls.newest(replies.values()).isPresent()) {
        claim(null);
      }
      return;
    }
    Optional<List<Transaction>> rest =
        isBehindCache(stored) ? Optional.empty() : afterCache(stored.get(), replies);
    if (rest.isPresent()) {
      keep(rest.get());
    } else {
      claim(null);
    }
  }

  /**
   * Brings the cache up to date, and makes this process the writer. If the cache is empty and no
   * authority shows any contents, it begins the journal.
   */
  public void claim() throws IOException {
    JournalTerm held = term;
    if (held != null && held.size() == cache.size() && !held.isSuperseded()) {
      boolean refills = held.leftOneOut() && !clock.instant().isBefore(nextRefill);
      if (!refills
          && agreedEnd(probe().values()).filter(e -> e.term() == held.term()).isPresent()) {
        return;
      }
    }
    claim(null);
  }

  /**
   * As {@link #claim()}, on the registrar's word that the authorities which are empty, and those
   * that she names, held nothing newer than this cache and the others do.
   *
   * @param without the authorities, from 1, that need not answer
   */
  public void refill(Set<Integer> without) throws IOException {
    claim(without);
  }

  /** Returns once a quorum has stored it, and the cache has it. {@link #claim()} comes first. */
  public void append(Contents contents) throws IOException {
    JournalTerm held = term;
    if (held == null || held.size() != cache.size()) {
      throw new Superseded();
    }
    store(held, contents);
  }

  /** Gives slow authorities a moment to take what they lack. */
  @Override
  public void close() throws IOException {
    JournalTerm held = term;
    term = null;
    if (held != null) {
      held.finish(AT_CLOSE);
    }
  }

  private SortedMap<Integer, JournalReply> probe() throws IOException {
    SortedMap<Integer, JournalReply> replies =
        calls.askAll(
            new JournalRequest.Read(0),
            some -> some.size() >= quorum,
            some -> agreedEnd(some).isPresent());
    requireQuorum(replies.size());
    note(replies.values());
    return replies;
  }

  /** The newest end, if a quorum took it in its own term. No later claim can then miss it. */
  private Optional<TransactionHeader> agreedEnd(Collection<JournalReply> replies) {
    return JournalCalls.newest(replies)
        .filter(
            end ->
                replies.stream()
                        .filter(JournalReply::isWitness)
                        .filter(one -> one.term() == end.term() && JournalCalls.endsAt(one, end))
                        .count()
                    >= quorum);
  }

  private void note(Collection<JournalReply> replies) {
    replies.forEach(reply -> highestTerm = Math.max(highestTerm, reply.term()));
  }

  private void claim(@Nullable Set<Integer> without) throws IOException {
    term = null;
    unstored.clear();
    cacheEnd().ifPresent(end -> highestTerm = Math.max(highestTerm, end.term()));
    for (int tries = 1; ; tries++) {
      long second = Math.max(clock.instant().getEpochSecond(), (highestTerm >> RANDOM_BITS) + 1);
      long wanted = (second << RANDOM_BITS) | random.nextInt(1 << RANDOM_BITS);
      highestTerm = wanted;
      TermClaim claim = TermClaim.sign(key, wanted);
      SortedMap<Integer, JournalReply> grants =
          calls.askAll(
              new JournalRequest.Claim(claim),
              some -> without == null && isEnough(some),
              some -> some.stream().anyMatch(reply -> reply.term() > wanted));
      note(grants.values());
      if (highestTerm == wanted) {
        grants.values().removeIf(reply -> reply.result() != JournalReply.Result.DONE);
        List<Transaction> adopted = adopt(grants, without);
        unstored.addAll(adopted);
        var next = new JournalTerm(calls, claim, this::at, cache.size() + adopted.size(), grants);
        store(next, Contents.NONE);
        nextRefill = clock.instant().plus(BETWEEN_REFILLS);
        if (grants.values().stream().anyMatch(grant -> !grant.isWitness())) {
          next.finish(AT_CLOSE);
        }
        return;
      }
      if (tries == CLAIM_TRIES) {
        throw new Superseded();
      }
    }
  }

  private boolean isEnough(Collection<JournalReply> replies) {
    return JournalCalls.witnesses(replies) >= quorum;
  }

  /** What the newest chain has after the cache. */
  private List<Transaction> adopt(Map<Integer, JournalReply> grants, @Nullable Set<Integer> without)
      throws IOException {
    Optional<TransactionHeader> end;
    Optional<List<Transaction>> rest;
    do {
      requireQuorum(grants.size());
      end = JournalCalls.newest(grants.values());
      rest =
          end.isEmpty() || isBehindCache(end)
              ? Optional.of(List.of())
              : afterCache(end.get(), grants);
    } while (rest.isEmpty());
    if (without != null) {
      requireAllBut(without, grants.keySet());
    } else if (isBehindCache(end)) {
      throw new JournalLost("The authorities lack changes that this register has.");
    } else if (!isEnough(grants.values()) && !hasNotBegun(grants.values(), rest.get())) {
      throw new JournalLost(
          "Only %d of the authorities that answered have the register's journal, and %d must."
              .formatted(JournalCalls.witnesses(grants.values()), quorum));
    }
    return rest.get();
  }

  /** A few witnesses of nothing may be all that a first claim reached, or may only be behind. */
  private boolean hasNotBegun(Collection<JournalReply> grants, List<Transaction> chain)
      throws IOException {
    return cache.size() == 0
        && chain.stream().allMatch(Transaction::isEmpty)
        && (JournalCalls.witnesses(grants) == 0 || grants.size() == calls.authorities());
  }

  private boolean isBehindCache(Optional<TransactionHeader> end) throws IOException {
    Optional<TransactionHeader> own = cacheEnd();
    return own.isPresent()
        && (end.isEmpty() || TransactionHeader.NEWEST_LAST.compare(end.get(), own.get()) < 0);
  }

  /** It is empty if no authority gives them. The end is no older than the cache's. */
  private Optional<List<Transaction>> afterCache(
      TransactionHeader end, Map<Integer, JournalReply> replies) throws IOException {
    long size = cache.size();
    Hash own = cacheEnd().map(TransactionHeader::hash).orElse(TransactionHeader.START);
    if (end.number() <= size) {
      if (!end.hash().equals(own)) {
        throw new Diverged();
      }
      return Optional.of(List.of());
    }
    Optional<List<Transaction>> rest = calls.fetch(size + 1, end, replies);
    if (rest.isPresent() && !rest.get().getFirst().header().previous().equals(own)) {
      throw new Diverged();
    }
    return rest;
  }

  private void store(JournalTerm held, Contents contents) throws IOException {
    long size = held.size();
    Hash previous = size == 0 ? TransactionHeader.START : at(size).header().hash();
    unstored.add(Transaction.sign(key, held.term(), size + 1, previous, contents));
    term = null;
    if (!held.store()) {
      if (held.isSuperseded()) {
        throw new Superseded();
      }
      throw tooFew(held.holders());
    }
    keep(unstored);
    unstored.clear();
    term = held;
  }

  private void keep(List<Transaction> stored) throws IOException {
    if (!stored.isEmpty()) {
      cache.add(
          stored.stream()
              .map(
                  one ->
                      new JournalCache.Stored(one.header().number(), one.encode(), one.open(key)))
              .toList());
    }
  }

  private Transaction at(long number) throws IOException {
    long first = unstored.isEmpty() ? Long.MAX_VALUE : unstored.getFirst().header().number();
    return number < first
        ? Transaction.claimed(cache.transaction(number))
        : unstored.get((int) (number - first));
  }

  private Optional<TransactionHeader> cacheEnd() throws IOException {
    long size = cache.size();
    return size == 0
        ? Optional.empty()
        : Optional.of(Transaction.claimed(cache.transaction(size)).header());
  }

  private void requireQuorum(int answered) throws Unavailable {
    if (answered < quorum) {
      throw tooFew(answered);
    }
  }

  private Unavailable tooFew(int answered) {
    return new Unavailable(
        "%d of the %d authorities answered, and the register's journal needs %d. See `quorate status`."
            .formatted(answered, calls.authorities(), quorum));
  }

  private void requireAllBut(Set<Integer> without, Set<Integer> answered) throws Unavailable {
    List<Integer> silent =
        IntStream.rangeClosed(1, calls.authorities())
            .filter(j -> !answered.contains(j))
            .boxed()
            .toList();
    if (!without.containsAll(silent)) {
      throw new Unavailable(
          "an authority that did not answer may hold later changes to the roll. Start it. If it is gone for good, add: --without "
              + silent.stream().map(j -> "authority-" + j).collect(Collectors.joining(",")));
    }
  }
}
