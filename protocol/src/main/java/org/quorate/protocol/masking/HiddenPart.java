package org.quorate.protocol.masking;

import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.definition.Manifest;

/** How a version derives the part of a fresh mask that the voter never learns. */
public interface HiddenPart {
  /** {@code seed} is the authority's among the {@link HiddenSeeds}. */
  Mask of(Manifest manifest, SessionName name, int authority, byte[] serial, byte[] seed);
}
