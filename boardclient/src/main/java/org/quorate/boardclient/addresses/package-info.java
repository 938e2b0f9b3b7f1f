/** Where an election's processes are, by its definition and the latest notices. */
package org.quorate.boardclient.addresses;
