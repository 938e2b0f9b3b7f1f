package org.quorate.client.casting;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.quorate.client.casting.ClientTotals.Event;
import org.quorate.client.member.Answer;
import org.quorate.client.member.Ask;
import org.quorate.net.Request;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.roll.StandbyProofs;

/** A session of version 1 or 2, which also takes standby slots and asks helpers for masks. */
final class StandbySteps extends SessionSteps {
  private final VoterArithmetic.Standby standby;

  StandbySteps(ClientParts parts) {
    super(parts);
    standby = Objects.requireNonNull(curve.standby);
  }

  CompletableFuture<Exchange> fetch(int helper, Ask.Fetch fetch) {
    totals.count(Event.FETCHES);
    List<Integer> wanted = fetch.wanted().stream().sorted().toList();
    return curve
        .drawKey
        .run(true, ahead)
        .thenCompose(
            unwrap ->
                step(
                        standby.requestMasks(),
                        Map.of(helper, new MaskOrder(wanted, unwrap.wrapKey())))
                    .thenApply(
                        signed ->
                            new Exchange(
                                Request.post("/mask", Objects.requireNonNull(signed.get(helper))),
                                reply ->
                                    masks(
                                        unwrap,
                                        delivery(CastingRequest.Step.MASK, reply),
                                        Set.of()))));
  }

  /** Whether she may use these slots is for the errand to say, before it commits. */
  @Override
  CompletableFuture<Set<Integer>> takeFixedSlots(Delivery delivery) {
    if (delivery.standby().length == 0) {
      return completedFuture(Set.of());
    }
    try {
      Set<Integer> fixed =
          StandbyProofs.decode(delivery.standby()).items().stream()
              .map(StandbyProofs.Item::authority)
              .collect(Collectors.toSet());
      session().wantStandby(fixed);
      return step(standby.takeStandby(), delivery.standby()).thenApply(_ -> fixed);
    } catch (IllegalArgumentException malformed) {
      throw new Spoiled(new Answer.SealerLied());
    }
  }
}
