package org.quorate.replica.sequencer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;

/** The certificates of the latest blocks, which are read at a vote, a commit and each proposal. */
final class RecentPayloads {
  private static final int KEPT = 8;

  private final SequencedMap<BlockId, List<Certificate>> decoded = new LinkedHashMap<>();

  /** As {@link Payload#decode}. */
  List<Certificate> of(Block block) {
    List<Certificate> certificates =
        decoded.computeIfAbsent(block.id(), _ -> Payload.decode(block.payload()));
    if (decoded.size() > KEPT) {
      decoded.pollFirstEntry();
    }
    return certificates;
  }
}
