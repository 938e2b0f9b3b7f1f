import { CROWDED_HOURS_GAP } from "../protocol/casting-limits.ts";
import type { Verdict } from "./board.ts";
import type { End } from "./errand-runner.ts";
import { Pause } from "./timing.ts";

/** Milliseconds before she first asks her sealer again. Each later gap is twice the last. */
const FIRST_GAP = 500;

/** So many look-ups through a sealer may fail before she opens connections to replicas. */
const SEALERS_TRIES = 3;

/** Whom she can ask. */
export interface Sources {
  /** Whether her sealer has told of a crowd, which her questions must not add to. */
  isCrowded(): boolean;
  /** One try, on the connection that she has. Undefined if it brings no word on her. */
  askSealer(): Promise<End | undefined>;
  /** Goes on until the replicas have answered, or it is stopped. */
  askReplicas(): { readonly result: Promise<End>; stop(): void };
}

/**
 * Finds out whether her code has voted, when her greeting did not say. Silence is never taken for
 * "no": it goes on asking until it has an answer, or is stopped.
 */
export class VotedCheck {
  /** It comes only if she has a ballot, or can have none. */
  readonly verdict: Promise<Verdict>;
  private give = (_: Verdict) => {};
  private fail = (_: unknown) => {};
  private readonly pause = new Pause();
  private replicas: ReturnType<Sources["askReplicas"]> | undefined;
  private state: "idle" | "asking" | "over" = "idle";

  /** `tell` hears false once the first look-up has failed, and true once no ballot is found. */
  constructor(
    private readonly sources: Sources,
    private readonly tell: (isChecked: boolean) => void,
  ) {
    this.verdict = new Promise((give, fail) => {
      [this.give, this.fail] = [give, fail];
    });
  }

  /** A greeting has come without a word on her. */
  missed(): void {
    if (this.state !== "idle") return;
    this.state = "asking";
    this.tell(false);
    this.keepAsking().catch(this.fail);
  }

  /** Also in a crowd, since she has asked for it or has no sealer. */
  askReplicas(): void {
    if (this.state === "over" || this.replicas) return;
    this.replicas = this.sources.askReplicas();
    this.replicas.result.then((end) => this.hear(end), this.fail);
  }

  tryNow(): void {
    if (!this.sources.isCrowded()) this.pause.end();
  }

  hear(end: End): void {
    if (this.state === "over" || end.kind === "made") return;
    this.stop();
    if (end.kind === "not-voted") this.tell(true);
    else this.give(end);
  }

  stop(): void {
    this.state = "over";
    this.replicas?.stop();
    this.pause.end();
  }

  private async keepAsking(): Promise<void> {
    const { sources } = this;
    for (let tries = 1; this.state === "asking"; tries++) {
      if (tries >= SEALERS_TRIES && !sources.isCrowded()) this.askReplicas();
      const gap = sources.isCrowded() ? CROWDED_HOURS_GAP : FIRST_GAP * 2 ** (tries - 1);
      await this.pause.wait(Math.min(gap, CROWDED_HOURS_GAP));
      const end = this.state === "asking" && (await sources.askSealer());
      if (end) this.hear(end);
    }
  }
}
