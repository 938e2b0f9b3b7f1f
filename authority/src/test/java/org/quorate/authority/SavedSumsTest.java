package org.quorate.authority;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Json;
import org.quorate.protocol.masking.SumsCipher;
import org.quorate.tlog.Merkle;
import tools.jackson.databind.JsonNode;

/** A copy of a counter's folder gives nothing away without the key file. */
class SavedSumsTest extends CounterHarness {
  private static final String TITLE = "quorate-sums/5\n";

  private String saved() throws IOException {
    return Files.readString(file(1, "sums"), ISO_8859_1);
  }

  private static SumsCipher cipher(int keysOf) {
    return new SumsCipher(fixture.manifest, fixture.authority(keysOf).secrets());
  }

  private List<byte[]> sealedPieces() throws IOException {
    ByteReader in = new ByteReader(Files.readAllBytes(file(1, "sums")));
    assertEquals(TITLE, new String(in.raw(TITLE.length()), ISO_8859_1));
    List<byte[]> pieces = new ArrayList<>();
    while (in.remaining() > 0) {
      pieces.add(in.countedBytes(in.remaining()));
    }
    return pieces;
  }

  /** The checkpoint as earlier formats have it, with its one band's sums in its JSON. */
  private byte[] decrypted(int keysOf) throws IOException {
    List<byte[]> pieces = sealedPieces().stream().map(cipher(keysOf).chain()::decrypt).toList();
    JsonNode json = Json.MAPPER.readTree(pieces.getFirst());
    json.withObject("/count")
        .put("public_sums", Arrays.copyOfRange(pieces.get(1), 1, pieces.get(1).length))
        .put("private_sums", Arrays.copyOfRange(pieces.get(2), 1, pieces.get(2).length));
    return Json.MAPPER.writeValueAsBytes(json);
  }

  private void countAndStop(int count) throws IOException {
    useBoard(boardWith(count));
    start(1);
    awaitSize(1, count + 1);
    stop(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"whole", "cut", "swapped", "longer"})
  void onlyAllThePiecesInTheirOrderAreResumedFrom(String how) throws IOException {
    countAndStop(5);
    List<byte[]> pieces = sealedPieces();
    switch (how) {
      case "cut" -> pieces.removeLast();
      case "swapped" -> Collections.swap(pieces, 1, 2);
      case "longer" -> pieces.add(pieces.getLast());
      default -> {}
    }
    ByteWriter out = new ByteWriter().raw(TITLE.getBytes(ISO_8859_1));
    pieces.forEach(out::countedBytes);
    Files.write(file(1, "sums"), out.bytes());
    countAndStop(7);
    assertEquals(how.equals("whole") ? 6 : 0, board.lowestEntryServed.get());
  }

  @Test
  void aCheckpointThatIsLostWhileItRunsIsWrittenAgain() throws IOException {
    countAndStop(5);
    start(1);
    Files.delete(file(1, "sums"));
    Fixture.eventually("a new checkpoint", () -> Files.exists(file(1, "sums")));
    stop(1);
    countAndStop(7);
    assertEquals(6, board.lowestEntryServed.get());
  }

  @ParameterizedTest
  @ValueSource(strings = {"quorate-sums/2\n", "quorate-sums/3\n", "quorate-sums/4\n"})
  void sumsUnderAnEarlierReleasesTitleAreResumedFrom(String title) throws IOException {
    countAndStop(5);
    Files.write(
        file(1, "sums"),
        new ByteWriter()
            .raw(title.getBytes(ISO_8859_1))
            .raw(cipher(1).encrypt(decrypted(1)))
            .bytes());
    countAndStop(7);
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
