package org.quorate.net;

import org.jspecify.annotations.Nullable;

/**
 * Where a request came from.
 *
 * @param connection distinguishes the connections that this process has accepted
 * @param pin the caller's proven TLS key. On a port for peers it is always one of theirs. On a
 *     public port nodes have one, and so may anyone, so compare it with the definition
 * @param source distinguishes the networks that callers come from
 * @param hasWaited whether this is the first request of a connection that came through the members'
 *     line, and so has had its turn there
 * @param wentAhead whether it is instead the first of one whose handshake needed no seat
 */
public record Caller(
    long connection, @Nullable Pin pin, long source, boolean hasWaited, boolean wentAhead) {
  /** The caller of a request that has not been sent yet. */
  public static final Caller NONE = new Caller(0, null);

  public Caller(long connection, @Nullable Pin pin, long source, boolean hasWaited) {
    this(connection, pin, source, hasWaited, false);
  }

  /** One that has come through no socket. */
  public Caller(long connection, @Nullable Pin pin) {
    this(connection, pin, 0, false);
  }
}
