import type { Ask } from "../ask.ts";
import { type Gathering, type MaskRule, type Next, within } from "../mask-rule.ts";
import type { Masks, Sizes } from "../world.ts";

/**
 * She commits with whatever good notes her sealer has brought, if they are enough. An escrow slot is
 * as secret as a fresh one until discrete logarithms can be computed. A sealer could then read a
 * ballot with t - 1 of them, by its own share. So for that many she needs a second authority's word:
 * in its note, or as her next sealer.
 */
export function escrowRule(sizes: Sizes): MaskRule {
  const doubted = { sealer: 0 };
  return { at: (sealer, liars) => new AtSealer(sizes, sealer, liars, doubted) };
}

class AtSealer implements Gathering {
  /** Whose notes did not open here. The sealer may have spoiled them, so no other hears of it. */
  readonly unwanted: number[] = [];
  isSealerNamed = false;

  constructor(
    private readonly sizes: Sizes,
    private readonly sealer: number,
    private readonly liars: ReadonlySet<number>,
    /** The first sealer whose word stood alone, or 0. */
    private readonly doubted: { sealer: number },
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
    if (fresh.length >= sizes.authorities - sizes.maxAbsent) return this.withEnough(reports);
    // Each further open here wants fewer notes, so she makes at most h of them.
    return within([...unwanted, ...liars], without) ? "leave" : "open-again";
  }

  private withEnough(reports: Masks["reports"]): Next {
    const { sizes, sealer, doubted } = this;
    const all = Array.from({ length: sizes.authorities }, (_, i) => i + 1);
    const absent = all.filter((j) => reports.every(([author]) => author !== j));
    const named = reports.flatMap(([author, names]) => (author === sealer ? [] : names));
    if (absent.length < sizes.threshold - 1 || within(absent, [...this.liars, ...named]))
      return "commit";
    if (doubted.sealer === 0) {
      doubted.sealer = sealer;
      return { absent };
    }
    return doubted.sealer === sealer ? "leave" : "commit";
  }
}
