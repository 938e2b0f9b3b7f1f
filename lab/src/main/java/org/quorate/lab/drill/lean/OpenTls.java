package org.quorate.lab.drill.lean;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;

/**
 * A TLS 1.3 client (RFC 8446) with no curve arithmetic, whose traffic anybody can read. Its X25519
 * key is the base point, so the shared secret is the server's own public key. It believes any
 * certificate. A server's half of the handshake is as for any client.
 */
final class OpenTls {
  /** What it tells its owner. */
  interface Listener {
    void send(byte[] bytes);

    /** The handshake's last message has been sent. */
    void established();

    void received(byte[] plain, int count);
  }

  static final int HYBRID = 0x11ec;
  static final int X25519 = 0x001d;

  private static final int HEADER = 5;
  private static final int HASH_BYTES = 32;
  private static final int KEY_BYTES = 16;
  private static final int MOST_PLAIN = 16_384;

  private static final int CHANGE_CIPHER = 20;
  private static final int HANDSHAKE = 22;
  private static final int DATA = 23;
  private static final int SERVER_HELLO = 2;
  private static final int FINISHED = 20;
  private static final int KEY_SHARE = 51;

  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] BASE_POINT = Arrays.copyOf(new byte[] {9}, HASH_BYTES);
  private static final byte[] NOTHING = {};
  private static final byte[] EMPTY_HASH = Primitives.own().sha256.digest();
  private static final byte[] ZEROS = new byte[HASH_BYTES];
  private static final byte[] FIRST_SALT = salt(Primitives.own().hmac(ZEROS, ZEROS));

  /** Groups, signature schemes, h2, TLS 1.3 and key exchange modes. */
  private static final byte[] FIXED_EXTENSIONS =
      HEX.parseHex(
          "000a000c000a11ec001d001700180019"
              + "000d00140012040308040401050308050501080606010807"
              + "001000050003026832"
              + "002b0003020304"
              + "002d00020101");

  private final Listener listener;
  private final OpenKem kem = OpenKem.any();
  private final Inbox records = new Inbox(HEADER, 3, 2);
  private final Inbox messages = new Inbox(4, 1, 3);
  private @Nullable MessageDigest transcript = Primitives.copy(Primitives.own().sha256);
  private byte[] handshakeSecret = NOTHING;
  private byte[] ownSecret = NOTHING;
  private @Nullable Keys reading;
  private @Nullable Keys writing;

  /** Sends its hello. */
  OpenTls(String serverName, Listener listener) {
    this.listener = listener;
    byte[] hello = hello(serverName);
    remember(hello, 0, hello.length);
    listener.send(new ByteWriter().u8(HANDSHAKE).u16(0x0301).u16(hello.length).raw(hello).bytes());
  }

  private byte[] hello(String serverName) {
    byte[] name = serverName.getBytes(US_ASCII);
    int hybrid = OpenKem.KEY_BYTES + HASH_BYTES;
    int shares = 4 + hybrid + 4 + HASH_BYTES;
    ByteWriter extensions = new ByteWriter(2048).u16(0).u16(name.length + 5).u16(name.length + 3);
    extensions.u8(0).u16(name.length).raw(name).raw(FIXED_EXTENSIONS);
    extensions.u16(KEY_SHARE).u16(shares + 2).u16(shares);
    extensions.u16(HYBRID).u16(hybrid).raw(kem.publicKey()).raw(BASE_POINT);
    byte[] all = extensions.u16(X25519).u16(HASH_BYTES).raw(BASE_POINT).bytes();
    byte[] random = new byte[HASH_BYTES];
    ThreadLocalRandom.current().nextBytes(random);
    ByteWriter body = new ByteWriter(2048).u16(0x0303).raw(random).u8(HASH_BYTES).raw(random);
    // TLS_AES_128_GCM_SHA256, and no compression.
    return message(1, body.u16(2).u16(0x1301).u8(1).u8(0).u16(all.length).raw(all).bytes());
  }

  /**
   * Takes the first {@code count} of these bytes from the server.
   *
   * @throws IllegalArgumentException on an alert, and on anything that it does not understand
   */
  void receive(byte[] bytes, int count) {
    records.add(bytes, count, this::record);
  }

  /** Call it once the connection is established. */
  void write(byte[] plain) {
    for (int at = 0; at < plain.length; at += MOST_PLAIN) {
      send(DATA, plain, at, Math.min(MOST_PLAIN, plain.length - at));
    }
  }

  private void record(byte[] bytes, int from, int to) {
    if (bytes[from] == HANDSHAKE && reading == null) {
      messages.add(Arrays.copyOfRange(bytes, from + HEADER, to), to - from - HEADER, this::take);
    } else if (bytes[from] == DATA && reading != null) {
      byte[] plain =
          Primitives.own().open(reading.key, reading.nextNonce(), bytes, from, HEADER, to);
      int type = plain.length - 1;
      while (type >= 0 && plain[type] == 0) {
        type--;
      }
      if (type >= 0 && plain[type] == HANDSHAKE) {
        messages.add(plain, type, this::take);
      } else if (type >= 0 && plain[type] == DATA && transcript == null) {
        listener.received(plain, type);
      } else {
        throw new Malformed("the connection was closed");
      }
    } else if (bytes[from] != CHANGE_CIPHER) {
      throw new Malformed("the connection was closed");
    }
  }

  /** A handshake message. Those after the handshake are tickets, of which it has no use. */
  private void take(byte[] bytes, int from, int to) {
    if (transcript == null) {
      return;
    }
    remember(bytes, from, to);
    if (bytes[from] == SERVER_HELLO) {
      handshakeSecret = Primitives.own().hmac(FIRST_SALT, sharedSecret(bytes, from, to));
      byte[] hash = transcriptHash();
      ownSecret = expand(handshakeSecret, "c hs traffic", hash, HASH_BYTES);
      writing = new Keys(ownSecret);
      reading = new Keys(expand(handshakeSecret, "s hs traffic", hash, HASH_BYTES));
    } else if (bytes[from] == FINISHED && reading != null) {
      finish(transcriptHash());
    }
  }

  private void finish(byte[] hash) {
    Primitives own = Primitives.own();
    byte[] finished =
        message(FINISHED, own.hmac(expand(ownSecret, "finished", NOTHING, HASH_BYTES), hash));
    listener.send(new byte[] {CHANGE_CIPHER, 3, 3, 0, 1, 1});
    send(HANDSHAKE, finished, 0, finished.length);
    byte[] master = own.hmac(salt(handshakeSecret), ZEROS);
    writing = new Keys(expand(master, "c ap traffic", hash, HASH_BYTES));
    reading = new Keys(expand(master, "s ap traffic", hash, HASH_BYTES));
    transcript = null;
    listener.established();
  }

  private byte[] sharedSecret(byte[] hello, int from, int to) {
    int sessionId = from + 4 + 2 + HASH_BYTES;
    int at = sessionId < to ? sessionId + 1 + Byte.toUnsignedInt(hello[sessionId]) + 5 : to;
    for (int end; at + 4 <= to; at = end) {
      end = at + 4 + Inbox.number(hello, at + 2, 2);
      int share = at + 8;
      if (end <= to && Inbox.number(hello, at, 2) == KEY_SHARE) {
        if (end - share == HASH_BYTES) {
          return Arrays.copyOfRange(hello, share, end);
        }
        if (end - share == OpenKem.CIPHERTEXT_BYTES + HASH_BYTES) {
          byte[] secret = Arrays.copyOf(kem.decapsulate(hello, share), 2 * HASH_BYTES);
          System.arraycopy(hello, end - HASH_BYTES, secret, HASH_BYTES, HASH_BYTES);
          return secret;
        }
      }
    }
    throw new Malformed("the server took neither of the key shares");
  }

  private void remember(byte[] bytes, int from, int to) {
    if (transcript != null) {
      transcript.update(bytes, from, to - from);
    }
  }

  private byte[] transcriptHash() {
    return Primitives.copy(Objects.requireNonNull(transcript)).digest();
  }

  private void send(int type, byte[] plain, int from, int count) {
    if (writing == null) {
      throw new IllegalStateException("there are no keys yet");
    }
    int length = count + 1 + Primitives.TAG_BYTES;
    byte[] record =
        Arrays.copyOf(
            new byte[] {DATA, 3, 3, (byte) (length >> 8), (byte) length}, HEADER + length);
    System.arraycopy(plain, from, record, HEADER, count);
    record[HEADER + count] = (byte) type;
    Primitives.own().seal(writing.key, writing.nextNonce(), record, HEADER);
    listener.send(record);
  }

  private static byte[] message(int type, byte[] body) {
    return new ByteWriter(4 + body.length).u8(type).u8(0).u16(body.length).raw(body).bytes();
  }

  private static byte[] salt(byte[] secret) {
    return expand(secret, "derived", EMPTY_HASH, HASH_BYTES);
  }

  /** HKDF-Expand-Label, for one block at most. */
  private static byte[] expand(byte[] secret, String label, byte[] context, int length) {
    byte[] text = ("tls13 " + label).getBytes(US_ASCII);
    ByteWriter info = new ByteWriter(64).u16(length).u8(text.length).raw(text);
    byte[] block =
        Primitives.own().hmac(secret, info.u8(context.length).raw(context).u8(1).bytes());
    return Arrays.copyOf(block, length);
  }

  /** One direction's. */
  private static final class Keys {
    final SecretKeySpec key;
    private final byte[] iv;
    private int sequence;

    Keys(byte[] secret) {
      key = new SecretKeySpec(expand(secret, "key", NOTHING, KEY_BYTES), "AES");
      iv = expand(secret, "iv", NOTHING, Primitives.NONCE_BYTES);
    }

    byte[] nextNonce() {
      byte[] nonce = iv.clone();
      for (int i = 0; i < Integer.BYTES; i++) {
        nonce[nonce.length - 1 - i] ^= (byte) (sequence >> (Byte.SIZE * i));
      }
      sequence++;
      return nonce;
    }
  }
}
