package org.quorate.authority.issuing;

import org.quorate.protocol.masking.Authentic;
import org.quorate.protocol.masking.OpenRequest;

/** A member whose open has been authenticated. */
record Entrant(Authentic request, OpenRequest open, long connection, HeldRequest waiting) {}
