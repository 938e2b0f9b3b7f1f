package org.quorate.replica.worker;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.consensus.Digest;
import org.quorate.protocol.ballot.BallotRoots;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Item;

/**
 * Entries that travel and are stored together. The header is always computed from the entries, so a
 * batch with the expected digest has the expected bytes.
 */
public final class Batch {
  /** Keeps a batch a few milliseconds of work, and one read from disk. */
  static final int MAX_ENTRIES = 256;

  static final int MAX_BYTES = 1 << 20;

  private static final byte VERSION = 1;

  /**
   * In place of the version: each entry's roots follow, and then the batch. It is never stored so.
   */
  private static final byte WITH_ROOTS = (byte) 0x81;

  private static final int PREFIX_BYTES = 5;

  private final BatchHeader header;
  private final List<byte[]> entries;
  private final byte[] encoded;

  /** One for each entry, or none. They are no part of the digest. */
  private final List<BallotRoots> roots;

  private Batch(BatchHeader header, List<byte[]> entries, byte[] encoded) {
    this(header, entries, encoded, List.of());
  }

  private Batch(BatchHeader header, List<byte[]> entries, byte[] encoded, List<BallotRoots> roots) {
    this.roots = roots;
    this.header = header;
    this.entries = entries;
    this.encoded = encoded;
  }

  public static Batch of(int origin, int lane, List<byte[]> entries) {
    byte[] list = PeerProtocol.join(entries);
    ByteBuffer out = ByteBuffer.allocate(PREFIX_BYTES + list.length);
    out.put(VERSION).putChar((char) origin).putChar((char) lane).put(list);
    return new Batch(header(origin, lane, entries), entries, out.array());
  }

  /** Reads what {@link #encode} or {@link #encodeForVerifier} gave. */
  public static Batch decode(byte[] encoded) {
    if (encoded.length == 0 || encoded[0] != WITH_ROOTS) {
      return decodePlain(encoded);
    }
    return ByteReader.whole(
        encoded,
        in -> {
          var _ = in.u8();
          List<BallotRoots> roots = in.countedList(MAX_ENTRIES, BallotRoots::read);
          Batch batch = decodePlain(in.raw(in.remaining()));
          if (roots.size() != batch.entries.size()) {
            throw new Malformed("a batch has roots for some entries only");
          }
          return batch.withRoots(roots);
        });
  }

  private static Batch decodePlain(byte[] encoded) {
    if (encoded.length < PREFIX_BYTES || encoded.length > MAX_BYTES || encoded[0] != VERSION) {
      throw new Malformed("not a batch of a known version and size");
    }
    ByteBuffer in = ByteBuffer.wrap(encoded).position(1);
    int origin = in.getChar();
    int lane = in.getChar();
    List<byte[]> entries = PeerProtocol.split(in, MAX_ENTRIES);
    return new Batch(header(origin, lane, entries), entries, encoded);
  }

  /** The entries of an encoded batch, without the work of its header. */
  static List<byte[]> entriesOf(byte[] encoded) {
    return PeerProtocol.split(ByteBuffer.wrap(encoded).position(PREFIX_BYTES), MAX_ENTRIES);
  }

  /** How many entries of this size fit. */
  public static int capacity(int entryBytes) {
    return Math.min(MAX_ENTRIES, (MAX_BYTES - PREFIX_BYTES) / (4 + entryBytes));
  }

  private static BatchHeader header(int origin, int lane, List<byte[]> entries) {
    return new BatchHeader(origin, lane, entries.stream().map(Batch::item).toList());
  }

  static Item item(byte[] entry) {
    return Item.of(entry);
  }

  public BatchHeader header() {
    return header;
  }

  public Digest digest() {
    return header.digest();
  }

  public List<byte[]> entries() {
    return entries;
  }

  public Batch withRoots(List<BallotRoots> each) {
    return new Batch(header, entries, encoded, each);
  }

  /** What came with this entry, if anything did. */
  @Nullable BallotRoots roots(int index) {
    return roots.isEmpty() ? null : roots.get(index);
  }

  /** With its roots, if it has any and they fit. */
  public byte[] encodeForVerifier() {
    if (roots.isEmpty()) {
      return encoded;
    }
    ByteWriter out = new ByteWriter(2 * encoded.length).u8(Byte.toUnsignedInt(WITH_ROOTS));
    byte[] longer = out.countedList(roots, BallotRoots::write).raw(encoded).bytes();
    return longer.length <= MAX_BYTES ? longer : encoded;
  }

  /** The version, the origin and the lane, then the list of entries. Do not modify. */
  public byte[] encode() {
    return encoded;
  }
}
