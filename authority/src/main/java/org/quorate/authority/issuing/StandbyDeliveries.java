package org.quorate.authority.issuing;

import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.line.DeliveryRule;
import org.quorate.authority.line.Rounds.Lane;
import org.quorate.authority.line.standby.WitnessRule;
import org.quorate.net.Response;
import org.quorate.protocol.masking.CastingRequest.Step;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.Sealer;

/**
 * Versions 1 and 2: the sealer fixes her standby slots, and gives her their entries in the tables.
 */
record StandbyDeliveries(Authority self, int needed, WorkLoop work) implements Deliveries {
  @Override
  public DeliveryRule rule() {
    return new WitnessRule(self.parameters().threshold(), needed);
  }

  @Override
  public List<Step> steps() {
    return List.of(Step.OPEN, Step.MASK, Step.COMMIT, Step.RESPOND);
  }

  @Override
  public void deliver(
      Entrant entrant,
      Sealer.Opened opened,
      SortedMap<Integer, byte[]> notes,
      List<Integer> leftOut) {
    List<Integer> wanted = entrant.open().order().wanted();
    List<Integer> standby =
        IntStream.rangeClosed(1, self.parameters().authorities())
            .filter(j -> leftOut.contains(j) || !wanted.contains(j))
            .boxed()
            .toList();
    opened.session().goWithout(standby);
    HeldRequest waiting = entrant.waiting();
    Runnable reply =
        () -> {
          try {
            int member = opened.session().member();
            byte[] proofs =
                standby.isEmpty()
                    ? new byte[0]
                    : self.election().standbyProofs(member, standby).encode();
            waiting.answer(
                Response.ok(new Delivery(opened.reply().encode(), notes, proofs).encode()));
          } catch (RuntimeException damagedTable) {
            waiting.reply.completeExceptionally(damagedTable);
          }
        };
    // The tables are on disk, and this may be an event loop.
    if (standby.isEmpty()) {
      reply.run();
    } else if (!work.add(Lane.STARTED, new Job.Chore(reply))) {
      waiting.answer(CastingSteps.FULL);
    }
  }
}
