package org.quorate.boardclient.addresses;

/**
 * A process that a member can connect to.
 *
 * @param number the authority's or the replica's, from 1
 * @param index which of its servers or workers, from 0
 */
public record Peer(boolean isAuthority, int number, int index) {
  public static Peer server(int authority, int index) {
    return new Peer(true, authority, index);
  }

  public static Peer worker(int replica, int index) {
    return new Peer(false, replica, index);
  }
}
