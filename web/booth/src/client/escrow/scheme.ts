import { checkEscrowKeys } from "../../protocol/escrow/keys.ts";
import { EscrowSession } from "../../protocol/escrow/session.ts";
import { escrowRule } from "../member/escrow/rule.ts";
import type { Scheme } from "../scheme.ts";
import { SessionSteps } from "../session-steps.ts";

export const ESCROW: Scheme = {
  checkContributions: checkEscrowKeys,
  newSession: (manifest, key) => new SessionSteps(manifest, new EscrowSession(manifest, key)),
  maskRule: escrowRule,
  repeatsMasks: () => false,
};
