import type { SessionSteps } from "./session-steps.ts";
import { sleep } from "./timing.ts";

/** Makes her next session while she reads, so that less arithmetic is left for the review. */
export class SpareSession {
  private spare: SessionSteps | undefined;

  constructor(private readonly make: () => SessionSteps) {}

  /** It works in short pieces, and stops when the session is taken. */
  async warmUp(): Promise<void> {
    if (this.spare) return;
    const spare = this.make();
    this.spare = spare;
    const pieces = spare.warmUp();
    do await sleep(0);
    while (this.spare === spare && !pieces.next().done);
  }

  take(): SessionSteps {
    const steps = this.spare ?? this.make();
    this.spare = undefined;
    return steps;
  }
}
