package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quorate.group.MlKem.Encapsulated;

/** The lanes must give the JDK's bytes, and refuse the keys that it refuses. */
class MlKemTest {
  private static final int COEFFICIENTS = 3 * VectorRing.DEGREE;

  private final Random random = new Random(1);
  private final VectorKem lanes = new VectorKem();

  /** About one key in thirteen has a polynomial that needs a fourth block of its stream. */
  @Test
  void batchesOfEverySizeMatchTheJdk() {
    for (int size = 0; size <= 18; size++) {
      List<byte[]> keys = Stream.generate(this::key).limit(size).toList();
      assertEquals(size, compare(keys).stream().filter(Objects::nonNull).count());
    }
  }

  @Test
  void extremeKeysAndMessagesMatchTheJdk() {
    List<byte[]> keys = new ArrayList<>();
    for (int[] pattern : new int[][] {{0, 0}, {3328, 3328}, {0, 3328}, {1664, 1665}}) {
      byte[] key = key();
      for (int i = 0; i < COEFFICIENTS; i++) {
        set(key, i, pattern[i % 2]);
      }
      keys.add(key);
    }
    for (int fill : new int[] {0, -1}) {
      byte[] message = new byte[32];
      Arrays.fill(message, (byte) fill);
      compare(keys, keys.stream().map(_ -> message).toList());
    }
  }

  @Test
  void aCoefficientOutOfRangeSpoilsOnlyItsOwnKey() {
    for (int index : new int[] {0, 1, 5, 10, 15, 255, 256, 511, 512, COEFFICIENTS - 1}) {
      List<byte[]> keys = Stream.generate(this::key).limit(4).toList();
      set(keys.get(index % 4), index, index % 2 == 0 ? VectorRing.Q : 4095);
      List<@Nullable Encapsulated> made = compare(keys);
      for (int i = 0; i < keys.size(); i++) {
        assertEquals(i == index % 4, made.get(i) == null, "coefficient " + index + ", key " + i);
      }
    }
  }

  @Test
  void aKeyOfAnotherLengthIsRefused() {
    List<@Nullable Encapsulated> made = compare(List.of(key(), new byte[1176], new byte[1192]));
    assertEquals(List.of(true, false, false), made.stream().map(Objects::nonNull).toList());
  }

  @Test
  void eachEncapsulationHasANewSecretThatTheKeysHolderFinds() {
    MlKem holder = new MlKem(random);
    List<Encapsulated> made =
        MlKem.encapsulateAll(List.of(holder.publicKey(), holder.publicKey())).stream()
            .map(Objects::requireNonNull)
            .toList();
    made.forEach(one -> assertArrayEquals(one.secret(), holder.decapsulate(one.ciphertext())));
    assertNotEquals(hex(made.get(0)), hex(made.get(1)));
  }

  private byte[] key() {
    return new MlKem(random).publicKey();
  }

  private static void set(byte[] key, int index, int value) {
    for (int bit = 0; bit < 12; bit++) {
      int at = 12 * index + bit;
      key[at / 8] = (byte) ((key[at / 8] & ~(1 << (at % 8))) | ((value >> bit & 1) << (at % 8)));
    }
  }

  private List<@Nullable Encapsulated> compare(List<byte[]> keys) {
    List<byte[]> messages = keys.stream().map(_ -> new byte[32]).toList();
    messages.forEach(random::nextBytes);
    return compare(keys, messages);
  }

  private List<@Nullable Encapsulated> compare(List<byte[]> keys, List<byte[]> messages) {
    List<@Nullable Encapsulated> made = MlKem.encapsulateAll(lanes, keys, messages);
    assertEquals(
        MlKem.encapsulateAll(null, keys, messages).stream().map(MlKemTest::hex).toList(),
        made.stream().map(MlKemTest::hex).toList());
    return made;
  }

  private static String hex(@Nullable Encapsulated made) {
    HexFormat hex = HexFormat.of();
    return made == null ? "" : hex.formatHex(made.secret()) + hex.formatHex(made.ciphertext());
  }
}
