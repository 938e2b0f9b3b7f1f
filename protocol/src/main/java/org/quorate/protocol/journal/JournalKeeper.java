package org.quorate.protocol.journal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Overloaded;
import org.quorate.base.Require;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.journal.JournalReply.Result;
import org.quorate.tlog.Hash;

/**
 * One authority's copy of one registrar's journal. It is a follower's log in Raft, with the
 * registrar as leader. {@code model/journal.pml} checks these rules:
 *
 * <ol>
 *   <li>A term is granted once, and only if it is above every term granted before.
 *   <li>An append is taken only in the granted term or a later one, and only where it continues the
 *       chain. It replaces a tail that differs, and never one that agrees.
 *   <li>A store that began empty, or is a copy, takes an append only in a term that it has granted
 *       since. It is no witness until it holds a transaction of that term, and so all that was
 *       stored before, or has caught up with the others.
 *   <li>Every change is synced before it is answered.
 * </ol>
 *
 * <p>It has no clock, thread or file, and is not thread-safe.
 */
public final class JournalKeeper {
  /** The record that says that those before it may be an old copy. */
  private static final byte[] COPIED = "copied".getBytes(US_ASCII);

  /** The record that says that it has caught up with the other authorities. */
  private static final byte[] CAUGHT_UP = "caught up".getBytes(US_ASCII);

  private static final long LEAST_ROOM = 64L << 20;
  private static final long ROOM_PER_ROLL_ENTRY = 1024;

  /** Where the claims and transactions go, in order. After a failure the keeper is of no use. */
  public interface Records {
    /** Syncs them, and returns a place for each by which {@link #read} finds it. */
    long[] append(List<byte[]> records);

    byte[] read(long place);
  }

  private record Held(Hash hash, long place) {}

  private final long room;
  private final List<Held> chain = new ArrayList<>();
  private @Nullable TermClaim granted;
  private @Nullable TransactionHeader last;
  private boolean isWitness;
  private boolean awaitsClaim;
  private boolean amends;
  private long used;

  /** An empty one, which takes this many bytes of records. */
  public JournalKeeper(long room) {
    this.room = room;
  }

  public static long room(Definition definition) {
    return Math.max(LEAST_ROOM, ROOM_PER_ROLL_ENTRY * definition.rollSize());
  }

  /**
   * How many authorities grant a term, and store a transaction. Any two such sets meet, and voting
   * needs as many.
   */
  public static int quorum(Definition definition) {
    int threshold = definition.threshold();
    return Math.max(threshold, definition.authorities().size() - threshold + 1);
  }

  /** Takes back a record that it wrote, or throws IllegalArgumentException. */
  public void replay(byte[] record, long place) {
    used += record.length;
    if (Arrays.equals(record, COPIED) || Arrays.equals(record, CAUGHT_UP)) {
      awaitsClaim = Arrays.equals(record, COPIED);
      isWitness = !awaitsClaim;
      return;
    }
    if (Format.JOURNAL_TERM.begins(record)) {
      awaitsClaim = false;
      granted = TermClaim.decode(record);
      return;
    }
    Transaction transaction = Transaction.claimed(record);
    TransactionHeader header = transaction.header();
    Require.that(continuesChain(header), "a transaction before this one is missing");
    chain.subList((int) header.number() - 1, chain.size()).clear();
    chain.add(new Held(header.hash(), place));
    last = header;
    isWitness |= !awaitsClaim && header.term() == term();
    amends |= !transaction.entries().isEmpty();
  }

  /** Notes that its records are from a copy, and so may lack what it has confirmed. */
  public void wasCopied(Records records) {
    replay(COPIED, records.append(List.of(COPIED))[0]);
  }

  /** How many other witnesses it must hear to catch up. One of them was in any quorum with it. */
  public static int toCatchUp(Definition definition) {
    return definition.authorities().size() - quorum(definition) + 1;
  }

  /**
   * Becomes a witness, unless it is one.
   *
   * @param latest the highest term that {@link #toCatchUp} other witnesses have granted
   * @param newest the newest of their chains, whole
   */
  public void catchUp(TermClaim latest, List<Transaction> newest, Records records) {
    if (isWitness) {
      return;
    }
    List<byte[]> fresh = new ArrayList<>();
    if (last == null
        || TransactionHeader.NEWEST_LAST.compare(newest.getLast().header(), last) > 0) {
      fresh.addAll(lacked(newest));
    }
    if (latest.term() > term()) {
      fresh.add(latest.encode());
    }
    fresh.add(CAUGHT_UP);
    write(fresh, records);
  }

  /** Whether it has ever been given an amendment, which a board may then have logged. */
  public boolean hasAmendments() {
    return amends;
  }

  /** Throws {@link Overloaded}, with nothing changed, if the store has no room. */
  public JournalReply answer(JournalRequest request, Records records) {
    List<Transaction> read = List.of();
    Result result = Result.DONE;
    switch (request) {
      case JournalRequest.Read(long from) -> read = read(from, records);
      case JournalRequest.Claim(TermClaim claim) -> result = claim(claim, records);
      case JournalRequest.Append append -> result = append(append, records);
    }
    return new JournalReply(
        result, isWitness, Optional.ofNullable(granted), Optional.ofNullable(last), read);
  }

  private long term() {
    return granted == null ? 0 : granted.term();
  }

  private Result claim(TermClaim claim, Records records) {
    if (claim.term() <= term()) {
      return Result.SUPERSEDED;
    }
    write(List.of(claim.encode()), records);
    return Result.DONE;
  }

  private Result append(JournalRequest.Append append, Records records) {
    long term = append.claim().term();
    if (term < term()) {
      return Result.SUPERSEDED;
    }
    if (awaitsClaim || (term > term() && !isWitness)) {
      return Result.UNCLAIMED;
    }
    if (!continuesChain(append.transactions().getFirst().header())) {
      return Result.GAP;
    }
    List<byte[]> fresh = new ArrayList<>();
    if (term > term()) {
      fresh.add(append.claim().encode());
    }
    fresh.addAll(lacked(append.transactions()));
    if (!fresh.isEmpty()) {
      write(fresh, records);
    }
    return Result.DONE;
  }

  private List<byte[]> lacked(List<Transaction> linked) {
    return linked.stream()
        .dropWhile(one -> holds(one.header().number(), one.header().hash()))
        .map(Transaction::encode)
        .toList();
  }

  private boolean continuesChain(TransactionHeader header) {
    return header.number() == 1
        ? header.previous().equals(TransactionHeader.START)
        : holds(header.number() - 1, header.previous());
  }

  private boolean holds(long number, Hash hash) {
    return number <= chain.size() && chain.get((int) number - 1).hash().equals(hash);
  }

  private void write(List<byte[]> fresh, Records records) {
    if (used + fresh.stream().mapToLong(record -> record.length).sum() > room) {
      throw new Overloaded("the store of the register's journal");
    }
    long[] places = records.append(fresh);
    for (int i = 0; i < places.length; i++) {
      replay(fresh.get(i), places[i]);
    }
  }

  private List<Transaction> read(long from, Records records) {
    TransactionPage page = new TransactionPage();
    for (long number = from; number >= 1 && number <= chain.size(); number++) {
      if (!page.add(Transaction.claimed(records.read(chain.get((int) number - 1).place())))) {
        break;
      }
    }
    return page.transactions();
  }
}
