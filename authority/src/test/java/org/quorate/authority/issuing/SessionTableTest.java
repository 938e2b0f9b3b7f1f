package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.definition.Parameters;

final class SessionTableTest {
  /** A scalar's five words, its header, and a reference to it. */
  private static final int SCALAR_BYTES = 60;

  @Test
  void aFullTableOfLargeEscrowSessionsFitsHalfOfTheHeap() {
    long heap = 1L << 30;
    Parameters large = new Parameters(7, 4, 100, 1, 1_000);
    long held = (long) SessionTable.capacity(large, heap) * large.lanes() * SCALAR_BYTES;
    assertTrue(held > heap / 8 && held < heap / 2, held + " bytes");
  }
}
