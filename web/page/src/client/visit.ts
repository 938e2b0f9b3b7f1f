import { CROWDED_HOURS_GAP, HOURS_GAP } from "../protocol/casting-limits.ts";
import { NOT_MOVING } from "../protocol/line.ts";
import type { Board } from "./board.ts";
import type { Ask } from "./member/ask.ts";
import { type Kept, Standing } from "./member/standing.ts";
import type { Answer, Cause } from "./member/world.ts";
import type { Reply } from "./network.ts";
import { onSilence } from "./timing.ts";

/**
 * Why she cannot cast just now. Too "few" servers answer, or none at all does: "unreachable".
 * "busy" is a line. "early" and "late" are the word of t authorities. None of it is proven, and she keeps trying regardless.
 */
export type Delay = "few" | "unreachable" | "busy" | "early" | "late" | "unknown-code";

/** What the page hears while her ballot is being made and posted. */
export interface Observer {
  /** Undefined when she can cast. With "busy", `seconds` is the wait that she was quoted, if any. */
  delayed(delay: Delay | undefined, seconds?: number): void;
  /** True once no ballot of hers has been found. False says that a look-up failed, and more follow. */
  checked?(isChecked: boolean): void;
  /** The log proves this later deadline. */
  deadlineMoved(deadline: number): void;
  /** The milliseconds that the page is to leave before it next asks for the hours. */
  hoursGap?(gap: number): void;
  /** What the tab is to give back after a reload. */
  keep(standing: Kept): void;
}

/** What she is told after so many milliseconds with no word from any node, lest a ballot look live. */
const SILENCE = { few: 4000, unreachable: 15_000 };

/** Milliseconds between her looks at how many sealers have been silent. */
const SILENCE_STEP = 500;

/** A quote of fewer milliseconds is over before she could read of it. */
const WORTH_TELLING = 2000;

/** What she is told of a line that is not moving. */
const STALLED: Record<Cause, Delay> = {
  IN_LINE: "busy",
  TOO_FEW_AUTHORITIES: "few",
  BOARD_IS_SLOW: "few",
  AUTHORITIES_SAY_EARLY: "early",
  AUTHORITIES_SAY_CLOSED: "late",
  CODE_NOT_RECOGNISED: "unknown-code",
};

/** The member at the screen: her standing, and what the page tells her of her errands. */
export class Visit {
  readonly standing: Standing;
  /** From her first review on, her open tells her of the hours. */
  hasReviewed = false;
  /** Her latest greeting asked her not to ask again soon. */
  private isAskedToWait = false;
  private heard = false;
  private gap = CROWDED_HOURS_GAP;
  /** How far the last greeting's clock was ahead of hers. */
  private lead = 0;
  private told: [Delay | undefined, number | undefined] | undefined;
  private cancelTimer = () => {};

  constructor(
    private readonly board: Board,
    readonly member: number,
    kept: Kept | undefined,
    private readonly observer: Observer,
  ) {
    this.standing = new Standing(kept, (standing) => observer.keep(standing));
  }

  get isInLine(): boolean {
    return this.told?.[0] === "busy";
  }

  get isCrowded(): boolean {
    return this.isAskedToWait || this.isInLine;
  }

  /** No code can have voted yet. */
  get isEarly(): boolean {
    return this.untilOpening > 0;
  }

  /** She begins to make a ballot. */
  arrive(): void {
    const since = performance.now();
    const look = () => {
      if (this.heard) return;
      if (performance.now() - since >= SILENCE.unreachable) return this.tell("unreachable");
      // Her latest try is still under way, and a ballot can do without so many of the others.
      const silent = this.standing.unanswered.length - 1;
      if (!this.told && silent > this.board.manifest.maxAbsent) this.tell("few");
      this.after(SILENCE_STEP, look);
    };
    this.after(SILENCE.few, look);
  }

  checked(isChecked: boolean): void {
    this.observer.checked?.(isChecked);
  }

  leave(): void {
    this.cancelTimer();
  }

  delayed(cause: Cause, quote: number): void {
    const isOpen = cause === "AUTHORITIES_SAY_EARLY" && this.untilOpening <= 0;
    const stalled = isOpen ? "few" : STALLED[cause];
    const inLine = quote !== NOT_MOVING && (stalled === "busy" || stalled === "few");
    this.heard ||= inLine;
    if (!inLine) {
      if (this.heard || this.told?.[0] !== "unreachable") this.tell(stalled);
    } else if (quote >= WORTH_TELLING || this.told?.[0] !== undefined) {
      this.tell("busy", Math.ceil(quote / 1000));
    }
  }

  answered({ to, question }: Ask, answer: Answer, reply: Reply): void {
    const replied = reply.status !== 0;
    if (question.kind === "hello") this.saidHello(answer, reply);
    const wasUnreachable = this.told?.[0] === "unreachable";
    this.heard ||= replied;
    // She asks a replica only after enough authorities have failed her.
    if (!this.heard && !to.isAuthority) this.tell("unreachable");
    if (replied && wasUnreachable) this.tell("few");
    if (answer.kind === "greeted") {
      this.greeted(answer.ticket.time);
    } else if (answer.kind === "masks" || answer.kind === "committed") {
      this.tell(undefined);
    }
  }

  /** Each hello that gets no greeting doubles the gap. */
  saidHello(answer: Answer, { isBusy, hoursGap = 0 }: Reply): void {
    const asked = isBusy ? CROWDED_HOURS_GAP : Math.max(HOURS_GAP, hoursGap);
    const gap = answer.kind === "greeted" ? asked : 2 * this.gap;
    if (answer.kind === "greeted") this.isAskedToWait = Boolean(isBusy);
    this.gap = Math.min(gap, CROWDED_HOURS_GAP);
    this.observer.hoursGap?.(this.gap);
  }

  greeted(serversTime: number): void {
    const { closes, manifest } = this.board;
    if (closes > manifest.closes) this.observer.deadlineMoved(closes);
    this.lead = Math.max(0, serversTime - Date.now());
    if (this.hasReviewed) return;
    const { untilOpening } = this;
    const isLate = (this.standing.ticket?.time ?? serversTime) >= closes;
    if (untilOpening <= 0 && !isLate) {
      this.cancelTimer();
      this.tell(undefined);
    } else if (isLate && this.told?.[0] === "late") {
      this.cancelTimer();
    } else if (this.told?.[0] === "early") {
      this.after(untilOpening, () => this.greeted(serversTime + untilOpening));
    } else {
      // She is asking other sealers whether they agree.
      this.after(SILENCE.few, () => this.tell("few"));
    }
  }

  /** She is early only if her own clock and the servers' agree, so neither alone stops her. */
  private get untilOpening(): number {
    return this.board.manifest.opens - Date.now() - this.lead;
  }

  private after(wait: number, call: () => void): void {
    this.cancelTimer();
    this.cancelTimer = onSilence(performance.now() + wait, call);
  }

  private tell(delay: Delay | undefined, seconds?: number): void {
    if (this.told && this.told[0] === delay && this.told[1] === seconds) return;
    this.told = [delay, seconds];
    this.observer.delayed(delay, seconds);
  }
}
