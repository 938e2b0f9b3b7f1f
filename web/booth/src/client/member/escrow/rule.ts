import type { Ask } from "../ask.ts";
import { type Gathering, type MaskRule, type Next, within } from "../mask-rule.ts";
import type { Masks, Sizes } from "../world.ts";

/**
 * She commits with whatever good notes her sealer has brought, if they are enough. An escrow slot is
 * as secret as a fresh one, so she needs nobody's word that an authority is absent.
 */
export const escrowRule = (sizes: Sizes): MaskRule => ({
  at: (sealer) => new AtSealer(sizes, sealer),
});

class AtSealer implements Gathering {
  /** Whose notes did not open here. The sealer may have spoiled them, so no other hears of it. */
  readonly unwanted: number[] = [];
  isSealerNamed = false;

  constructor(
    private readonly sizes: Sizes,
    private readonly sealer: number,
  ) {}

  startAfresh(): void {}

  take({ question }: Ask, { reports, liars, unopened }: Masks): Next {
    const { sizes, sealer, unwanted } = this;
    const without = question.kind === "open" ? question.without : [];
    const fresh = reports.map(([author]) => author);
    unwanted.push(...unopened);
    const naming = reports.filter(([, named]) => named.includes(sealer));
    this.isSealerNamed = naming.length >= sizes.threshold;
    // The sealer has left out its own mask, or has brought one that she did not want.
    if (!fresh.includes(sealer) || fresh.some((j) => without.includes(j))) return "leave";
    if (fresh.length >= sizes.authorities - sizes.maxAbsent) return "commit";
    // Each further open here wants fewer notes, so she makes at most h of them.
    return within([...unwanted, ...liars], without) ? "leave" : "open-again";
  }
}
