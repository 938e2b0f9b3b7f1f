/**
 * Whom a member may go without: an authority that has lied to her, or that t authorities have said
 * they lack, in a note or by answering her without its mask. Silence and slowness never count.
 */
export class Absences {
  private readonly lackedBy = new Map<number, Set<number>>();

  /** `liars` is shared by all her places, and grows. */
  constructor(
    private readonly threshold: number,
    private readonly liars: ReadonlySet<number>,
  ) {}

  says(witness: number, lacks: number): void {
    this.lackedBy.set(lacks, (this.lackedBy.get(lacks) ?? new Set<number>()).add(witness));
  }

  hasSaid(witness: number, lacks: number): boolean {
    return this.lackedBy.get(lacks)?.has(witness) ?? false;
  }

  excuses(authority: number): boolean {
    return this.liars.has(authority) || (this.lackedBy.get(authority)?.size ?? 0) >= this.threshold;
  }
}
