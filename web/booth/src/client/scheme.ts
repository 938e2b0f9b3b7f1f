import type { Bytes } from "../protocol/bytes.ts";
import type { MemberKey } from "../protocol/credential.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { ESCROW } from "./escrow/scheme.ts";
import type { MaskRule } from "./member/mask-rule.ts";
import type { World } from "./member/world.ts";
import type { SessionSteps } from "./session-steps.ts";
import { STANDBY } from "./standby/scheme.ts";

/** Where the versions differ for a member who casts: "escrow" is version 3, and "standby" 1 and 2. */
export interface Scheme {
  /** Throws Invalid unless what the authorities added to the manifest is fit for use. */
  checkContributions(manifest: Manifest): void;
  newSession(manifest: Manifest, key: MemberKey): SessionSteps;
  maskRule(world: World, member: number): MaskRule;
  /** Whether another ballot of hers could share masks with this one. */
  repeatsMasks(manifest: Manifest, ballot: Bytes): boolean;
}

export const SCHEMES = { standby: STANDBY, escrow: ESCROW };
