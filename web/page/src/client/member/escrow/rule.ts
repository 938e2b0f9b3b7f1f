import { Absences } from "../absences.ts";
import type { Ask } from "../ask.ts";
import { type Gathering, type MaskRule, type Next, within } from "../mask-rule.ts";
import { Turns } from "../turns.ts";
import type { Masks, World } from "../world.ts";

/**
 * An escrow slot is as secret as a fresh one until discrete logarithms can be computed. Even one
 * would then give her answers to t - 1 liars, so she escrows only what her Absences excuse. She picks
 * those slots herself, at her commit.
 */
export function escrowRule(world: World, member: number): MaskRule {
  const { authorities, maxAbsent } = world.sizes;
  const helpers = new Turns(authorities, world);
  return {
    at: (sealer, liars) =>
      new AtSealer(maxAbsent, sealer, new Absences(world, member, helpers, liars)),
  };
}

class AtSealer implements Gathering {
  /** Whose notes did not open here. The sealer may have spoiled them, so no other hears of it. */
  readonly unwanted: number[] = [];

  constructor(
    private readonly maxAbsent: number,
    private readonly sealer: number,
    private readonly absences: Absences,
  ) {}

  get isSealerNamed(): boolean {
    return this.absences.excuses(this.sealer);
  }

  startAfresh(): void {
    this.absences.forgetWitnesses();
  }

  take(ask: Ask, masks: Masks): Next {
    const { absences, unwanted } = this;
    absences.take(ask, masks);
    if (ask.question.kind === "open") {
      const { without } = ask.question;
      const fresh = masks.reports.map(([author]) => author);
      unwanted.push(...masks.unopened);
      // The sealer has left out its own mask, or has brought one that she did not want.
      if (!fresh.includes(this.sealer) || fresh.some((j) => without.includes(j))) return "leave";
      // Each further open here wants fewer notes, so she makes at most h of them.
      if (absences.lacking.length > this.maxAbsent)
        return within([...unwanted, ...masks.liars], without) ? "leave" : "open-again";
    }
    return absences.areAllExcused ? "commit" : absences;
  }
}
