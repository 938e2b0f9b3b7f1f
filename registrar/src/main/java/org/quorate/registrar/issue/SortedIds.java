package org.quorate.registrar.issue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.quorate.election.Progress;
import org.quorate.memberlist.MemberList;
import org.quorate.tlog.Sha256;

/**
 * The order that two registrars share, however each one's list is sorted.
 *
 * @param ranks for each row of the list, its id's place among the sorted ids
 */
record SortedIds(int[] ranks, byte[] digest) {
  static SortedIds of(MemberList list, Progress progress) throws IOException {
    List<String> ids = new ArrayList<>();
    list.forEach("Sorting the ids", progress, member -> ids.add(member.id()));
    String[] sorted = ids.toArray(String[]::new);
    Arrays.parallelSort(sorted);
    MessageDigest digest = Sha256.digest();
    Arrays.stream(sorted).forEach(id -> MemberList.addTo(digest, id));
    return new SortedIds(
        ids.parallelStream().mapToInt(id -> Arrays.binarySearch(sorted, id)).toArray(),
        digest.digest());
  }

  /** The digest, extended by each member's band unless all are in the first. */
  byte[] digestWith(int[] bandsOfRows) {
    if (Arrays.stream(bandsOfRows).allMatch(band -> band == 0)) {
      return digest;
    }
    ByteBuffer bands = ByteBuffer.allocate(Integer.BYTES * ranks.length);
    IntStream.range(0, ranks.length).map(moved(bandsOfRows, ranks)).forEach(bands::putInt);
    return Sha256.of(digest, bands.array());
  }

  /** Gives each row's value by that row's place in another order. */
  static IntUnaryOperator moved(int[] values, int[] places) {
    int[] moved = new int[values.length];
    for (int row = 0; row < values.length; row++) {
      moved[places[row]] = values[row];
    }
    return place -> moved[place];
  }
}
