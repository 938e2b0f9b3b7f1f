package org.quorate.replica.restoring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.base.ByteWriter;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Merkle;

/** The search for the entries under a head. */
class MissingEntriesTest {
  private static List<byte[]> entries(int kind, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new ByteWriter().u8(kind).u32(i).bytes())
        .toList();
  }

  private static Optional<List<byte[]>> find(
      List<byte[]> logged, List<byte[]> amendments, List<byte[]> extensions) {
    Frontier copy = new Frontier();
    entries(0, 5).forEach(entry -> copy.append(Merkle.leaf(entry)));
    Frontier lost = copy.copy();
    logged.forEach(entry -> lost.append(Merkle.leaf(entry)));
    return MissingEntries.find(copy, lost.head(), amendments, extensions);
  }

  @Test
  void anExtensionIsFoundAnywhereInAWholeGroup() {
    List<byte[]> amendments = entries(1, 256);
    List<byte[]> extensions = entries(2, 35);
    for (int place : List.of(0, 100, 256)) {
      List<byte[]> logged = new ArrayList<>(amendments);
      logged.add(place, extensions.getFirst());
      assertEquals(Optional.of(logged), find(logged, amendments, extensions));
    }
  }

  @Test
  void anyOrderOfAFewEntriesIsFound() {
    Random random = new Random(1);
    for (int run = 0; run < 200; run++) {
      List<byte[]> amendments = entries(1, random.nextInt(6));
      List<byte[]> extensions = entries(2, 2);
      List<byte[]> all = new ArrayList<>(amendments);
      all.addAll(extensions);
      Collections.shuffle(all, random);
      List<byte[]> logged = all.subList(0, 1 + random.nextInt(all.size()));
      assertEquals(Optional.of(logged), find(logged, amendments, extensions), "run " + run);
    }
  }

  @Test
  void theSearchEndsThoughAnEntryIsUnknown() {
    for (int count : List.of(3, 10_000)) {
      List<byte[]> amendments = entries(1, count);
      List<byte[]> logged = new ArrayList<>(amendments);
      logged.set(1, entries(3, 1).getFirst());
      assertTrue(find(logged, amendments, entries(2, 3)).isEmpty());
    }
  }
}
