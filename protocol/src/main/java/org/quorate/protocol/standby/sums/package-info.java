/** The sums and openings of versions 1 and 2, which are scalars. */
package org.quorate.protocol.standby.sums;
