package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Digest;

class BatchRemainsTest {
  private final Random random = new Random(1);
  private final Batch batch =
      Batch.of(
          2, 0, List.of(ByteBuffer.wrap(noise(300)).putShort((short) 0x0101).putInt(7).array()));
  private final List<Digest> wanted = List.of(Digest.ZERO, batch.digest());
  private final byte[] record =
      new ByteWriter()
          .u32(Digest.BYTES + batch.encode().length)
          .raw(noise(8))
          .raw(batch.digest().bytes())
          .raw(batch.encode())
          .bytes();

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private List<byte[]> answerAmongOtherDamage(byte[] copy) {
    ByteWriter gap = new ByteWriter().raw(noise(random.nextInt(50))).raw(copy);
    return BatchRemains.find(wanted, List.of(noise(9), gap.raw(noise(random.nextInt(50))).bytes()));
  }

  @Test
  void threeCopiesWithFlipsInDifferentBytesMendWhateverALiarSends() {
    for (int round = 0; round < 2000; round++) {
      int[] at = random.ints(0, record.length).distinct().limit(6).toArray();
      List<List<byte[]>> answers = new ArrayList<>();
      for (int k = 0; k < 3; k++) {
        byte[] copy = record.clone();
        copy[at[2 * k]] ^= (byte) (1 << random.nextInt(8));
        copy[at[2 * k + 1]] ^= (byte) (1 << random.nextInt(8));
        answers.add(answerAmongOtherDamage(copy));
      }
      byte[] lie = noise(random.nextInt(2 * record.length));
      System.arraycopy(record, 0, lie, 0, random.nextInt(1 + Math.min(lie.length, record.length)));
      answers.add(random.nextInt(4), List.of(noise(random.nextInt(80)), lie));
      Map<Digest, Batch> mended = BatchRemains.mend(wanted, answers);
      assertEquals(1, mended.size(), "round " + round);
      assertArrayEquals(batch.encode(), mended.values().iterator().next().encode());
    }
  }

  @Test
  void aLoneCopyThatIsCutShortAnywhereGivesNothing() {
    for (int length = 0; length < record.length; length++) {
      List<byte[]> answer = BatchRemains.find(wanted, List.of(Arrays.copyOf(record, length)));
      assertEquals(Map.of(), BatchRemains.mend(wanted, List.of(answer)));
    }
  }
}
