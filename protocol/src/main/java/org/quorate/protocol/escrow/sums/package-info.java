/** The sums of version 3: kept by band, merged into groups of sections, and opened as points. */
package org.quorate.protocol.escrow.sums;
