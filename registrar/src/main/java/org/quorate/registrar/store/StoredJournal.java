package org.quorate.registrar.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.journal.JournalCache;
import org.quorate.boardclient.journal.JournalWriter;
import org.quorate.group.Entropy;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.journal.Contents;
import org.quorate.protocol.journal.JournalKey;
import org.quorate.protocol.journal.Transaction;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.registrar.store.TransactionRows.Totals;

/**
 * A register's journal at the authorities, of which its file is a cache. Use it only in a turn.
 *
 * <ol>
 *   <li>The file commits a line only once a threshold of authorities have stored it. The lines of
 *       an earlier release's file are the one exception, and are stored before any other.
 *   <li>A change is stored only right after the lines on which it was planned. If another copy has
 *       written meanwhile, it is {@link Overtaken}.
 *   <li>The journal lists every entry that the file keeps, in the log's order.
 * </ol>
 */
final class StoredJournal implements JournalCache {
  /** Another copy of the register has changed the journal, so a plan must be made again. */
  static final class Overtaken extends IOException {
    Overtaken() {
      super("another copy of the registrar's file keeps changing the roll. Run this again.");
    }
  }

  private interface Step {
    void by(JournalWriter writer) throws IOException;
  }

  private static final int CLAIMS = 3;

  private final Path path;
  private final Manifest manifest;
  private final Network network;
  private final Duration patience;
  private @Nullable JournalWriter writer;
  private @Nullable JournalKey sealing;
  private @Nullable RegisterTurn current;

  /** The file's last transaction when this last claimed or wrote. */
  private byte[] ownLast = new byte[0];

  /** The change whose lines the file has, and has not committed. */
  private @Nullable Long storing;

  private ListedEntries listed = new ListedEntries();
  private long listedUpTo;
  private byte[] listedLast = new byte[0];

  StoredJournal(Path path, Manifest manifest, Network network, Duration patience) {
    this.path = path;
    this.manifest = manifest;
    this.network = network;
    this.patience = patience;
  }

  private RegisterTurn turn() {
    return requireNonNull(current);
  }

  private TransactionRows rows() {
    return new TransactionRows(turn().tables);
  }

  private synchronized void in(RegisterTurn turn, Step step) throws IOException {
    current = turn;
    try {
      if (writer == null) {
        Credential own = RegisterFormat.key(turn.tables.head, manifest);
        MemberKey key = MemberKey.derive(manifest, List.of(own)).getFirst();
        sealing = new JournalKey(manifest, key, own.secret());
        writer =
            new JournalWriter(
                manifest, network, key, own.secret(), this, InstantSource.system(), patience);
      }
      step.by(writer);
    } finally {
      current = null;
    }
  }

  /** Fetches what the file lacks. As a rule it writes nothing at the authorities. */
  void refresh(RegisterTurn turn) throws IOException {
    in(turn, JournalWriter::refresh);
  }

  /** The same, and makes this process the journal's writer. */
  void claim(RegisterTurn turn) throws IOException {
    in(turn, this::claim);
  }

  /** Claims the journal again if another process has written to this file, or none has yet. */
  void claimUnlessWriter(RegisterTurn turn) throws IOException {
    in(
        turn,
        writer -> {
          if (ownLast.length == 0 || !Arrays.equals(ownLast, last())) {
            claim(writer);
          }
        });
  }

  /** The same as {@link #claim}, also if the authorities have lost the journal. */
  void refill(RegisterTurn turn, Set<Integer> without) throws IOException {
    in(
        turn,
        writer -> {
          writer.refill(without);
          ownLast = last();
        });
  }

  private void claim(JournalWriter writer) throws IOException {
    try {
      writer.claim();
    } catch (JournalWriter.Superseded byAnother) {
      throw new Overtaken();
    }
    ownLast = last();
  }

  private byte[] last() throws IOException {
    return lastIn(turn());
  }

  private static byte[] lastIn(RegisterTurn turn) throws IOException {
    TransactionRows rows = new TransactionRows(turn.tables);
    long size = rows.totals().transactions();
    return size == 0 ? new byte[0] : rows.bytes(size);
  }

  /**
   * Has the authorities store the file's lines that they lack, as one change. Call it in the
   * transaction that wrote them.
   */
  void store(RegisterTurn turn, Collection<Amendment> aboutToPost) throws IOException {
    in(
        turn,
        writer -> {
          long change = ByteBuffer.wrap(Entropy.bytes(Long.BYTES)).getLong();
          storing = change;
          try {
            for (int claims = 0; rows().totals().lines() < turn.tables.journalLength(); claims++) {
              try {
                append(writer, change, aboutToPost);
              } catch (JournalWriter.Superseded byAnother) {
                if (claims == CLAIMS) {
                  throw new Overtaken();
                }
                // This finds the change stored after all, or another copy's, or neither.
                claim(writer);
              }
            }
          } catch (IOException | RuntimeException e) {
            // The file is rolled back, so the next write must fetch what this one saw.
            ownLast = new byte[0];
            throw e;
          } finally {
            storing = null;
          }
        });
  }

