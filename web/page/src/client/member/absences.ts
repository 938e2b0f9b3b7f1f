import { times } from "../../protocol/bytes.ts";
import { type Ask, type Peer, type Question, server } from "./ask.ts";
import type { Turns } from "./turns.ts";
import type { Masks, World } from "./world.ts";

/**
 * The masks that her session at one sealer lacks. She may go without that of an authority which has
 * lied to her, or which t authorities have said they lack, in a note or by answering her without it.
 * She asks helpers to fetch any other. A node's silence to her never counts.
 */
export class Absences {
  lacking: number[] = [];
  private askedToHelp: number[] = [];
  private readonly lackedBy = new Map<number, Set<number>>();

  /** `helpers` and `liars` are shared by all her places, and the latter grows. */
  constructor(
    private readonly world: World,
    private readonly member: number,
    private readonly helpers: Turns,
    private readonly liars: ReadonlySet<number>,
  ) {}

  /** Takes the notes that came in the answer to an open or a fetch. */
  take({ question, to }: Ask, { reports }: Masks): void {
    if (question.kind === "open") {
      this.askedToHelp = [];
      this.lacking = this.authorities();
    }
    for (const [author, silent] of reports) {
      this.lacking = this.lacking.filter((j) => j !== author);
      for (const j of silent) this.says(author, j);
    }
    for (const j of this.lacking) {
      if (question.kind !== "fetch" || question.wanted.includes(j)) this.says(to.number, j);
    }
  }

  forgetWitnesses(): void {
    this.lackedBy.clear();
  }

  excuses(authority: number): boolean {
    return (
      this.liars.has(authority) || this.witnesses(authority).size >= this.world.sizes.threshold
    );
  }

  get areAllExcused(): boolean {
    return this.lacking.every((j) => this.excuses(j));
  }

  /**
   * Her next request for this session, unless she has asked all who could help. An authority whose
   * mask she lacks may be dead, so she asks it only when no other is left.
   */
  nextHelp(session: number): { helper: Peer; fetch: Question } | undefined {
    const { helpers, world } = this;
    const wanted = this.lacking.filter((j) => !this.excuses(j));
    const able = this.authorities().filter(
      (j) => !this.askedToHelp.includes(j) && wanted.some((k) => !this.witnesses(k).has(j)),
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
      fetch: { kind: "fetch", session, wanted },
    };
  }

  private says(witness: number, lacks: number): void {
    this.lackedBy.set(lacks, this.witnesses(lacks).add(witness));
  }

  private witnesses(authority: number): Set<number> {
    return this.lackedBy.get(authority) ?? new Set();
  }

  private authorities(): number[] {
    return times(this.world.sizes.authorities, (i) => i + 1);
  }
}
