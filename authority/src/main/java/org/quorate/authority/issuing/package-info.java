/** An authority's servers: they issue masks, seal ballots and relay for voters. */
package org.quorate.authority.issuing;