  private void append(JournalWriter writer, long change, Collection<Amendment> aboutToPost)
      throws IOException {
    List<List<String>> lines = turn().tables.lines(rows().totals().lines(), Long.MAX_VALUE);
    List<ListedEntries.Update> updates =
        lines.stream().allMatch(StoredJournal::isTheDesks)
            ? List.of()
            : listed().toward(turn().journal, aboutToPost);
    List<JournalPart> parts = JournalPart.of(change, lines, updates.size());
    // The updates ride in the last parts, so that as a rule they count only if the lines do.
    int first = parts.size() - updates.size();
    for (JournalPart part : parts) {
      ListedEntries.Update update =
          part.index() < first ? ListedEntries.Update.NONE : updates.get(part.index() - first);
      writer.append(new Contents(update.entries(), update.refused(), part.encode()));
    }
    ownLast = last();
  }

  private static boolean isTheDesks(List<String> line) {
    return line.getFirst().equals(ChangeJournal.DESK);
  }

  private ListedEntries listed() throws IOException {
    long size = size();
    if (listedUpTo > size
        || (listedUpTo > 0 && !Arrays.equals(listedLast, transaction(listedUpTo)))) {
      listed = new ListedEntries();
      listedUpTo = 0;
    }
    while (listedUpTo < size) {
      byte[] next = transaction(listedUpTo + 1);
      Contents contents = contentsOf(next);
      listed.take(contents.refused(), contents.entries());
      listedLast = next;
      listedUpTo++;
    }
    return listed;
  }

  private Contents contentsOf(byte[] transaction) {
    return Transaction.claimed(transaction).open(requireNonNull(sealing));
  }

  @Override
  public long size() throws IOException {
    return rows().totals().transactions();
  }

  @Override
  public byte[] transaction(long number) throws IOException {
    return rows().bytes(number);
  }

  @Override
  public void add(List<JournalCache.Stored> next) throws IOException {
    turn()
        .transaction(
            () -> {
              for (JournalCache.Stored one : next) {
                add(one);
              }
            });
  }

  private void add(JournalCache.Stored next) throws IOException {
    Totals before = rows().totals();
    long lines = before.lines();
    long fetched = before.fetched();
    byte[] sealed = next.contents().lines();
    JournalPart part = sealed.length == 0 ? null : JournalPart.decode(sealed);
    if (part != null && part.isLast()) {
      if (storing == null) {
        List<List<String>> change = JournalPart.linesIn(partsUpTo(part, next.number()));
        take(change, lines);
        lines += change.size();
        fetched += change.stream().allMatch(StoredJournal::isTheDesks) ? 0 : 1;
      } else if (storing == part.change() && lines < turn().tables.journalLength()) {
        lines = turn().tables.journalLength();
      } else {
        throw new Overtaken();
      }
    }
    rows()
        .add(
            next.transaction(),
            new Totals(next.number(), lines, fetched, before.size() + next.transaction().length));
  }

  /** One writer appends all the parts of a change in a row, and begins again after any claim. */
  private List<JournalPart> partsUpTo(JournalPart last, long number) throws IOException {
    List<JournalPart> parts = new ArrayList<>();
    for (long earlier = number - last.index(); earlier < number; earlier++) {
      parts.add(JournalPart.decode(contentsOf(transaction(earlier)).lines()));
    }
    parts.add(last);
    return parts;
  }

  /** A copy that an earlier release left may have some of these lines already. */
  private void take(List<List<String>> lines, long after) throws IOException {
    List<List<String>> own = turn().tables.lines(after, after + lines.size());
    if (!own.equals(lines.subList(0, own.size()))) {
      throw new IllegalStateException(
          path
              + " has changes from an earlier release that the authorities' journal lacks. Use the copy that was upgraded first, or a backup of that.");
    }
    for (List<String> line : lines.subList(own.size(), lines.size())) {
      turn().apply(line.getFirst(), line.subList(1, line.size()));
    }
  }

  synchronized boolean hasClaimed() {
    return ownLast.length > 0;
  }

  /** Gives slow authorities a moment to take what they lack. */
  synchronized void finish(RegisterTurn turn) throws IOException {
    boolean isWriter = Arrays.equals(ownLast, lastIn(turn));
    ownLast = new byte[0];
    if (isWriter) {
      in(turn, JournalWriter::close);
    }
  }
}
