package org.quorate.net;

import java.util.function.BooleanSupplier;

/**
 * How many strangers' handshakes a port pays for. The others wait, most of them in the kernel.
 *
 * @param share of the CPU time that the process gets or leaves idle
 * @param takeTurn is asked before each handshake, on an event loop, and again later if it refuses
 */
public record HandshakeLimit(double share, BooleanSupplier takeTurn) {
  public static final HandshakeLimit HALF = new HandshakeLimit(1 / 2.0, () -> true);

  /** For a port whose strangers matter less than the process's other work. */
  public static final HandshakeLimit SIXTH = new HandshakeLimit(1 / 6.0, () -> true);

  public HandshakeLimit byTurns(BooleanSupplier turns) {
    return new HandshakeLimit(share, turns);
  }
}
