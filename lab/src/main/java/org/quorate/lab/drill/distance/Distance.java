package org.quorate.lab.drill.distance;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Pin;
import org.quorate.net.Wire;
import org.quorate.protocol.definition.Definition;

/**
 * Wires that add a round trip. Site N is authority N with replica N, whichever of them exist. The
 * caller's end delays both directions, so the other end needs nothing.
 */
public final class Distance {
  private Distance() {}

  /** For a member, who is this far from every site. */
  public static Wire fromHome(Duration roundTrip) {
    return beyond(Set.of(), roundTrip);
  }

  /** For a node, which is this far from every site but its own. */
  public static Wire fromSite(Definition definition, int site, Duration roundTrip) {
    AddressBook book = new AddressBook(definition);
    Set<Pin> near = new HashSet<>();
    if (site <= definition.authorities().size()) {
      near.add(book.servers(site).getFirst().pin());
    }
    if (site <= definition.replicas().size()) {
      near.add(book.publicPorts(site).getFirst().pin());
    }
    return beyond(near, roundTrip);
  }

  private static Wire beyond(Set<Pin> near, Duration roundTrip) {
    return (socket, to) -> {
      if (roundTrip.isPositive() && !near.contains(to.pin())) {
        LongLink.lay(socket, roundTrip);
      }
    };
  }
}
