import { Absences } from "../absences.ts";
import type { Ask } from "../ask.ts";
import { type Gathering, type MaskRule, type Next, within } from "../mask-rule.ts";
import { Turns } from "../turns.ts";
import type { Masks, World } from "../world.ts";

/**
 * Her code reads a standby slot's share. So she goes without a mask only if her Absences excuse it,
 * and otherwise asks helpers to fetch it.
 */
export function standbyRule(world: World, member: number): MaskRule {
  const helpers = new Turns(world.sizes.authorities, world);
  return {
    at: (sealer, liars) => new AtSealer(sealer, new Absences(world, member, helpers, liars)),
  };
}

class AtSealer implements Gathering {
  /** Those that the sealer has fixed for the session to go without, or that the next one will. */
  unwanted: number[] = [];

  constructor(
    private readonly sealer: number,
    private readonly absences: Absences,
  ) {}

  get isSealerNamed(): boolean {
    return this.absences.excuses(this.sealer);
  }

  startAfresh(): void {
    this.absences.forgetWitnesses();
    this.unwanted = [];
  }

  take(ask: Ask, masks: Masks): Next {
    const { absences } = this;
    if (ask.question.kind === "open") this.unwanted = masks.standby;
    absences.take(ask, masks);
    const { lacking } = absences;
    const standby = this.unwanted;
    const named = ask.question.kind === "open" ? ask.question.without : [];
    // The sealer has left out a mask that she could have had, or its own.
    if (!within(named, standby) || !within(standby, lacking) || lacking.includes(this.sealer)) {
      return "leave";
    }
    if (!absences.areAllExcused) return absences;
    if (within(lacking, standby)) return "commit";
    this.unwanted = lacking;
    return "open-again";
  }
}
