package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedTailTest {
  private final Random random = new Random(1);
  private final List<Feed.Batch> log = new ArrayList<>();
  private final FeedEncoder encoder = new FeedEncoder();
  private long size = 1;
  private long entriesRead;

  private final FeedTail tail =
      new FeedTail(
          (from, to) -> {
            entriesRead += to - from;
            return between(from, to);
          });

  private List<Feed.Batch> between(long from, long to) {
    List<Feed.Batch> found = new ArrayList<>();
    KeptEntries.slice(log, size, from, to, found);
    return found;
  }

  private void grow() {
    List<Item> items = LocalBoard.ballots((int) size, (int) size + 1 + random.nextInt(400));
    var entries =
        IntStream.range(0, items.size()).mapToObj(i -> new Feed.Entry(items.get(i), i)).toList();
    log.add(
        new Feed.Batch(new BatchHeader(1, 0, items).digest(), 1, 0, entries, random.nextBoolean()));
    size += items.size();
  }

  private Feed feed(long from, List<Feed.Batch> batches) {
    return new Feed(from, batches, size, 0, new byte[0], true, 0);
  }

  /** Checks the answer against the log, and returns where the next feed starts. */
  private long poll(long from) {
    Feed right = feed(from, between(from, Math.min(size, from + FeedServer.MAX_ENTRIES)));
    assertArrayEquals(right.encode(), encoder.encode(feed(from, tail.from(from, size))));
    return right.next();
  }

  @Test
  void workersThatRestInTurnShareOneReading() {
    long[] workers = new long[8];
    Arrays.fill(workers, 1);
    for (int round = 0; round < 300; round++) {
      grow();
      workers[round % workers.length] = poll(workers[round % workers.length]);
    }
    assertEquals(size - 1, entriesRead);
  }

  @Test
  void aWorkerMayAskFromAnywhere() {
    for (int round = 0; round < 200; round++) {
      grow();
      long back = 1 + random.nextLong(random.nextInt(4) == 0 ? size - 1 : Math.min(size - 1, 300));
      assertTrue(poll(size - back) > size - back);
    }
  }
}
