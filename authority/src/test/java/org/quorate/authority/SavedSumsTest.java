package org.quorate.authority;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.masking.SumsCipher;
import org.quorate.tlog.Merkle;

/** A copy of a counter's folder gives nothing away without the key file. */
class SavedSumsTest extends CounterHarness {
  private static final String TITLE = "quorate-sums/4\n";

  private String saved() throws IOException {
    return Files.readString(file(1, "sums"), ISO_8859_1);
  }

  private byte[] decrypted(int keysOf) throws IOException {
    byte[] file = Files.readAllBytes(file(1, "sums"));
    return new SumsCipher(fixture.manifest, fixture.authority(keysOf).secrets())
        .decrypt(Arrays.copyOfRange(file, TITLE.length(), file.length));
  }

  @ParameterizedTest
  @ValueSource(strings = {"quorate-sums/2\n", "quorate-sums/3\n"})
  void sumsUnderAnEarlierReleasesTitleAreResumedFrom(String title) throws IOException {
    useBoard(boardWith(5));
    start(1);
    awaitSize(1, 6);
    stop(1);
    Files.writeString(file(1, "sums"), saved().replace(TITLE, title), ISO_8859_1);
    useBoard(boardWith(7));
    start(1);
    awaitSize(1, 8);
    assertEquals(6, board.lowestEntryServed.get());
  }

  @Test
  void theSumsAreEncryptedAndOnesInTheClearAreResumedFromAndEncrypted() throws IOException {
    useBoard(boardWith(300));
    start(1);
    awaitSize(1, 301);
    stop(1);
    assertFalse(saved().contains("private_sums"));
    assertThrows(IllegalArgumentException.class, () -> decrypted(2));

    byte[] json = decrypted(1);
    Files.write(
        file(1, "sums"),
        new ByteWriter()
            .raw("quorate-sums/1\n".getBytes(ISO_8859_1))
            .raw(Merkle.leaf(json).bytes())
            .raw(json)
            .bytes());
    assertTrue(saved().contains("private_sums"));
    Files.delete(file(1, "head"));
    Files.delete(file(1, "leaves"));
    useBoard(boardWith(305));
    start(1);
    assertTrue(saved().startsWith(TITLE) && !saved().contains("private_sums"));
    awaitSize(1, 306);
    assertEquals(301, board.lowestEntryServed.get());
  }
}
