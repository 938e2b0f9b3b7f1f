const FIRST_GAP = 500;

/** The gap stops growing at 32 s. */
const MOST_DOUBLINGS = 6;

/**
 * How soon she may try another sealer after one has kept her waiting. She cannot tell a dead server
 * from an overloaded one, and each try costs a handshake. So her tries get ever rarer, or a crowd of
 * them would keep the servers overloaded for good. Servers that refuse at once do not slow her down.
 */
export class Pacing {
  private lastStart = 0;
  private lastWasOverdue = false;
  private sawSlowness = false;
  private tries = 0;
  private doublings = 0;
  private jitter = 1;

  /** `quickTries` is how many sealers may be dead, which she gets past without a gap after Cast. */
  constructor(private readonly quickTries: number) {}

  /** The earliest moment for her next attempt, in milliseconds. */
  nextStart(cast: boolean): number {
    if (!this.lastWasOverdue || this.isQuick(cast)) return 0;
    return this.lastStart + FIRST_GAP * 2 ** this.doublings * this.jitter;
  }

  started(cast: boolean, now: number): void {
    if (this.lastWasOverdue) {
      if (!this.isQuick(cast)) this.doublings = Math.min(MOST_DOUBLINGS, this.doublings + 1);
      this.tries++;
    }
    this.lastStart = now;
    this.lastWasOverdue = false;
    this.jitter = 0.75 + Math.random() / 2;
  }

  overdue(): void {
    this.lastWasOverdue = true;
  }

  /** An overdue reply has come after all, so that server was slow and not dead. */
  cameLate(): void {
    this.sawSlowness = true;
  }

  /** A sealer has opened her session in good time. */
  openedPromptly(): void {
    this.lastWasOverdue = false;
    this.sawSlowness = false;
    this.tries = 0;
    this.doublings = 0;
  }

  private isQuick(cast: boolean): boolean {
    return cast && !this.sawSlowness && this.tries < this.quickTries;
  }
}
