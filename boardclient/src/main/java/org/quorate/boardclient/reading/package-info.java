/** Reads the board and trusts only what a quorum signed. */
package org.quorate.boardclient.reading;
