package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;
import org.quorate.boardclient.health.ProbeWatch;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.Manifest;

class FirstProbeTest {
  @Test
  @KnownBug(id = "B3010", failsWith = "ready before any probe")
  void anAuthorityThatHasReachedNoBoardIsNotReady() {
    Manifest manifest = Rehearsal.create(2).manifest();
    try (MemoryNetwork network = new MemoryNetwork()) {
      // The first loads the classes, which can outlast the fault on a busy machine.
      new ProbeWatch(manifest, network).close();
      try (ProbeWatch watch = new ProbeWatch(manifest, network)) {
        assertFalse(watch.get().ready(), "ready before any probe");
      }
    }
  }
}
