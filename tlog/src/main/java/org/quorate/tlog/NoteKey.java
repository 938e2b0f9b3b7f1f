package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.group.Ed25519Verifier.SignedBytes;

/** A named key of c2sp.org/signed-note, and the replica that holds it. */
record NoteKey(String name, Type type, Ed25519PublicKey key, int id, int replica) {
  /** Bytes in a key id. */
  static final int ID_BYTES = Integer.BYTES;

  private static final int TIME_BYTES = Long.BYTES;

  /** The signature types in use, with their identifier bytes. */
  enum Type {
    LOG(0x01),
    COSIGNER(0x04);

    final byte code;

    Type(int code) {
      this.code = (byte) code;
    }
  }

  static NoteKey of(String name, Type type, Ed25519PublicKey key, int replica) {
    requireName(name);
    MessageDigest digest = Sha256.digest();
    digest.update((name + "\n").getBytes(UTF_8));
    digest.update(type.code);
    return new NoteKey(
        name, type, key, ByteBuffer.wrap(digest.digest(key.bytes())).getInt(), replica);
  }

  static void requireName(String name) {
    if (name.isEmpty()
        || name.chars()
            .anyMatch(c -> c < ' ' || c == '+' || c == 0x85 || Character.isSpaceChar(c))) {
      throw new Malformed("a key name must be non-empty, with no space or plus");
    }
  }

  /** The key in the form that a policy file lists. */
  String vkey() {
    byte[] material = key.bytes();
    byte[] typed = ByteBuffer.allocate(1 + material.length).put(type.code).put(material).array();
    return name + "+" + HexFormat.of().toHexDigits(id) + "+" + StrictText.base64(typed);
  }

  /** The line that carries this key's signature in a note. */
  String line(byte[] signature) {
    byte[] tagged =
        ByteBuffer.allocate(ID_BYTES + signature.length).putInt(id).put(signature).array();
    return Note.SIGNATURE_MARK + name + " " + StrictText.base64(tagged) + "\n";
  }

  /**
   * What must hold for the bytes after the key id to be this key's signature on the note text. Null
   * if they cannot be.
   */
  @Nullable SignedBytes signed(String text, byte[] signature) {
    if (type == Type.LOG) {
      return key.signed(text.getBytes(UTF_8), signature);
    }
    long time = signature.length < TIME_BYTES ? -1 : ByteBuffer.wrap(signature).getLong();
    return time < 0
        ? null
        : key.signed(
            cosigned(text, time), Arrays.copyOfRange(signature, TIME_BYTES, signature.length));
  }

  /** A statement's message. Its first line keeps it from being taken for a cosignature. */
  static byte[] stated(String origin, String statement) {
    return ("statement/v1\n" + origin + "\n" + statement).getBytes(UTF_8);
  }

  /** The message that c2sp.org/tlog-cosignature signs. */
  static byte[] cosigned(String text, long unixSeconds) {
    return ("cosignature/v1\ntime " + unixSeconds + "\n" + text).getBytes(UTF_8);
  }
}
