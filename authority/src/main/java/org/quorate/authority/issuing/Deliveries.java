package org.quorate.authority.issuing;

import java.util.List;
import java.util.SortedMap;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.line.DeliveryRule;
import org.quorate.protocol.masking.CastingRequest.Step;
import org.quorate.protocol.masking.Sealer;

/** How a server answers opens, in its election's version of the ballot. */
interface Deliveries {
  static Deliveries of(Authority self, WorkLoop work) {
    int needed = self.parameters().authorities() - self.parameters().maxStandby();
    return switch (self.parameters().scheme()) {
      case STANDBY -> new StandbyDeliveries(self, needed, work);
      case ESCROW -> new EscrowDeliveries(self.parameters().threshold(), needed);
    };
  }

  DeliveryRule rule();

  /** The steps that a member can ask of a server. */
  List<Step> steps();

  /** Answers her open with these notes. It may run on an event loop. */
  void deliver(
      Entrant entrant,
      Sealer.Opened opened,
      SortedMap<Integer, byte[]> notes,
      List<Integer> leftOut);
}
