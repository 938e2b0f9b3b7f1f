package org.quorate.replica.worker;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quorate.base.CopyMerger;
import org.quorate.base.RecordLog;
import org.quorate.consensus.Digest;

/**
 * What is left of damaged batches. A batch's record has the same bytes in every worker's segment,
 * so copies from several can be merged. A copy begins at the record's frame, and may run on past
 * its end.
 */
final class BatchRemains {
  private static final int BATCH_FROM = RecordLog.FRAME_BYTES + Digest.BYTES;

  /** The copies from one worker stop growing at this size. */
  private static final int MAX_BYTES = 8 << 20;

  private BatchRemains() {}

  /**
   * Returns one copy for each digest, in order, with no bytes where there is none. A record is
   * found by any quarter of its digest, since the damage may lie in the rest.
   */
  static List<byte[]> find(List<Digest> digests, List<byte[]> remains) {
    record Quarter(int index, int offset) {}
    Map<Long, Quarter> quarters = new HashMap<>();
    List<byte[]> copies = new ArrayList<>();
    for (Digest digest : digests) {
      for (int offset = 0; offset < Digest.BYTES; offset += Long.BYTES) {
        quarters.put(
            ByteBuffer.wrap(digest.bytes()).getLong(offset),
            new Quarter(copies.size(), RecordLog.FRAME_BYTES + offset));
      }
      copies.add(new byte[0]);
    }
    int total = 0;
    for (byte[] bytes : remains) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      for (int at = 0; at + Long.BYTES <= bytes.length && total < MAX_BYTES; at++) {
        Quarter found = quarters.get(in.getLong(at));
        if (found != null && at >= found.offset() && copies.get(found.index()).length == 0) {
          int from = at - found.offset();
          int to = Math.min(bytes.length, from + BATCH_FROM + Batch.MAX_BYTES);
          copies.set(found.index(), Arrays.copyOfRange(bytes, from, to));
          total += to - from;
        }
      }
    }
    return copies;
  }

  /** Returns the batches that come whole from what several workers {@link #find}. */
  static Map<Digest, Batch> mend(List<Digest> digests, List<List<byte[]>> answers) {
    Map<Digest, Batch> mended = new LinkedHashMap<>();
    for (int i = 0; i < digests.size(); i++) {
      Digest digest = digests.get(i);
      List<ByteBuffer> copies = new ArrayList<>();
      for (List<byte[]> answer : answers) {
        if (i < answer.size() && answer.get(i).length > 0) {
          copies.add(ByteBuffer.wrap(answer.get(i)));
        }
      }
      CopyMerger.ofFramed(
              copies,
              frame -> RecordLog.FRAME_BYTES + frame.getInt(0),
              record -> batchIn(record, digest).isPresent())
          .flatMap(record -> batchIn(record, digest))
          .ifPresent(batch -> mended.put(digest, batch));
    }
    return mended;
  }

  private static Optional<Batch> batchIn(byte[] record, Digest digest) {
    try {
      Batch batch = Batch.decode(Arrays.copyOfRange(record, BATCH_FROM, record.length));
      return Optional.of(batch).filter(_ -> batch.digest().equals(digest));
    } catch (IllegalArgumentException stillDamaged) {
      return Optional.empty();
    }
  }
}
