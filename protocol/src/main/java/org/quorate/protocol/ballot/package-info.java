/** What the ballots of all versions share: slots, the bit proof, and verification in batches. */
package org.quorate.protocol.ballot;
