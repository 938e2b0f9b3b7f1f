package org.quorate.election;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

class ColumnTest {
  @TempDir Path dir;

  private ColumnFile write(byte[] entries) throws IOException {
    Path path = dir.resolve("roll");
    int members = entries.length / 32;
    ColumnFile.write(
        path,
        ColumnFile.Kind.ROLL,
        members,
        (from, to) -> Arrays.copyOfRange(entries, 32 * from, 32 * to),
        _ -> {});
    return ColumnFile.map(path, ColumnFile.Kind.ROLL, members);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 63, 64, 65, 127, 128, 129, 193, 449, 16_385})
  void theTreeIsThatOfRfc6962(int members) throws IOException {
    byte[] entries = new byte[32 * members];
    new SplittableRandom(members).nextBytes(entries);
    List<Hash> leaves =
        IntStream.range(0, members).mapToObj(i -> Merkle.leaf(entries, 32 * i, 32)).toList();
    TreeHead head = new TreeHead(members, Merkle.root(leaves));

    Column column = Column.hash(write(entries), _ -> {});

    assertEquals(head.root(), Hash.of(column.root()));
    for (int i = 0; i < members; i++) {
      List<Hash> path = column.path(i).stream().map(Hash::of).toList();
      Merkle.checkInclusion(head, i, Merkle.leaf(column.entry(i)), path);
    }
    assertThrows(IndexOutOfBoundsException.class, () -> column.entry(members));
    assertThrows(IndexOutOfBoundsException.class, () -> column.path(-1));
  }

  @Test
  void anEntryPastTwoGibibytesIsRead() throws IOException {
    int members = 70_000_000;
    Path path = write(new byte[32]).path();
    byte[] last = new byte[32];
    Arrays.fill(last, (byte) 7);
    try (RandomAccessFile sparse = new RandomAccessFile(path.toFile(), "rw")) {
      sparse.seek(32L * members);
      sparse.write(last);
    }
    assertArrayEquals(last, ColumnFile.map(path, ColumnFile.Kind.ROLL, members).entry(members - 1));
  }

  @Test
  void aFailedWriteLeavesNoFile() {
    ColumnFile.Source failing =
        (from, to) -> {
          if (from > 0) {
            throw new IllegalStateException("spoiled");
          }
          return new byte[32 * (to - from)];
        };
    assertThrows(
        IllegalStateException.class,
        () -> ColumnFile.write(dir.resolve("roll"), ColumnFile.Kind.ROLL, 5000, failing, _ -> {}));
    assertArrayEquals(new String[0], dir.toFile().list());
  }
}
