import { at } from "../protocol/bytes.ts";
import type { Ticket } from "../protocol/line.ts";
import type { Board } from "./board.ts";
import type { MemberPage } from "./member-page.ts";
import { now, onSilence } from "./timing.ts";
import type { Answer } from "./visit/answer.ts";
import { CROWD, LIGHTS_LAG, UNHEARD_LIFE } from "./visit/member-times.ts";
import type { Cause } from "./visit/surroundings.ts";
import { NEVER, type Try } from "./visit/try.ts";

/**
 * Why she cannot cast just now. Too "few" servers answer, or none at all does: "unreachable". "busy"
 * is a line that the lights prove. "early" and "late" are the word of t authorities. She keeps
 * trying regardless.
 */
export type Delay = "few" | "unreachable" | "busy" | "early" | "late" | "unknown-code";

/** Her place in a line is the time at which she joined it. `seconds` are left, if that is known. */
export interface Line {
  readonly since: number;
  readonly seconds?: number | undefined;
}

/** What she is told after so many milliseconds with no word from any node, lest a ballot look live. */
const SILENCE = { few: 4000, unreachable: 15_000, unreachableInCrowd: 2 * UNHEARD_LIFE };

/** Milliseconds between her looks at how many sealers have been silent. */
const SILENCE_STEP = 500;

/** A delay of fewer milliseconds is over before she could read of it. */
const WORTH_TELLING = 2000;

/** Once she has waited so many milliseconds more than the lights say, they do not tell her wait. */
const QUOTE_SLACK = 10_000;

/** Decides what she is told of delays while her ballot is being made. */
export class Delays {
  private told: Delay | "unasked" | undefined = "unasked";
  private line: Line | undefined;
  private heard = false;
  /** When her first tries left, up to two more than may fail. */
  private readonly triedAt: number[] = [];
  private inLineSince = NEVER;
  private quotedAt = NEVER;
  /** How far the last ticket's clock was ahead of hers. */
  private lead = 0;
  private readonly timers = new Map<"silence" | "few" | "opening", () => void>();

  /** The listener hears undefined when she can cast. */
  constructor(
    private readonly board: Board,
    private readonly page: MemberPage,
    private readonly listener: (delay: Delay | undefined, line?: Line) => void,
  ) {}

  stop(): void {
    for (const cancel of this.timers.values()) cancel();
    this.timers.clear();
  }

  sent(): void {
    if (this.triedAt.length > this.page.election.maxAbsent + 1) return;
    if (this.triedAt.push(now()) === 1)
      this.after("silence", SILENCE.few, () => this.judgeSilence());
  }

  acked(): void {
    this.heard = true;
    if (this.told === "unreachable") this.tell("few");
  }

  ended({ to }: Try, answer: Answer | undefined): void {
    const { authorities, maxAbsent } = this.page.election;
    if (answer?.kind === "greeted") this.greeted(answer.ticket.time);
    const hasMasks = answer?.kind === "masks" && answer.reports.length >= authorities - maxAbsent;
    if (hasMasks || answer?.kind === "committed") this.clear();
    if (answer) this.acked();
    // She asks a replica only after enough authorities have failed her.
    else if (!this.heard && !to.isAuthority) this.tell("unreachable");
  }

  ticketed({ time }: Ticket): void {
    this.lead = Math.max(0, time - Date.now());
  }

  delayed(cause: Cause, quote: number): void {
    if (this.told === "unreachable") return;
    if (cause === "IN_LINE") this.inLine(quote);
    else if (cause === "CODE_NOT_RECOGNISED") this.tell("unknown-code");
    else if (cause === "AUTHORITIES_SAY_CLOSED") this.tell("late");
    else if (cause === "AUTHORITIES_SAY_EARLY" && this.untilOpening > 0) {
      this.tell("early");
      this.after("opening", this.untilOpening, () => this.told === "early" && this.clear());
    } else if (this.told !== "unknown-code") this.soonTooFew();
  }

  /** The try that she has just begun may yet succeed. */
  private soonTooFew(wait = LIGHTS_LAG): void {
    if (!this.timers.has("few")) this.after("few", wait, () => this.tell("few"));
  }

  private inLine(quote: number): void {
    const time = now();
    this.inLineSince = Math.min(this.inLineSince, time);
    this.quotedAt = quote > 0 ? time : Math.min(this.quotedAt, time);
    const isBrief = time - this.inLineSince + quote < WORTH_TELLING;
    if (isBrief || this.told === "late" || this.told === "early" || this.told === "unknown-code") {
      return;
    }
    const seconds = time - this.quotedAt < QUOTE_SLACK ? Math.ceil(quote / 1000) : undefined;
    this.tell("busy", { since: this.page.kept.state.since ?? time, seconds });
  }

  private judgeSilence(): void {
    if (this.heard) return;
    const isCrowded = this.page.lights.provenWait(now()) >= CROWD;
    const limit = isCrowded ? SILENCE.unreachableInCrowd : SILENCE.unreachable;
    // A ballot can do without so many, so it is the next one's silence that counts.
    const [oneTooMany = NEVER, another] = this.triedAt.slice(this.page.election.maxAbsent);
    if (now() >= Math.max(at(this.triedAt, 0) + limit, oneTooMany + LIGHTS_LAG)) {
      this.tell("unreachable");
      return;
    }
    if (another && !isCrowded && this.told !== "unreachable") this.tell("few");
    this.after("silence", SILENCE_STEP, () => this.judgeSilence());
  }

  private greeted(serversTime: number): void {
    const isLate = (this.page.kept.state.ticket?.time ?? serversTime) >= this.board.closes;
    if (this.untilOpening <= 0 && !isLate) this.clear();
    // She is asking other sealers whether they agree.
    else if (this.told !== "late" && this.told !== "early") this.soonTooFew(SILENCE.few);
  }

  /** She is early only if her own clock and the servers' agree, so neither alone stops her. */
  private get untilOpening(): number {
    return this.board.manifest.opens - Date.now() - this.lead;
  }

  private clear(): void {
    this.inLineSince = NEVER;
    this.quotedAt = NEVER;
    this.tell(undefined);
  }

  private after(name: "silence" | "few" | "opening", wait: number, call: () => void): void {
    this.timers.get(name)?.();
    this.timers.set(name, onSilence(performance.now() + wait, call));
  }

  private tell(delay: Delay | undefined, line?: Line): void {
    this.timers.get("few")?.();
    this.timers.delete("few");
    if (delay === this.told && line?.seconds === this.line?.seconds) return;
    [this.told, this.line] = [delay, line];
    this.listener(delay, line);
  }
}
