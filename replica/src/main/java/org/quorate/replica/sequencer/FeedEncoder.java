package org.quorate.replica.sequencer;

import java.util.IdentityHashMap;
import org.quorate.base.ByteWriter;

/** Encodes feeds, and each batch of the {@link FeedTail} once for all workers. Thread-safe. */
public final class FeedEncoder {
  private IdentityHashMap<Feed.Batch, byte[]> newer = new IdentityHashMap<>();
  private IdentityHashMap<Feed.Batch, byte[]> older = new IdentityHashMap<>();
  private int newerEntries;

  public synchronized byte[] encode(Feed feed) {
    return feed.encode((batch, out) -> out.raw(bytesOf(batch)));
  }

  private byte[] bytesOf(Feed.Batch batch) {
    byte[] known = newer.getOrDefault(batch, older.get(batch));
    if (known != null) {
      return known;
    }
    if (newerEntries > FeedServer.MAX_ENTRIES) {
      older = newer;
      newer = new IdentityHashMap<>();
      newerEntries = 0;
    }
    ByteWriter out = new ByteWriter();
    batch.write(out);
    byte[] bytes = out.bytes();
    newer.put(batch, bytes);
    newerEntries += batch.entries().size();
    return bytes;
  }
}
