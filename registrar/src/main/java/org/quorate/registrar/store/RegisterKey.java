package org.quorate.registrar.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.macs.SipHash128;
import org.bouncycastle.crypto.params.KeyParameter;
import org.jspecify.annotations.Nullable;
import org.quorate.election.PassphraseKey;
import org.quorate.group.Entropy;

/**
 * What a register's passphrase protects it with: a random key that encrypts each row, and another
 * that hashes the words of the index. Without a passphrase rows are plain. Any thread may use it.
 */
public final class RegisterKey {
  public static final RegisterKey NONE = new RegisterKey(new byte[0], new byte[48]);

  /** Enough that a rare term all but never shares its token with a common one. */
  private static final int TOKEN_DIGITS = 10;

  private static final int SALT_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int ROW_KEY_BYTES = 32;

  /** The salt, and both keys under the passphrase. Empty if there is none. */
  private final byte[] stored;

  private final SecretKeySpec rows;
  private final KeyParameter index;
  private final Queue<Cipher> idle = new ConcurrentLinkedQueue<>();

  private RegisterKey(byte[] stored, byte[] keys) {
    this.stored = stored;
    rows = new SecretKeySpec(keys, 0, ROW_KEY_BYTES, "AES");
    index = new KeyParameter(keys, ROW_KEY_BYTES, keys.length - ROW_KEY_BYTES);
  }

  public static RegisterKey generate(@Nullable String passphrase) {
    if (passphrase == null) {
      return NONE;
    }
    byte[] salt = PassphraseKey.newSalt();
    byte[] keys = Entropy.bytes(48);
    return new RegisterKey(joined(salt, new PassphraseKey(passphrase, salt).seal(keys)), keys);
  }

  /** The key that is stored so. It asks for the passphrase unless that is this key, or none. */
  RegisterKey orUnlocked(byte[] other, Supplier<String> passphrase) {
    if (other.length == 0) {
      return NONE;
    }
    if (Arrays.equals(stored, other)) {
      return this;
    }
    PassphraseKey outer = new PassphraseKey(passphrase.get(), Arrays.copyOf(other, SALT_BYTES));
    return new RegisterKey(other, outer.open(Arrays.copyOfRange(other, SALT_BYTES, other.length)));
  }

  public boolean isLocked() {
    return stored.length > 0;
  }

  byte[] stored() {
    return stored.clone();
  }

  byte[] seal(String kind, List<String> fields) {
    byte[] line = CheckedLines.encode(kind, fields);
    if (!isLocked()) {
      return line;
    }
    byte[] nonce = Entropy.bytes(NONCE_BYTES);
    try {
      return joined(nonce, crypt(Cipher.ENCRYPT_MODE, nonce, line, 0));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  /** The kind and then the fields, or nothing if the row is damaged. */
  List<String> open(byte[] row) {
    if (!isLocked()) {
      return CheckedLines.decode(row);
    }
    try {
      return row.length < NONCE_BYTES
          ? List.of()
          : CheckedLines.decode(crypt(Cipher.DECRYPT_MODE, row, row, NONCE_BYTES));
    } catch (GeneralSecurityException damaged) {
      return List.of();
    }
  }

  private byte[] crypt(int mode, byte[] nonce, byte[] input, int from)
      throws GeneralSecurityException {
    Cipher cipher = idle.poll();
    if (cipher == null) {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    }
    cipher.init(mode, rows, new GCMParameterSpec(128, nonce, 0, NONCE_BYTES));
    byte[] output = cipher.doFinal(input, from, input.length - from);
    idle.add(cipher);
    return output;
  }

  /** The index's token for each term, with spaces between. Two terms may share a token. */
  String tokens(Collection<String> terms) {
    SipHash hash = new SipHash();
    hash.init(index);
    StringBuilder tokens = new StringBuilder();
    for (String term : terms) {
      byte[] bytes = term.getBytes(UTF_8);
      hash.update(bytes, 0, bytes.length);
      tokens.append(HexFormat.of().toHexDigits(hash.doFinal(), TOKEN_DIGITS)).append(' ');
    }
    return tokens.toString();
  }

  /** The unique key of the member with exactly this id. */
  byte[] ofId(String id) {
    SipHash128 hash = new SipHash128();
    hash.init(index);
    byte[] bytes = CheckedLines.body("id", List.of(id));
    hash.update(bytes, 0, bytes.length);
    byte[] unique = new byte[hash.getMacSize()];
    hash.doFinal(unique, 0);
    return unique;
  }

  private static byte[] joined(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }
}
