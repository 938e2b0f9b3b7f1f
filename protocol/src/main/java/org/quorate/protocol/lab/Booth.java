package org.quorate.protocol.lab;

import java.util.Set;
import org.quorate.protocol.BoothRequest;

/** All that one voter's program can reach. It may be real servers, or a forger playing them. */
public interface Booth {
  /** Returns an authority's reply, or no bytes if it gave none. */
  byte[] ask(BoothRequest.Step step, int authority, byte[] request);

  /** Returns the member's encoded standby proofs for these authorities. */
  byte[] standby(int member, Set<Integer> authorities);
}
