package org.quorate.protocol.roll;

import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;

/**
 * A statement by an election's office, signed with a registrar's key in the roll. Every desk has
 * that key. A note binds nobody, and is never in the log.
 *
 * @param registrar the signer's number, from 1
 */
public record OfficeNote(int registrar, byte[] body) {
  public static final int MAX_BYTES = 8192;

  /** A signature for one use is valid for no other. */
  public enum Use {
    ANNOUNCEMENT(Label.ANNOUNCEMENT),
    EXTENSION_REQUEST(Label.EXTENSION_REQUEST),
    REPORT(Label.REPORT);

    private final Label label;

    Use(Label label) {
      this.label = label;
    }
  }

  /** With the {@code proof} of her key, a reader needs only the manifest. */
  public static byte[] sign(
      Manifest manifest, MemberKey registrar, @Nullable RollProof proof, Use use, byte[] body) {
    int number = registrar.member() == manifest.definition().registrarIndex(1) ? 1 : 2;
    return Format.OFFICE_NOTE
        .writer()
        .u8(number)
        .countedBytes(proof == null ? new byte[0] : proof.encode())
        .countedBytes(body)
        .raw(registrar.signing().sign(use.label.text(), manifest.statement(body)))
        .bytes();
  }

  /**
   * Refuses it unless a registrar of this election has signed it for this use.
   *
   * @param files for a note that has no proof of its key
   */
  public static OfficeNote verify(
      Manifest manifest, @Nullable PublicFiles files, Use use, byte[] bytes) {
    return Format.OFFICE_NOTE.read(
        bytes,
        in -> {
          int number = in.u8();
          Parameters.within(number, 1, manifest.definition().registrars(), "a registrar's number");
          int index = manifest.definition().registrarIndex(number);
          byte[] key = keyAt(index, manifest, files, in.countedBytes(MAX_BYTES));
          byte[] body = in.countedBytes(MAX_BYTES);
          if (!VerifyingKey.decode(key)
              .verifies(use.label.text(), manifest.statement(body), FieldCodec.signature(in))) {
            throw new Malformed("this election's office did not sign it");
          }
          return new OfficeNote(number, body);
        });
  }

  private static byte[] keyAt(
      int index, Manifest manifest, @Nullable PublicFiles files, byte[] proof) {
    if (proof.length == 0 && files != null) {
      return files.rollKey(index);
    }
    RollProof proven = RollProof.decode(proof);
    proven.verify(manifest, index);
    return proven.key();
  }
}
