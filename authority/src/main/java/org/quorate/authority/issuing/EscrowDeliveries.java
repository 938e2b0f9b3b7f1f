package org.quorate.authority.issuing;

import java.util.List;
import java.util.SortedMap;
import org.quorate.authority.line.DeliveryRule;
import org.quorate.authority.line.escrow.LingerRule;
import org.quorate.net.Response;
import org.quorate.protocol.masking.CastingRequest.Step;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.Sealer;

/** Version 3: she gets the notes that have come, and fetches or escrows the others herself. */
record EscrowDeliveries(int threshold, int needed) implements Deliveries {
  @Override
  public DeliveryRule rule() {
    return new LingerRule(threshold, needed);
  }

  @Override
  public List<Step> steps() {
    return List.of(Step.OPEN, Step.MASK, Step.COMMIT, Step.RESPOND, Step.TEST);
  }

  @Override
  public void deliver(
      Entrant entrant,
      Sealer.Opened opened,
      SortedMap<Integer, byte[]> notes,
      List<Integer> leftOut) {
    entrant
        .waiting()
        .answer(Response.ok(new Delivery(opened.reply().encode(), notes, new byte[0]).encode()));
  }
}
