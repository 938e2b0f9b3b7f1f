package org.quorate.protocol.journal;

import java.util.List;
import java.util.Optional;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.encoding.Format;

/**
 * An authority's answer to a {@link JournalRequest}, and the state of its chain after it.
 *
 * @param isWitness whether a writer has filled this store, so that what it lacks is evidence
 * @param claim the latest that it has granted
 * @param last the end of its chain
 * @param transactions those that were asked for
 */
public record JournalReply(
    Result result,
    boolean isWitness,
    Optional<TermClaim> claim,
    Optional<TransactionHeader> last,
    List<Transaction> transactions) {

  private static final List<Result> RESULTS = List.of(Result.values());

  public enum Result {
    DONE,
    /** It has granted a later term, or this one already. */
    SUPERSEDED,
    /** Its chain lacks the transaction that these follow. */
    GAP,
    /** It is no witness, and needs a new claim. */
    UNCLAIMED
  }

  /** The term that it has granted, or 0. */
  public long term() {
    return claim.map(TermClaim::term).orElse(0L);
  }

  public long size() {
    return last.map(TransactionHeader::number).orElse(0L);
  }

  public byte[] encode() {
    ByteWriter out = Format.JOURNAL_REPLY.writer().u8(RESULTS.indexOf(result)).flag(isWitness);
    out.flag(claim.isPresent());
    claim.ifPresent(one -> out.countedBytes(one.encode()));
    out.flag(last.isPresent());
    last.ifPresent(one -> one.write(out));
    return Transaction.writeAll(transactions, out).bytes();
  }

  /** Reads a reply and checks every signature in it, or throws IllegalArgumentException. */
  public static JournalReply decode(JournalAuthor author, byte[] bytes) {
    JournalReply reply =
        Format.JOURNAL_REPLY.read(
            bytes,
            in ->
                new JournalReply(
                    in.oneOf(RESULTS),
                    in.flag(),
                    in.flag() ? Optional.of(TermClaim.read(in)) : Optional.empty(),
                    in.flag() ? Optional.of(TransactionHeader.read(in)) : Optional.empty(),
                    Transaction.readAll(in)));
    reply.claim.ifPresent(one -> one.verify(author));
    reply.last.ifPresent(one -> one.verify(author));
    reply.transactions.forEach(one -> one.header().verify(author));
    return reply;
  }
}
