/** How far a member has come: reading, reviewing some answers, or having pressed Cast. */
export class Intent {
  isCast = false;
  private answers: boolean[] | undefined;
  private waiting: (() => void)[] = [];

  /** Nothing changes once she has pressed Cast. */
  review(answers: boolean[]): void {
    if (this.isCast) return;
    this.answers = answers;
    for (const wake of this.waiting.splice(0)) wake();
  }

  cast(answers: boolean[]): void {
    this.review(answers);
    this.isCast = true;
  }

  /** Her latest answers, once she has any. */
  async latest(): Promise<boolean[]> {
    while (this.answers === undefined) await this.change();
    return this.answers;
  }

  async pressed(): Promise<void> {
    while (!this.isCast) await this.change();
  }

  /** True when she casts these answers, and false as soon as she has others. */
  async casts(committed: boolean[]): Promise<boolean> {
    const same = () => committed.every((bit, i) => bit === this.answers?.[i]);
    while (!this.isCast && same()) await this.change();
    return same();
  }

  private change(): Promise<void> {
    return new Promise((wake) => this.waiting.push(wake));
  }
}
