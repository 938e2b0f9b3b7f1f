package org.quorate.net;

/** How a new connection asks to be let in, by the server name in its TLS hello. */
public enum Entrance {
  /** For nodes, commands and booths. They have a small line of their own. */
  SIDE,
  /** For a member at home. */
  MEMBER,
  /** For a member who has pressed Cast. She goes first, for at most half of the seats given. */
  CAST;

  /** Before a server's host name, it makes the name by which a browser asks for {@link #CAST}. */
  public static final String CAST_PREFIX = "cast.";

  /** The name by which a client with no key asks for this, and for the server's pinned key. */
  public String serverName() {
    return Tls.nameFor(this);
  }
}
