package org.quorate.client.casting;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.quorate.client.member.Answer;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.roll.StandbyProofs;

/** A session of version 1 or 2, which also takes standby slots. */
final class StandbySteps extends SessionSteps {
  StandbySteps(ClientParts parts) {
    super(parts);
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
      return step(Objects.requireNonNull(curve.takeStandby), delivery.standby())
          .thenApply(_ -> fixed);
    } catch (IllegalArgumentException malformed) {
      throw new Spoiled(new Answer.SealerLied());
    }
  }
}
