import { times } from "../../../protocol/bytes.ts";
import { type Ask, server } from "../ask.ts";
import { type Gathering, type Helpers, type MaskRule, type Next, within } from "../mask-rule.ts";
import { Turns } from "../turns.ts";
import type { Masks, World } from "../world.ts";
import { Absences } from "./absences.ts";

/**
 * Her code reads a standby slot's share. So she goes without a mask only if her Absences excuse it,
 * and otherwise asks helpers to fetch it.
 */
export function standbyRule(world: World, member: number): MaskRule {
  const helpers = new Turns(world.sizes.authorities, world);
  return { at: (sealer, liars) => new AtSealer(world, member, helpers, sealer, liars) };
}

class AtSealer implements Gathering, Helpers {
  lacking: number[] = [];
  /** Those that the sealer has fixed for the session to go without, or that the next one will. */
  unwanted: number[] = [];
  /** Those that she has asked to fetch the masks that she lacks. */
  private askedToHelp: number[] = [];
  private absences: Absences;

  constructor(
    private readonly world: World,
    private readonly member: number,
    private readonly helpers: Turns,
    private readonly sealer: number,
    private readonly liars: ReadonlySet<number>,
  ) {
    this.absences = new Absences(world.sizes.threshold, liars);
  }

  get isSealerNamed(): boolean {
    return this.absences.excuses(this.sealer);
  }

  startAfresh(): void {
    this.absences = new Absences(this.world.sizes.threshold, this.liars);
    this.unwanted = [];
  }

  take({ question, to }: Ask, masks: Masks): Next {
    if (question.kind === "open") {
      this.unwanted = masks.standby;
      this.askedToHelp = [];
      this.lacking = this.authorities();
    }
    for (const [author, silent] of masks.reports) {
      this.lacking = this.lacking.filter((j) => j !== author);
      for (const j of silent) this.absences.says(author, j);
    }
    const { lacking, unwanted: standby } = this;
    for (const j of lacking) {
      if (question.kind !== "fetch" || question.wanted.includes(j))
        this.absences.says(to.number, j);
    }

    const named = question.kind === "open" ? question.without : [];
    // The sealer has left out a mask that she could have had, or its own.
    if (!within(named, standby) || !within(standby, lacking) || lacking.includes(this.sealer)) {
      return "leave";
    }
    if (this.unexcused().length > 0) return this;
    if (within(lacking, standby)) return "commit";
    this.unwanted = lacking;
    return "open-again";
  }

  /** An authority whose mask she lacks may be dead, so she asks it only when no other is left. */
  next(session: number) {
    const { helpers, world } = this;
    const wanted = this.unexcused();
    const able = this.authorities().filter(
      (j) => !this.askedToHelp.includes(j) && wanted.some((k) => !this.absences.hasSaid(j, k)),
    );
    const live = able.filter((j) => !this.lacking.includes(j));
    const best = [live, able.filter((j) => wanted.includes(j)), able].find(
      (some) => some.length > 0,
    );
    if (best === undefined) return undefined;
    const helper = helpers.next((j) => best.includes(j));
    this.askedToHelp.push(helper);
    return {
      helper: server(helper, helpers.index(this.member, world.servers(helper))),
      fetch: { kind: "fetch", session, wanted } as const,
    };
  }

  private unexcused(): number[] {
    return this.lacking.filter((j) => !this.absences.excuses(j));
  }

  private authorities(): number[] {
    return times(this.world.sizes.authorities, (i) => i + 1);
  }
}
