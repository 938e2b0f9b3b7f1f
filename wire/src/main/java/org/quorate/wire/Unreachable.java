package org.quorate.wire;

import java.io.IOException;

/** A request got no complete response. It has no stack trace, as outages produce thousands. */
public final class Unreachable extends IOException {
  private final boolean timedOut;

  public Unreachable(String message, boolean timedOut) {
    super(message);
    this.timedOut = timedOut;
  }

  /** True if the server was silent; false if the connection was refused, lost or not trusted. */
  public boolean timedOut() {
    return timedOut;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
