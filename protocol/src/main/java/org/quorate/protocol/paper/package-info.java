/** Paper ballots: their groups, and the counts that the paper officer signs. */
package org.quorate.protocol.paper;
