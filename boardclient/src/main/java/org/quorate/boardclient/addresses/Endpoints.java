package org.quorate.boardclient.addresses;

import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.protocol.definition.Definition;

/** What no notice can add to. {@link AddressBook} lists workers and servers. Nodes count from 1. */
public final class Endpoints {
  private Endpoints() {}

  /**
   * Which of a replica's workers, from 0, stores a full bundle. It differs between replicas, so the
   * loss of the same worker in all of them hides no bundle.
   */
  public static int bundleOwner(int replica, int workers, long bundle) {
    return Math.floorMod(bundle + replica, workers);
  }

  public static Endpoint counter(Definition definition, int authority) {
    Definition.Authority node = definition.authority(authority);
    return new Endpoint(node.counter(), Pin.of(node.pin()));
  }
}
