package org.quorate.boardclient.lights;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;

/** What a member and an operator make of a site's file. */
final class LightReaderTest {
  private static final Rehearsal ELECTION = Rehearsal.create(2);
  private static final Manifest MANIFEST = ELECTION.manifest();
  private static final RecordSource DOWN =
      (_, _) -> {
        throw new ConnectException("no route");
      };

  @TempDir Path site;
  private long nanos;

  @Test
  void membersShareARecentReadAndTheCheckOfAnUnchangedFile() throws Exception {
    LightReader reader = new LightReader(MANIFEST, RecordSource.folder(site), () -> nanos);
    write(7, 1_000);
    LightFile first = reader.read("lights").get(30, SECONDS);
    nanos += 200_000_000;
    assertSame(first, reader.read("lights").get(30, SECONDS));
    write(5, 2_000);
    assertSame(first, reader.read("lights").get(30, SECONDS));
    nanos += 200_000_000;
    assertEquals(5, reader.read("lights").get(30, SECONDS).signed().size());
  }

  @Test
  void aSiteWithoutGoodLightsIsToldFromOneThatIsNotReached() throws IOException {
    assertTrue(LightReader.wasAnswered(failure(RecordSource.folder(site))));
    Files.writeString(site.resolve("lights"), "<html>Not found</html>");
    assertTrue(LightReader.wasAnswered(failure(RecordSource.folder(site))));
    Files.write(site.resolve("lights"), new byte[LightFile.MAX_BYTES + 1]);
    assertTrue(LightReader.wasAnswered(failure(RecordSource.folder(site))));
    assertFalse(LightReader.wasAnswered(failure(DOWN)));
  }

  @Test
  void theCheckSaysWhyLightsAreMissing() throws IOException {
    assertMissing("cannot be read: no route", check(DOWN, 0));
    assertMissing("has no good file lights", check(RecordSource.folder(site), 0));
    write(3, 1_000);
    assertMissing("those of 3 authorities, and needs 4", check(RecordSource.folder(site), 1_000));
    write(4, 1_000);
    assertMissing("is 60 s old", check(RecordSource.folder(site), 61_000));
    assertEquals(
        new LightCheck(true, "The site's lights are 300 ms old."),
        check(RecordSource.folder(site), 1_300));
  }

  private static void assertMissing(String why, LightCheck check) {
    assertTrue(!check.live() && check.text().contains(why), check.text());
  }

  private static LightCheck check(RecordSource source, long time) {
    return LightCheck.of(MANIFEST, source, () -> Instant.ofEpochMilli(time));
  }

  private static Throwable failure(RecordSource source) {
    LightReader reader = new LightReader(MANIFEST, source, () -> 0);
    return assertThrows(ExecutionException.class, () -> reader.read("lights").get(30, SECONDS));
  }

  private void write(int authorities, long time) throws IOException {
    List<Light> lights =
        IntStream.rangeClosed(1, authorities)
            .mapToObj(j -> new Light(j, 1, time, 0, 0, 0, List.of(), 0, false, true))
            .map(light -> light.signed(MANIFEST, ELECTION.secrets(light.authority())))
            .toList();
    LightFeed.folder(site).put("lights", LightFile.of(lights, "").encode(MANIFEST));
  }
}
