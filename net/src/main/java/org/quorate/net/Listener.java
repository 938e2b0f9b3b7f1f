package org.quorate.net;

/** A listening socket. */
public interface Listener extends AutoCloseable {
  /** The bound port, which is of interest when port 0 was asked for. */
  int port();

  @Override
  void close();
}
