package org.quorate.tlog;

import org.quorate.base.Malformed;

/** Names one history: the number of entries and the RFC 6962 root over them. */
public record TreeHead(long size, Hash root) {
  public TreeHead {
    if (size < 0) {
      throw new Malformed("a tree cannot have " + size + " entries");
    }
  }
}
