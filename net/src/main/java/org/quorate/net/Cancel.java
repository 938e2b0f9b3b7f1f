package org.quorate.net;

/** Stops a timer. Harmless once it has fired. */
@FunctionalInterface
public interface Cancel {
  void cancel();
}
