package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Disk;
import org.quorate.base.RecordLog;
import org.quorate.consensus.Message;
import org.quorate.consensus.Vote;

/** This replica's votes, with the blocks and certificates behind them, until they are committed. */
final class Journal implements AutoCloseable {
  private static final String NAME = "journal";

  /** The start of a record of remains: an empty list of messages. */
  private static final byte[] REMAINS = new byte[Integer.BYTES];

  private final List<byte[]> remains = new ArrayList<>();
  private final Disk disk;
  private final String title;
  private final long growthBytes;
  private volatile RecordLog log;
  private long compactAt;

  /**
   * Opens the journal and hands its messages to the reader. A vote beyond a gap is left out, since
   * what it rested on may be in the gap. Blocks and certificates speak for themselves. What is left
   * of damaged records is kept until the next compaction.
   */
  Journal(Disk disk, String owner, long growthBytes, Consumer<Message> reader) {
    this.disk = disk;
    this.title = "quorate/journal/1 " + owner;
    this.growthBytes = growthBytes;
    List<Message> kept = new ArrayList<>();
    log = RecordLog.open(disk, NAME, title, (record, offset) -> {}, remains::add);
    remains.addAll(log.remains());
    boolean damaged = !remains.isEmpty();
    RecordLog.Cursor cursor = log.cursor(0);
    for (byte[] record; (record = cursor.next()) != null; ) {
      if (record.length > REMAINS.length
          && Arrays.equals(record, 0, REMAINS.length, REMAINS, 0, REMAINS.length)) {
        remains.add(Arrays.copyOfRange(record, REMAINS.length, record.length));
      } else if (cursor.start() > 0) {
        decode(record).stream()
            .filter(message -> !(message instanceof Vote && cursor.passedDamage()))
            .forEach(kept::add);
      }
    }
    if (damaged) {
      rewrite(kept, remains);
    }
    kept.forEach(reader);
    compactAt = growthBytes;
  }

  /** Appends messages as one record, so a crash keeps all of them or none. */
  void append(List<Message> messages) {
    if (!messages.isEmpty()) {
      log.append(encode(messages));
    }
  }

  void sync() {
    log.sync();
  }

  /** Replaces a large or damaged journal by a snapshot. Every commit must be durable. */
  void compactIfLarge(Supplier<List<Message>> snapshot) {
    if (log.size() > compactAt || log.isDamaged()) {
      rewrite(snapshot.get(), List.of());
      compactAt = 2 * log.size() + growthBytes;
    }
  }

  private void rewrite(List<Message> messages, List<byte[]> left) {
    List<byte[]> records = new ArrayList<>(List.of(encode(messages)));
    left.forEach(bytes -> records.add(new ByteWriter().raw(REMAINS).raw(bytes).bytes()));
    log.close();
    log = RecordLog.rewrite(disk, NAME, title, records);
  }

  /** What this start and earlier ones found damaged. A certified block may be nowhere else. */
  List<byte[]> remains() {
    return remains;
  }

  /** Reads the file again, from any thread. {@link #compactIfLarge} repairs what it finds. */
  void scrub() {
    log.scrub();
  }

  @Override
  public void close() {
    log.close();
  }

  private static byte[] encode(List<Message> messages) {
    return new ByteWriter().countedList(messages, Message::writeTagged).bytes();
  }

  private static List<Message> decode(byte[] record) {
    return ByteReader.whole(record, in -> in.countedList(Integer.MAX_VALUE, Message::readTagged));
  }
}
