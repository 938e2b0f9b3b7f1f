package org.quorate.replica.worker;

import java.time.Clock;
import java.util.function.Consumer;
import org.quorate.base.Malformed;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.Metrics;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.Committee;

/** What all the parts of a replica in one process share. */
public record Replica(
    ElectionFolder election,
    ReplicaKeyring keys,
    Committee committee,
    PeerPorts peers,
    Clock clock,
    int threads,
    Metrics metrics,
    Consumer<Throwable> onFatal) {

  public Manifest manifest() {
    return election.manifest();
  }

  /** The member's number, checked against the roll's size. */
  int member(long number) {
    int members = election.definition().rollSize();
    if (number < 0 || number >= members) {
      throw new Malformed("members are numbered from 0 to " + (members - 1));
    }
    return (int) number;
  }
}
