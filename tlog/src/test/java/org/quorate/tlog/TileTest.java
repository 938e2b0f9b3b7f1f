package org.quorate.tlog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TileTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, 256, tile/0/000, 256",
    "-1, 999, 1, tile/entries/999.p/1, 255745",
    "1, 1000, 255, tile/1/x001/000.p/255, 65601280",
    "0, 7000031, 256, tile/0/x007/x000/031, 1792008192"
  })
  void pathsGoBothWays(int level, long index, int width, String path, long end) {
    Tile tile = new Tile(level, index, width);
    assertEquals(path, tile.path());
    assertEquals(tile, Tile.parse("/" + path));
    assertEquals(end, tile.end());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tile/0/0", "tile/00/000", "tile/0/x000/001", "tile/0/001/001", "tile/0/000.p/0",
        "tile/0/000.p/256", "tile/0/000.p/07", "tile/0/../000", "tile/9/000", "tile/6/x001/000",
        "tile/0/x999/x999/x999/x999/x999/999", "tile/entries/000/"
      })
  void otherSpellingsAreRefused(String path) {
    assertThrows(IllegalArgumentException.class, () -> Tile.parse(path));
  }

  @Test
  void aTreeHasTheTilesThatItsSizeSpellsInBase256() {
    long size = 3 * 65_536 + 9;
    assertEquals(3, Tile.levels(size));
    assertEquals(
        List.of(769L, 3L, 1L),
        List.of(Tile.count(0, size), Tile.count(1, size), Tile.count(2, size)));
    assertEquals(9, Tile.at(0, 768, size).width());
    assertEquals(256, Tile.at(1, 2, size).width());
    assertThrows(IllegalArgumentException.class, () -> Tile.at(1, 3, size));
  }

  @Test
  void aBundleHoldsExactlyItsWidth() {
    List<byte[]> entries = List.of(new byte[0], new byte[65_535], new byte[] {7});
    byte[] bundle = EntryBundle.encode(entries);
    assertArrayEquals(entries.toArray(), EntryBundle.decode(bundle, 3).toArray());
    assertThrows(IllegalArgumentException.class, () -> EntryBundle.decode(bundle, 2));
    assertThrows(IllegalArgumentException.class, () -> EntryBundle.decode(bundle, 4));
    assertThrows(
        IllegalArgumentException.class,
        () -> EntryBundle.decode(Arrays.copyOf(bundle, bundle.length - 1), 3));
    assertThrows(
        IllegalArgumentException.class, () -> EntryBundle.encode(List.of(new byte[65_536])));
  }
}
