package org.quorate.protocol.lights;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.base.Json;
import org.quorate.base.Malformed;
import org.quorate.group.Schnorr;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Term;

final class LightFileTest {
  private final Rehearsal election = Rehearsal.create(Rehearsal.standard(2), new Random(1));
  private final Manifest manifest = election.manifest();

  @Test
  void theFrozenSamplesReadAsTheyWereWritten() throws IOException {
    Manifest frozen = Manifest.decode(sample("manifest"));
    Light light = Light.decode(frozen.parameters(), sample("light"));
    assertEquals(
        List.of(2, 3, 1_800_000_000_123L, 4_500, 61_000, 280, List.of(5, 7), 1_800_003_600_000L),
        List.of(
            light.authority(),
            light.server(),
            light.time(),
            light.line(),
            light.behind(),
            light.board(),
            light.silent(),
            light.deadline()));
    assertEquals(
        List.of(false, false, true), List.of(light.closed(), light.quiet(), light.castName()));
    assertArrayEquals(sample("light"), light.encode());

    LightFile file = LightFile.decode(frozen, sample("lights"));
    assertEquals("000102030405060708090a0b0c0d0e0f", file.notices());
    assertEquals(List.of(1, 2, 3, 4), file.lights().stream().map(Light::authority).toList());
    assertEquals(List.of(1, 2, 4), file.signed().stream().map(Light::authority).toList());
    assertArrayEquals(sample("lights"), file.encode(frozen));
  }

  @Test
  void theSignatureCoversEveryByteAndTheElection() {
    byte[] bytes = light(2, 1).signed(manifest, election.secrets(2)).encode();
    assertTrue(holds(manifest, bytes));
    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      byte[] changed = bytes.clone();
      changed[bit / 8] ^= (byte) (1 << (bit % 8));
      assertFalse(holds(manifest, changed), "bit " + bit);
    }
    Manifest sameKeys =
        Rehearsal.of(
                manifest.definition().with(Term.QUORUM, 1),
                IntStream.rangeClosed(1, 7).mapToObj(election::secrets).toList())
            .manifest();
    assertFalse(holds(sameKeys, bytes));
    byte[] file = LightFile.of(List.of(), "").encode(manifest);
    assertThrows(Malformed.class, () -> LightFile.decode(sameKeys, file));
  }

  @Test
  void aServerCannotSpeakTwiceInOneFile() {
    byte[] twice = LightFile.of(List.of(light(1, 1), light(1, 1)), "").encode(manifest);
    assertThrows(Malformed.class, () -> LightFile.decode(manifest, twice));
  }

  @Test
  void theLongestLightHasTheStatedSize() {
    List<Integer> all = IntStream.rangeClosed(1, Parameters.MAX_AUTHORITIES).boxed().toList();
    assertEquals(
        Light.MAX_BYTES, new Light(1, 1, 0, 0, 0, 0, all, 0, false, false).encode().length);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "3, 15", "5, 2", "59, 15", "60, 15", "255, 64"})
  void eachServerGetsAnEqualShareAndEachFileStaysSmall(int count, int parts) {
    List<Integer> numbers = IntStream.rangeClosed(1, count).boxed().toList();
    List<@Nullable Light> lights = new ArrayList<>(numbers.stream().map(n -> light(1, n)).toList());
    int[] members = new int[count];
    for (int i = 0; i < 100 * count; i++) {
      double place = (i + 0.5) / (100 * count);
      List<Light> part = LightParts.select(lights, LightParts.index(place, parts), parts);
      assertTrue(part.size() <= LightParts.SERVERS + 1, part.size() + " lights");
      LightView view = new LightView(1, place, _ -> numbers);
      view.take(LightFile.of(part, ""), 0);
      members[view.server(1, 0) - 1]++;
    }
    assertEquals(List.of(100), Arrays.stream(members).distinct().boxed().toList());
  }

  @Test
  void aPartWhoseServersAreDownGetsTheNextOnesAndAddedServersCannotSwellIt() {
    List<@Nullable Light> lights = new ArrayList<>();
    IntStream.rangeClosed(1, 60).forEach(n -> lights.add(n > 55 || n == 2 ? null : light(1, n)));
    assertEquals(
        List.of(1, 3, 4, 5),
        LightParts.select(lights, 14, 15).stream().map(Light::server).toList());
    assertEquals(LightParts.MOST_SERVERS, LightParts.select(lights, 0, 1).size());
  }

  private static boolean holds(Manifest manifest, byte[] light) {
    try {
      return Schnorr.verifyAll(List.of(Light.decode(manifest.parameters(), light).claim(manifest)))[
          0];
    } catch (Malformed refused) {
      return false;
    }
  }

  private static Light light(int authority, int server) {
    return new Light(authority, server, 1_000, 20, 0, 30, List.of(3), 9_000, false, true);
  }

  private static byte[] sample(String name) throws IOException {
    byte[] json = Files.readAllBytes(Path.of("../testdata/vectors/lights/vectors.json"));
    return HexFormat.of().parseHex(Json.MAPPER.readTree(json).get(name).stringValue());
  }
}
