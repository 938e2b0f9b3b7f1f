package org.quorate.protocol.journal;

import java.security.SecureRandom;
import java.util.Arrays;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.base.Require;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Gcm;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.roll.MemberKey;

/** A registrar's secrets for her journal: one signs it, and the other seals its lines. */
public final class JournalKey {
  /** Sealed lines are a multiple of this, so their size says little of a member's details. */
  private static final int PADDING = 1024;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final JournalAuthor author;
  private final MemberKey signer;
  private final Gcm cipher;

  /**
   * @param secret one that every copy of her register has, and that does not follow from her
   *     signing scalar, which a quantum computer could find
   */
  public JournalKey(Manifest manifest, MemberKey signer, byte[] secret) {
    Definition definition = manifest.definition();
    int registrar = signer.member() - definition.registrarIndex(1) + 1;
    Require.that(
        registrar >= 1 && registrar <= definition.registrars(), "that key is no registrar's");
    this.author = new JournalAuthor(manifest, registrar, signer.signing().verifyingKey());
    this.signer = signer;
    this.cipher = new Gcm(Hashes.hash(Label.JOURNAL_KEY.begin().raw(manifest.statement(secret))));
  }

  public JournalAuthor author() {
    return author;
  }

  byte[] sign(Label label, byte[] bytes) {
    return signer.signing().sign(label.text(), author.manifest().statement(bytes));
  }

  byte[] seal(byte[] lines) {
    if (lines.length == 0) {
      return lines;
    }
    byte[] plain = new ByteWriter().countedBytes(lines).bytes();
    byte[] nonce = new byte[Gcm.NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    byte[] padded = Arrays.copyOf(plain, Math.ceilDiv(plain.length, PADDING) * PADDING);
    return new ByteWriter().raw(nonce).raw(cipher.encrypt(nonce, padded)).bytes();
  }

  byte[] unseal(byte[] sealed) {
    if (sealed.length == 0) {
      return sealed;
    }
    ByteReader in = new ByteReader("sealed lines", sealed);
    byte[] padded =
        cipher
            .decrypt(in.raw(Gcm.NONCE_BYTES), in.raw(in.remaining()))
            .orElseThrow(() -> new Malformed("the journal is sealed under another secret"));
    return new ByteReader("sealed lines", padded).countedBytes(padded.length);
  }

  @Override
  public String toString() {
    return "JournalKey[hidden]";
  }
}
