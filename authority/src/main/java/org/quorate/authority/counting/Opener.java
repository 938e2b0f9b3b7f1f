package org.quorate.authority.counting;

import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.Opening;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only code that lets an authority's sums out. Two openings that differ by one ballot would
 * reveal that ballot, so it opens one head, once, and not on a known fork. For the counter's thread
 * alone.
 */
final class Opener {
  private static final Logger LOG = LoggerFactory.getLogger(Opener.class);

  /** The time between posts, each to the next replica, so that a dead one costs only this. */
  private static final Duration REPOST = Duration.ofMillis(400);

  private static final Duration POST_TIMEOUT = Duration.ofSeconds(5);

  private final Authority self;
  private final Clock clock;
  private final Network network;
  private final Supplier<AddressBook> books;
  private final CounterWitnesses witnesses;
  private final CounterWitnesses.Wait wait;
  private final HeadComparer headComparer;
  private final CounterFiles counterFiles;
  private final OpeningConsent consent;

  /** The opening of each part, from the first sight of the close. */
  private List<Opening> prepared = List.of();

  /** Their entries, once the first is on disk. */
  private List<byte[]> signed = List.of();

  /** What an earlier run signed, or else why that cannot be read. */
  private final Optional<byte[]> saved;

  private final @Nullable String damage;
  private volatile boolean logged;
  private int posts;
  private final Interval reposts = new Interval(REPOST);

  Opener(
      Authority self,
      Clock clock,
      Network network,
      CounterWitnesses witnesses,
      HeadComparer headComparer,
      CounterFiles counterFiles) {
    this.self = self;
    this.clock = clock;
    this.network = network;
    this.books = Directory.books(network, self.definition());
    this.witnesses = witnesses;
    this.wait = witnesses.waitForAll();
    this.headComparer = headComparer;
    this.counterFiles = counterFiles;
    this.consent = new OpeningConsent(self, counterFiles);
    this.saved = counterFiles.loadOpening();
    this.damage =
        counterFiles
            .anyOpeningFile()
            .filter(_ -> saved.isEmpty())
            .map(
                file ->
                    "it does not open, since it has opened a log before and cannot read which in "
                        + file)
            .orElse(null);
  }

  OpeningConsent consent() {
    return consent;
  }

  /** Whether the certified log holds this authority's opening of every part. */
  boolean logged() {
    return logged;
  }

  /** In words, while it cannot tell which head it has opened, and so opens none. */
  Optional<String> damage() {
    return logged ? Optional.empty() : Optional.ofNullable(damage);
  }

  /** The size of the log that an earlier run opened, or 0. */
  long openedSize() {
    return saved.map(entry -> decode(entry).closeSize()).orElse(0L);
  }

  /**
   * Takes whichever step towards a logged opening is due. Call it after each round of counting.
   *
   * @throws IOException if a head cannot be compared yet
   * @throws Halt if this authority must never open this log
   */
  void advance(CountedPrefix ledger) throws IOException {
    Count count = ledger.count();
    Count.Closing closing = count.closing().orElse(null);
    if (logged || closing == null) {
      return;
    }
    if (prepared.isEmpty()) {
      prepared = checkedOpenings(count, closing);
    }
    List<Integer> unopened = count.unopened();
    logged = unopened.isEmpty();
    if (logged) {
      LOG.info("this authority's opening of {} ballots is in the log", count.ballots());
      return;
    }
    if (signed.isEmpty()) {
      if (damage != null
          || !isDue(closing)
          || !hasConsent(ledger, closing)
          || !wait.isOver()
          || !seesOneHistory()) {
        return;
      }
      signed = record(count.ownOpenings());
    }
    if (headComparer.fork().isEmpty() && reposts.isDue()) {
      // Its own replica is near, and likeliest to be up when this counter is.
      int own = self.definition().ownReplica(self.number());
      int turn = (own > 0 ? own - 1 : self.number()) + posts++;
      unopened.forEach(part -> post(signed.get(part), turn));
    }
  }

  /**
   * Returns the entries, having made the first durable: it names the head, and is the same bytes
   * after a restart. Any others are then proven anew, which shows nothing more.
   */
  private List<byte[]> record(List<Opening> inLog) {
    if (!Stream.concat(inLog.stream(), saved.map(this::decode).stream())
        .allMatch(earlier -> sameHead(earlier, prepared.getFirst()))) {
      throw new Halt("this authority has opened another head, so it will not open this one");
    }
    List<byte[]> entries = new ArrayList<>();
    prepared.forEach(part -> entries.add(part.sign(self.manifest(), self.secrets())));
    saved
        .filter(entry -> decode(entry).opensTheSameAs(prepared.getFirst()))
        .ifPresent(entry -> entries.set(0, entry));
    counterFiles.saveOpening(entries.getFirst());
    return entries;
  }

  private Opening decode(byte[] entry) {
    return TallyScheme.of(self.manifest()).opening(entry);
  }

  private static List<Opening> checkedOpenings(Count count, Count.Closing closing) {
    try {
      return count.open(closing.size(), closing.root());
    } catch (IllegalStateException e) {
      throw new Halt("this authority's sums do not open its commitments: " + e.getMessage());
    }
  }

  /** The board's word is not enough: a close entry may rest on other people's clocks. */
  private boolean isDue(Count.Closing closing) {
    Close close = Close.decode(self.manifest(), closing.entry());
    Instant deadline =
        close instanceof Close.Scheduled scheduled
            ? scheduled.deadline()
            : self.definition().closes();
    return close.byOfficer() || !clock.instant().isBefore(deadline);
  }

  /** An opening on disk was signed with it. */
  private boolean hasConsent(CountedPrefix ledger, Count.Closing closing) {
    return saved.isPresent() || consent.allows(ledger.rule(), closing.root());
  }

  private boolean seesOneHistory() throws IOException {
    CompletableFuture<Void> answers = witnesses.askOnceMore();
    headComparer.askBoard();
    Futures.awaitAll(List.of(answers), CounterWitnesses.LAST_CALL);
    headComparer.settle();
    return headComparer.fork().isEmpty();
  }

  /** Replies are not trusted. Posting ends when the certified log shows the opening. */
  private void post(byte[] entry, int turn) {
    int replicas = self.definition().replicas().size();
    Endpoint worker = books.get().publicPort(1 + turn % replicas, turn / replicas);
    Futures.then(
        network.send(worker, Request.post("/openings", entry), POST_TIMEOUT),
        (reply, failure) ->
            LOG.debug("posted the opening to {}: {}", worker, reply != null ? reply : failure));
  }

  private static boolean sameHead(Opening a, Opening b) {
    return a.closeSize() == b.closeSize() && Arrays.equals(a.closeRoot(), b.closeRoot());
  }
}
