/** A sealer's side of the board: its links to the replicas, its members' posts and its look-ups. */
package org.quorate.boardclient.posting;
