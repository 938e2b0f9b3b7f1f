package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.Light;

final class CastNamesTest {
  private final ScriptedNetwork network = new ScriptedNetwork();

  @Test
  void itNamesAServerWhoseSecondNameLeadsNowhereOrToItsSibling(@TempDir Path dir)
      throws IOException {
    LocalElection local = LocalElection.offline(3, 4).members(20).create(dir);
    Manifest manifest = local.folder().manifest();
    String first = manifest.definition().authority(1).counter();
    assertEquals(List.of(), CastNames.faults(manifest, network), "every server is down");

    network.replies.put(first, light(local, 1, false));
    assertEquals(List.of(), CastNames.faults(manifest, network), "it offers no second name");

    network.replies.put(first, light(local, 1, true));
    List<String> faults = CastNames.faults(manifest, network);
    assertEquals(1, faults.size());
    assertTrue(faults.getFirst().contains("does not answer at cast." + first), faults::toString);

    network.replies.put("cast." + first, light(local, 2, true));
    assertEquals(faults, CastNames.faults(manifest, network));

    network.replies.put("cast." + first, light(local, 1, true));
    assertEquals(List.of(), CastNames.faults(manifest, network));
  }

  private static Response light(LocalElection local, int server, boolean castName)
      throws IOException {
    return Response.ok(
        new Light(1, server, 0, 0, 0, 0, List.of(), 0, false, true)
            .withCastName(castName)
            .signed(local.folder().manifest(), local.authorityKeys(1).secrets())
            .encode());
  }
}
