package org.quorate.sequencer;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Encoder;
import org.quorate.consensus.Message;

/** This replica's votes, with the blocks and certificates behind them, until they are committed. */
final class Journal implements AutoCloseable {
  private static final String NAME = "journal";

  private final Disk disk;
  private final String title;
  private final long growthBytes;
  private RecordLog log;
  private long compactAt;

  /** Opens the journal and hands its messages to the reader. */
  Journal(Disk disk, String owner, long growthBytes, Consumer<Message> reader) {
    this.disk = disk;
    this.title = "quorate/journal/1 " + owner;
    this.growthBytes = growthBytes;
    log = RecordLog.open(disk, NAME, title, (record, _) -> decode(record).forEach(reader));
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

  /** Replaces a journal that has grown by a snapshot. Every commit must be durable. */
  void compactIfLarge(Supplier<List<Message>> snapshot) {
    if (log.size() > compactAt) {
      log.close();
      log = RecordLog.rewrite(disk, NAME, title, encode(snapshot.get()));
      compactAt = 2 * log.size() + growthBytes;
    }
  }

  @Override
  public void close() {
    log.close();
  }

  private static byte[] encode(List<Message> messages) {
    return new Encoder().list(messages, Message::writeTagged).toBytes();
  }

  private static List<Message> decode(byte[] record) {
    return Decoder.whole(record, in -> in.list(Integer.MAX_VALUE, Message::readTagged));
  }
}
