package org.quorate.replica.sequencer;

import java.util.List;
import java.util.Map;
import org.quorate.tlog.TreeHead;

/** Signs tree heads as this replica, and turns a quorum of signatures into a checkpoint. */
public interface Heads {
  byte[] sign(TreeHead head);

  /** Tells whether these untrusted bytes are each that replica's signature on the head. */
  boolean verifies(TreeHead head, Map<Integer, byte[]> byReplica);

  /** Returns the checkpoint note for checked signatures, of which this replica's is the first. */
  byte[] assemble(TreeHead head, List<byte[]> signatures);
}
