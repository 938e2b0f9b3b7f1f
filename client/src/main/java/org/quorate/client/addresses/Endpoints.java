package org.quorate.client.addresses;

import java.util.List;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.protocol.definition.Definition;

/** The public addresses in a definition, each with its TLS pin. Nodes are numbered from 1. */
public final class Endpoints {
  private Endpoints() {}

  public static List<Endpoint> workers(Definition definition, int replica) {
    Definition.Replica node = definition.replica(replica);
    Pin pin = Pin.of(node.pin());
    return node.workers().stream().map(worker -> new Endpoint(worker.address(), pin)).toList();
  }

  /** The worker that a member tries first. */
  public static Endpoint worker(Definition definition, int replica, long member) {
    Definition.Replica node = definition.replica(replica);
    return new Endpoint(choose(node.workers(), member).address(), Pin.of(node.pin()));
  }

  /**
   * Which of a replica's workers, from 0, stores a full bundle. It differs between replicas, so the
   * loss of the same worker in all of them hides no bundle.
   */
  public static int bundleOwner(int replica, int workers, long bundle) {
    return Math.floorMod(bundle + replica, workers);
  }

  /** An authority's mask and seal servers. */
  public static List<Endpoint> servers(Definition definition, int authority) {
    Definition.Authority node = definition.authority(authority);
    Pin pin = Pin.of(node.pin());
    return node.servers().stream().map(address -> new Endpoint(address, pin)).toList();
  }

  /** The server that holds a member's sessions. */
  public static Endpoint server(Definition definition, int authority, long member) {
    Definition.Authority node = definition.authority(authority);
    return new Endpoint(choose(node.servers(), member), Pin.of(node.pin()));
  }

  public static Endpoint counter(Definition definition, int authority) {
    Definition.Authority node = definition.authority(authority);
    return new Endpoint(node.counter(), Pin.of(node.pin()));
  }

  private static <T> T choose(List<T> choices, long member) {
    return choices.get(Math.floorMod(member, choices.size()));
  }
}
