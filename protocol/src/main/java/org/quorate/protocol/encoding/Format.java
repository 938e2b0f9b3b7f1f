package org.quorate.protocol.encoding;

import java.util.function.Function;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/** Every stored or sent format. Each begins with its version and then its tag. */
public enum Format {
  MANIFEST(0x00, "manifest", 8192),
  BALLOT(0x01, "ballot", 2400),
  CLOSE(0x02, "close entry", 128),
  OPENING(0x03, "opening", 256),
  EXTENSION(0x04, "extension", 512),
  AMENDMENT(0x05, "amendment", 160),
  SIGNED_CLOSE(0x06, "close entry", 512),
  ESCROW_BALLOT(0x07, "ballot", 3500),
  ESCROW_OPENING(0x08, "opening", 1024),
  DEFINITION(0x10, "definition", 8192),
  DRAFT(0x11, "draft manifest", 8192),
  ROLL_PROOF(0x12, "roll proof", 1024),

  EXTENSION_SIGNATURE(0x14, "signature on an extension", 80),
  CLOSE_SIGNATURE(0x15, "signature on a close", 128),
  HOLD(0x16, "hold on the close", 96),
  PAPER_COUNTS(0x17, "paper counts", 1024),
  ENVELOPES(0x18, "list of envelopes", 1024),
  DEPUTYS_PAPER_COUNTS(0x19, "paper counts", 2048),
  APPOINTMENT(0x1a, "appointment of a deputy", 128),
  REQUEST(0x20, "casting request", 1024),
  OPEN_REPLY(0x21, "open reply", 640),
  MASK_REPLY(0x22, "mask reply", 256),
  COMMIT_REPLY(0x23, "commit reply", 192),
  SEAL_REPLY(0x24, "seal reply", 1024),
  DELIVERY(0x25, "delivery", 512),
  OPEN_DELIVERY(0x26, "delivery", 1024),
  RELAY_FRAME(0x27, "relay frame", 8192),
  RELAY_REPLY(0x28, "reply to a relay frame", 8192),
  GREETING(0x29, "greeting", 128),
  NOT_CAST(0x2a, "proof of no ballot", 4096),
  LIGHT(0x2b, "light", 128),
  LIGHTS(0x2c, "file of lights", 2048),
  TEST_REPLY(0x2f, "test reply", 64),
  AUTHORITY_SECRETS(0x30, "authority's secrets", 160),
  PUBLIC_SUMS(0x31, "public sums", 1024),
  PRIVATE_SUMS(0x32, "private sums", 192),
  ESCROW_PUBLIC_SUMS(0x33, "public sums", 8192),
  ESCROW_PRIVATE_SUMS(0x34, "private sums", 512),
  NOTICE(0x40, "notice", 256),
  OFFICE_NOTE(0x41, "office's note", 1024),
  JOURNAL_TERM(0x50, "claim to a term", 80),
  JOURNAL_TRANSACTION(0x51, "journal transaction", 1280),
  JOURNAL_REQUEST(0x52, "journal request", 1536),
  JOURNAL_REPLY(0x53, "journal reply", 256);

  /** The first version of every format, and the only one of most. */
  static final int VERSION = 1;

  public static final int DEFINITION_VERSION = 3;

  private final int tag;

  /** What error messages call it. */
  private final String noun;

  private final int typicalBytes;

  Format(int tag, String noun, int typicalBytes) {
    this.tag = tag;
    this.noun = noun;
    this.typicalBytes = typicalBytes;
  }

  int tag() {
    return tag;
  }

  /** Whether the bytes have this format's header, in its first version. */
  public boolean begins(byte[] bytes) {
    return bytes.length >= Sizes.HEADER && bytes[0] == VERSION && bytes[1] == tag;
  }

  /** Starts on these bytes, having checked their version and tag. */
  public ByteReader reader(byte[] bytes) {
    ByteReader in = new ByteReader(noun, bytes);
    int version = in.u8();
    if (version < VERSION || version > latestVersion()) {
      throw in.malformed(
          "its version is %d, and this program reads none later than version %d"
              .formatted(version, latestVersion()));
    }
    if (in.u8() != tag) {
      throw in.malformed("these bytes are of another kind");
    }
    return in;
  }

  /** Reads exactly one value of this format. */
  public <T> T read(byte[] bytes, Function<ByteReader, T> read) {
    return reader(bytes).rest(read);
  }

  /** Starts with the version, then the byte that tells this format from every other. */
  public ByteWriter writer() {
    return writer(VERSION);
  }

  public ByteWriter writer(int version) {
    return new ByteWriter(typicalBytes).u8(version).u8(tag);
  }

  /** As {@link #writer()}, with room for so many more bytes. */
  public ByteWriter sized(int bytes) {
    return new ByteWriter(Sizes.HEADER + bytes).u8(VERSION).u8(tag);
  }

  int latestVersion() {
    return this == DEFINITION ? DEFINITION_VERSION : VERSION;
  }

  /** A first buffer size, not a limit. */
  public int typicalBytes() {
    return typicalBytes;
  }
}
