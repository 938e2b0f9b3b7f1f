package org.quorate.client.casting;

import java.util.function.BiFunction;
import java.util.function.Function;
import org.quorate.client.member.MaskRule;
import org.quorate.client.member.World;
import org.quorate.client.member.escrow.EscrowRule;
import org.quorate.client.member.standby.StandbyRule;
import org.quorate.protocol.definition.Manifest;

/**
 * All that a member does differently in each version of the ballot.
 *
 * @param masks makes the rule for the member of this index
 * @param session begins a session
 */
record CastingRules(
    BiFunction<World, Integer, MaskRule> masks, Function<ClientParts, SessionSteps> session) {
  static CastingRules of(Manifest manifest) {
    return switch (manifest.parameters().scheme()) {
      case STANDBY -> new CastingRules(StandbyRule::new, StandbySteps::new);
      case ESCROW -> new CastingRules(EscrowRule::new, SessionSteps::new);
    };
  }
}
