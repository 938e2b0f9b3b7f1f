package org.quorate.protocol.line;

import java.util.List;
import org.quorate.base.ByteReader;

/**
 * A server's immediate word on an open or a post of a member who has pressed Cast. It is not
 * proven. The server holds the request whichever it says.
 */
public enum CastAck {
  WORKING,
  /** Too few authorities answer this server. */
  NO_MASKS,
  /** No replica answers this server. */
  NO_BOARD;

  private static final List<CastAck> ALL = List.of(values());

  public static CastAck decode(byte[] bytes) {
    return ByteReader.whole("ack", bytes, in -> in.oneOf(ALL));
  }

  public byte[] encode() {
    return new byte[] {(byte) ALL.indexOf(this)};
  }
}
