/** The public sums, the authorities' openings, and the result that follows from them. */
package org.quorate.protocol.tally;
