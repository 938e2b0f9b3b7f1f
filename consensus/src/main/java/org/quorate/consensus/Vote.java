package org.quorate.consensus;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;

/** The sender's signed vote in one round. */
public record Vote(Kind kind, BlockId subject, byte[] signature) implements Message {
  /** What a vote says. */
  public enum Kind {
    /** This is a leader's valid proposal, and the voter backs no other in its round. */
    NOTARIZE(0),
    /** Skip this round: Simplex's vote for the dummy block. */
    NULLIFY(1),
    /** This block is notarized, and the voter will never nullify its round. */
    FINALIZE(2);

    private static final List<Kind> BY_CODE = List.of(values());

    final int code;

    Kind(int code) {
      this.code = code;
    }

    static Kind read(ByteReader in) {
      return in.oneOf(BY_CODE);
    }
  }

  public Vote {
    checkSubject(kind, subject);
    Require.that(signature.length == Signatures.BYTES, "a signature has 64 bytes");
  }

  public static Vote sign(Kind kind, BlockId subject, Signatures signatures) {
    return new Vote(kind, subject, signatures.sign(statement(kind, subject)));
  }

  /** Returns the bytes that a vote's signature covers. */
  public static byte[] statement(Kind kind, BlockId subject) {
    ByteWriter out = new ByteWriter().u8(kind.code);
    subject.write(out);
    return out.bytes();
  }

  static void checkSubject(Kind kind, BlockId subject) {
    Require.that(
        (kind == Kind.NULLIFY) == subject.digest().equals(Digest.ZERO),
        "nullify votes, and no others, name the dummy block");
  }

  @Override
  public void write(ByteWriter out) {
    out.raw(statement(kind, subject)).raw(signature);
  }

  static Vote read(ByteReader in) {
    return new Vote(Kind.read(in), BlockId.read(in), in.raw(Signatures.BYTES));
  }
}
