import { at } from "../protocol/bytes.ts";
import { Attempt, type AttemptEnd, type Sealer, Stage } from "./attempt.ts";
import { Mailbox } from "./mailbox.ts";
import { isBusy, type Reply } from "./network.ts";
import type { Delay, Visit } from "./visit.ts";

const SAID: Record<number, Delay> = {
  403: "unknown-code",
  410: "closed",
  425: "early",
  429: "busy",
  503: "busy",
};

interface Runner {
  readonly sealer: Sealer;
  readonly dropped: AbortController;
  stage: number;
  overdue: boolean;
}

export type Made = Extract<AttemptEnd, { kind: "made" }>;

/**
 * Her attempts at one sealer after another, until one makes a ballot or no sealer is left.
 *
 * A sealer whose reply is overdue is not dropped. She starts at the next as well and goes on with
 * whichever gets further first, so being slow everywhere never costs her a session. At most t
 * attempts run at once, since one of those is with an honest sealer.
 */
export class Round {
  /** Whether any authority has answered at all. */
  answered = false;
  /** Whether any sealer was slow or busy. */
  wasSlow = false;
  /** In the order in which they started. */
  private running: Runner[] = [];
  /** An attempt's end, or undefined when another attempt may have become due. */
  private readonly news = new Mailbox<[Runner, AttemptEnd] | undefined>();
  private readonly heard: Delay[] = [];

  constructor(
    private readonly visit: Visit,
    private readonly onOpened: (address: string) => void,
  ) {}

  /** The first ballot that any attempt finishes. Any other is dropped unseen. */
  async run(stop: AbortSignal): Promise<Made | undefined> {
    const { intent, pacing } = this.visit;
    // Cast may end a gap.
    if (!intent.isCast)
      this.news.expect(
        0,
        intent.pressed().then(() => undefined),
      );
    try {
      for (let afterPause = 0; !stop.aborted; ) {
        const nextStart = Math.max(afterPause, pacing.nextStart(intent.isCast));
        const paused = performance.now() < nextStart;
        if (!paused && !this.startNext()) break;
        const letter = await this.news.next(paused ? nextStart : Number.POSITIVE_INFINITY);
        if (letter?.value === undefined) continue;
        const [runner, end] = letter.value;
        if (!this.running.includes(runner)) continue;
        if (end.kind === "made") return end;
        this.drop(runner);
        if (end.kind === "changed") this.start(end.sealer);
        else if (end.kind === "more-servers") this.startAt(runner.sealer.authority, true);
        else afterPause = performance.now() + this.pauseAfter(end.refusal);
        // An honest one is among them, so she asks the board and waits for no silent sealer.
        if (this.said("closed") && this.running.every(({ stage }) => stage < Stage.opened)) break;
      }
      return undefined;
    } finally {
      for (const runner of this.running) this.drop(runner);
    }
  }

  /** What enough sealers said in this round to include an honest one. */
  get delay(): Delay {
    return this.heard.find((delay) => this.said(delay)) ?? "few";
  }

  private said(delay: Delay): boolean {
    return this.heard.filter((heard) => heard === delay).length >= this.visit.manifest.threshold;
  }

  /** Starts an attempt if all that run are overdue. False if none runs and none can. */
  private startNext(): boolean {
    const { running, visit } = this;
    if (running.length >= visit.manifest.threshold || running.some(({ overdue }) => !overdue)) {
      return true;
    }
    const authority = visit.suspicions
      .sealers()
      .find((j) => running.every(({ sealer }) => sealer.authority !== j));
    if (authority === undefined) return running.length > 0;
    this.startAt(authority);
    return true;
  }

  private startAt(authority: number, chosenAgain = false): void {
    this.visit.pacing.started(this.visit.intent.isCast, performance.now());
    this.start({ authority, chosenAgain, address: at(this.visit.servers(authority), 0) });
  }

  private start(sealer: Sealer): void {
    const hedged = this.running.some(({ stage }) => stage === Stage.started);
    const dropped = new AbortController();
    const runner: Runner = { sealer, dropped, stage: Stage.started, overdue: false };
    this.running.push(runner);
    const attempt = new Attempt(this.visit, sealer, {
      signal: dropped.signal,
      overdue: () => {
        if (dropped.signal.aborted) return;
        runner.overdue = true;
        this.wasSlow = true;
        this.visit.pacing.overdue();
        this.news.expect(0, Promise.resolve(undefined));
      },
      reached: (stage) => this.overtake(runner, stage),
    });
    this.news.expect(
      sealer.authority,
      attempt.run(hedged).then((end) => [runner, end]),
    );
  }

  /** Drops the attempts that have come less far. Those that had a head start were too slow. */
  private overtake(winner: Runner, stage: number): void {
    this.heardFromSealer();
    if (winner.overdue) this.visit.pacing.cameLate();
    else if (stage === Stage.opened) this.visit.pacing.openedPromptly();
    winner.stage = stage;
    winner.overdue = false;
    const place = this.running.indexOf(winner);
    for (const [i, other] of this.running.entries()) {
      if (other.stage >= stage) continue;
      this.drop(other);
      if (i < place) this.visit.suspicions.failedAsSealer.add(other.sealer.authority);
    }
    if (stage === Stage.opened) this.onOpened(winner.sealer.address);
  }

  private heardFromSealer(): void {
    this.answered = true;
    this.visit.knowsServers = true;
  }

  private drop(runner: Runner): void {
    runner.dropped.abort();
    this.running = this.running.filter((other) => other !== runner);
  }

  private pauseAfter(refusal: Reply | undefined): number {
    if (refusal === undefined || refusal.status === 0) return 0;
    this.heardFromSealer();
    this.heard.push(SAID[refusal.status] ?? "few");
    this.wasSlow ||= isBusy(refusal);
    return isBusy(refusal) ? this.visit.refusals.pauseAfter(refusal) : 0;
  }
}
