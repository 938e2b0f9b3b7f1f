import { type Bytes, Reader, unlessInvalid } from "../../protocol/bytes.ts";
import { FRESH } from "../../protocol/fresh-slot.ts";
import type { Manifest } from "../../protocol/manifest.ts";
import type { Delivery } from "../../protocol/relay.ts";
import { StandbySession } from "../../protocol/standby/session.ts";
import { standbyRule } from "../member/standby/rule.ts";
import type { Masks } from "../member/world.ts";
import type { Scheme } from "../scheme.ts";
import { SessionSteps } from "../session-steps.ts";

/** A fresh slot's serial, commitment and signature. */
const FRESH_SLOT_BYTES = 16 + 32 + 64;

/** Adds the standby slots that her sealer fixes. */
class StandbySteps extends SessionSteps<StandbySession> {
  /** Whether she may use the standby slots is for the errand to say, before it commits. */
  protected override takeDelivery(delivery: Delivery): Masks {
    const { standbyProofs } = delivery;
    const standby = standbyProofs.length > 0 ? this.session.takeStandby(standbyProofs) : [];
    return { ...super.takeDelivery(delivery), standby };
  }
}

/** Her standby masks hide one ballot in version 1, and three in version 2. One more shows which answers differ. */
function repeatsMasks(manifest: Manifest, ballot: Bytes): boolean {
  const input = new Reader(ballot);
  const isAllFresh = () => {
    input.raw(2 + 4 + 1 + 32); // The header and the session.
    return manifest.authorities.every(() => input.u8() === FRESH && input.raw(FRESH_SLOT_BYTES));
  };
  // The board judges bytes that are no ballot.
  return unlessInvalid(isAllFresh) === false;
}

export const STANDBY: Scheme = {
  // Any bytes can be a table's root. She checks her own entry when she needs it.
  checkContributions() {},
  newSession: (manifest, key) => new StandbySteps(manifest, new StandbySession(manifest, key)),
  maskRule: standbyRule,
  repeatsMasks,
};
