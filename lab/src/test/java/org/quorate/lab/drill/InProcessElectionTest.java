package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InProcessElectionTest {
  /** The build only warns when it fails, so nothing else would notice. */
  @Test
  void votersGetReceiptsBeforeAndAfterTheRestart(@TempDir Path work) throws Exception {
    List<Long> receipts = InProcessElection.play(work);
    assertTrue(receipts.getFirst() > 0 && receipts.getLast() > 0, receipts::toString);
  }
}
