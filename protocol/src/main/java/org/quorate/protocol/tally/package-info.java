/**
 * The sums of the ballots, the authorities' openings, and the result that follows from them. Each
 * version's arithmetic is in a package of its own, which {@code scheme.TallyScheme} picks.
 */
package org.quorate.protocol.tally;
