package org.quorate.protocol.masking;

import org.quorate.group.Point;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.definition.Manifest;

/** How a version derives the part of a fresh mask that the voter never learns. */
public interface HiddenPart {
  /** {@code shared} is d_j E, which the sealer computes as k D_j. */
  Mask of(Manifest manifest, SessionName name, int authority, byte[] serial, Point shared);
}
