package org.quorate.boardclient.reading;

import java.net.URI;
import java.nio.file.AccessDeniedException;

/** A web host's refusal of a file. Many hosts answer so for one that they do not have. */
public final class HiddenOrMissing extends AccessDeniedException {
  private static final long serialVersionUID = 1;

  HiddenOrMissing(URI url, String reason) {
    super(url.toString(), null, reason);
  }
}
