import { times } from "../../protocol/bytes.ts";
import type { Masks } from "./answer.ts";
import type { Election } from "./surroundings.ts";

/**
 * The masks that her sessions at one sealer lack. Even one escrow slot could one day give her
 * answers to t - 1 liars. So she goes without a mask only if its authority has lied to her, or if t
 * authorities have said that they lack it, in a note or by answering her without it. One of those
 * is honest. A node's silence to her never counts, so her own link can leave no mask out.
 */
export class SessionMasks {
  lacking: number[] = [];
  private readonly all: number[];
  /** Whose notes did not open here. The sealer may have spoiled them, so no other hears of it. */
  private readonly unopened = new Set<number>();
  private readonly asked = new Set<number>();
  private readonly witnesses = new Map<number, Set<number>>();

  /** `liars` are those whose masks she has proven wrong, at any sealer. The set grows. */
  constructor(
    private readonly election: Election,
    private readonly sealer: number,
    private readonly liars: Set<number>,
  ) {
    this.all = times(election.authorities, (i) => i + 1);
  }

  /** The authorities whose masks her next open here does not want. */
  get unwanted(): number[] {
    return this.all.filter((j) => this.unopened.has(j) || this.liars.has(j));
  }

  /** Takes the answer to an open that did not want those masks, and says what she does next. */
  opened(unwanted: number[], masks: Masks): "go-on" | "open-again" | "leave" {
    this.asked.clear();
    this.lacking = this.all;
    this.take(this.sealer, this.all, masks);
    for (const j of masks.unopened) this.unopened.add(j);
    const hasUnwanted = masks.reports.some(([author]) => unwanted.includes(author));
    if (this.lacking.includes(this.sealer) || hasUnwanted) return "leave";
    if (this.lacking.length <= this.election.maxAbsent) return "go-on";
    // Each further open here wants fewer notes, so she makes at most h of them.
    return this.unwanted.every((j) => unwanted.includes(j)) ? "leave" : "open-again";
  }

  /** Takes an authority's answer to a request for these masks. */
  take(carrier: number, wanted: number[], { liars, reports }: Masks): void {
    for (const j of liars) this.liars.add(j);
    for (const [author, named] of reports) {
      this.lacking = this.lacking.filter((j) => j !== author);
      for (const j of named) this.witnessesOf(j).add(author);
    }
    for (const j of wanted) if (this.lacking.includes(j)) this.witnessesOf(j).add(carrier);
  }

  /** The masks that she lacks and may not go without. */
  get needed(): number[] {
    return this.lacking.filter(
      (j) => !this.liars.has(j) && this.witnessesOf(j).size < this.election.threshold,
    );
  }

  /** Whether that authority would bring a mask that she needs, or else be one more witness. */
  couldHelp(helper: number): boolean {
    return !this.asked.has(helper) && this.needed.some((j) => !this.witnessesOf(j).has(helper));
  }

  /** The lower, the sooner she asks it. One whose mask she lacks may be dead. */
  rankAsHelper(helper: number): number {
    if (!this.lacking.includes(helper)) return 0;
    return this.needed.includes(helper) ? 1 : 2;
  }

  asks(helper: number): void {
    this.asked.add(helper);
  }

  /** What was said for an earlier ballot of hers may no longer be true. */
  forgetWitnesses(): void {
    this.witnesses.clear();
  }

  private witnessesOf(authority: number): Set<number> {
    const witnesses = this.witnesses.get(authority) ?? new Set();
    this.witnesses.set(authority, witnesses);
    return witnesses;
  }
}
