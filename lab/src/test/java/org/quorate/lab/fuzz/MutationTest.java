package org.quorate.lab.fuzz;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A quick, seeded stand-in for scripts/fuzz. */
class MutationTest {
  private static final int MUTANTS = 1500;

  /** Their samples are only beginnings: a whole one names more hosts or files. */
  private static final Set<String> PARTIAL = Set.of("hosts", "election-file");

  static List<Decoders.Target> targets() {
    return Decoders.ALL;
  }

  @ParameterizedTest
  @MethodSource("targets")
  void aDamagedInputIsAcceptedOrClearlyRefused(Decoders.Target target) {
    assertEquals(!PARTIAL.contains(target.name()), target.run(target.sample()));
    Random random = new Random(target.name().hashCode());
    int refused = 0;
    for (int i = 0; i < MUTANTS; i++) {
      byte[] mutant = mutate(target.sample(), random);
      refused +=
          assertDoesNotThrow(() -> target.run(mutant), () -> HexFormat.of().formatHex(mutant))
              ? 0
              : 1;
    }
    assertTrue(refused > 0);
  }

  private static byte[] mutate(byte[] sample, Random random) {
    byte[] mutant =
        Arrays.copyOf(
            sample, random.nextInt(4) == 0 ? random.nextInt(sample.length + 9) : sample.length);
    for (int changes = random.nextInt(4); changes > 0 && mutant.length > 0; changes--) {
      int[] values = {0, 1, 0x7f, 0x80, 0xff, random.nextInt(256)};
      mutant[random.nextInt(mutant.length)] = (byte) values[random.nextInt(values.length)];
    }
    return mutant;
  }
}
