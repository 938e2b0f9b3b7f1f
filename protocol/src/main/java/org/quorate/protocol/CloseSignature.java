package org.quorate.protocol;

import java.time.Instant;
import org.quorate.tlog.TreeHead;

/**
 * One authority's part of a scheduled {@link Close}: it has seen a quorum of the board past this
 * deadline. It counts only in a log that extends the head.
 */
public record CloseSignature(int authority, Instant deadline, TreeHead head, byte[] signature)
    implements AuthoritySignature {

  public static CloseSignature sign(
      Manifest manifest, int authority, AuthoritySecrets secrets, Instant deadline, TreeHead head) {
    byte[] statement = statement(manifest, deadline, head);
    return new CloseSignature(
        authority, deadline, head, secrets.signing().sign(Label.DEADLINE.text(), statement));
  }

  /** Reads one, and checks that its authority signed it for this election. */
  public static CloseSignature decode(Manifest manifest, byte[] bytes) {
    return Reader.whole(Format.CLOSE_SIGNATURE, bytes, in -> read(manifest, in.instant(), in));
  }

  static CloseSignature read(Manifest manifest, Instant deadline, Reader in) {
    CloseSignature read = new CloseSignature(in.u8(), deadline, in.head(), in.signature());
    byte[] statement = statement(manifest, deadline, read.head);
    Signers.verify(manifest, read.authority, Label.DEADLINE, statement, read.signature);
    return read;
  }

  @Override
  public byte[] encode() {
    return write(Writer.of(Format.CLOSE_SIGNATURE).u64(deadline.toEpochMilli())).bytes();
  }

  Writer write(Writer out) {
    return out.u8(authority).head(head).raw(signature);
  }

  /** What an authority or the officer signs, each under a label of its own. */
  static byte[] statement(Manifest manifest, Instant time, TreeHead head) {
    return manifest.statement(new Writer().u64(time.toEpochMilli()).head(head).bytes());
  }
}
