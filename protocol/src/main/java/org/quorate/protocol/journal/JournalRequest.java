package org.quorate.protocol.journal;

import java.util.Arrays;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * What a counter is asked about a journal. Each request is signed for one authority, so that no
 * authority can replay to another what it was sent.
 */
public sealed interface JournalRequest {
  /** Where a counter takes them, by POST. */
  String PATH = "/journal";

  /** A request, or a reply, has room for the longest transaction. */
  int MAX_BYTES = Transaction.MAX_BYTES + 1024;

  /** Asks for the transactions from this number on, as many as fit. With 0 it asks for none. */
  record Read(long from) implements JournalRequest {}

  /** Asks the authority to refuse every older term from now on. */
  record Claim(TermClaim claim) implements JournalRequest {}

  /** Linked transactions, none of a later term than the claim. */
  record Append(TermClaim claim, List<Transaction> transactions) implements JournalRequest {}

  /** A read with no signature, which a counter answers only for a node's TLS key. */
  static byte[] unsigned(int registrar, Read read) {
    return body(registrar, read).raw(new byte[Sizes.SIGNATURE]).bytes();
  }

  default byte[] sign(JournalKey key, int authority) {
    ByteWriter out = body(key.author().registrar(), this);
    return out.raw(key.sign(Label.JOURNAL_REQUEST, statement(authority, out.bytes()))).bytes();
  }

  /** The number of the registrar whose journal these bytes ask about. */
  static int registrarIn(byte[] bytes) {
    return Format.JOURNAL_REQUEST.reader(bytes).u8();
  }

  /**
   * Reads a request to this authority, or throws IllegalArgumentException.
   *
   * @param fromNode whether the caller has proven a node's key, and so may read
   */
  static JournalRequest decode(
      JournalAuthor author, int authority, boolean fromNode, byte[] bytes) {
    ByteReader in = Format.JOURNAL_REQUEST.reader(bytes);
    Require.that(in.u8() == author.registrar(), "it is about another registrar's journal");
    int kind = in.oneOf(List.of(0, 1, 2));
    if (kind != 0 || !fromNode) {
      // Before the rest is parsed, so that a stranger costs little.
      ByteReader whole = new ByteReader("journal request", bytes);
      byte[] signed = statement(authority, whole.raw(bytes.length - Sizes.SIGNATURE));
      author.verify(Label.JOURNAL_REQUEST, signed, FieldCodec.signature(whole));
    }
    JournalRequest request =
        switch (kind) {
          case 0 -> new Read(in.u64());
          case 1 -> new Claim(TermClaim.read(in));
          default -> readAppend(in);
        };
    in.rest(FieldCodec::signature);
    return request;
  }

  private static Append readAppend(ByteReader in) {
    Append append = new Append(TermClaim.read(in), Transaction.readAll(in));
    List<Transaction> chain = append.transactions();
    if (chain.isEmpty()
        || !Transaction.areLinked(chain)
        || chain.getLast().header().term() > append.claim().term()) {
      throw in.malformed("its transactions are no part of that term's chain");
    }
    return append;
  }

  private static ByteWriter body(int registrar, JournalRequest request) {
    ByteWriter out = Format.JOURNAL_REQUEST.writer().u8(registrar);
    return switch (request) {
      case Read(long from) -> out.u8(0).u64(from);
      case Claim(TermClaim claim) -> out.u8(1).countedBytes(claim.encode());
      case Append(TermClaim claim, List<Transaction> transactions) ->
          Transaction.writeAll(transactions, out.u8(2).countedBytes(claim.encode()));
    };
  }

  private static byte[] statement(int authority, byte[] body) {
    byte[] statement = Arrays.copyOf(body, body.length + 1);
    statement[body.length] = (byte) authority;
    return statement;
  }
}
