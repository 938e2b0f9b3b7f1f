import { beatGap, GIVE_UP, QUOTE_SLACK, STEP_SLACK } from "../../protocol/casting-limits.ts";
import { type Beat, NOT_MOVING, type Ticket } from "../../protocol/line.ts";

export const NEVER = Number.POSITIVE_INFINITY;

/** A process that she can connect to. `number` counts from 1, and `index` from 0. */
export interface Peer {
  readonly isAuthority: boolean;
  readonly number: number;
  readonly index: number;
}

export const server = (number: number, index: number) => ({ isAuthority: true, number, index });
export const worker = (number: number, index: number) => ({ isAuthority: false, number, index });

/** Sessions are numbered by her, from 1. `ahead` says that she is not waiting yet. */
export type Question =
  | { readonly kind: "hello"; readonly lookUp: boolean }
  | {
      readonly kind: "open";
      readonly session: number;
      readonly without: number[];
      readonly ticket: Ticket | undefined;
      readonly ahead: boolean;
    }
  | { readonly kind: "fetch"; readonly session: number; readonly wanted: number[] }
  | {
      readonly kind: "commit";
      readonly session: number;
      readonly answers: boolean[];
      readonly ahead: boolean;
    }
  | { readonly kind: "respond"; readonly session: number; readonly ahead: boolean }
  | { readonly kind: "post" }
  | { readonly kind: "look-up" };

/** One request of a member, and what she has heard of it so far. */
export class Ask {
  /** When she will have waited too long for any of its quotes. */
  brokenAt = NEVER;
  /** When its latest quote says that she will be served. */
  servedAt = NEVER;
  isMoving = true;
  /** Whether the server said at once that it reaches no replica. */
  lacksBoard = false;
  /** The other authorities that have signed that they hold such requests too. */
  readonly vouching = new Set<number>();
  sentAt = NEVER;
  private heardAt = NEVER;
  private firstHeardAt = NEVER;
  private proofDueAt = NEVER;
  private beats = 0;
  private inLine = false;
  private lacksMasks = false;
  private excused = false;

  constructor(
    readonly to: Peer,
    readonly question: Question,
  ) {}

  /** Only these wait in a line. The others must be answered soon, whatever their beats say. */
  get isHeld(): boolean {
    return this.question.kind === "open" || this.question.kind === "post";
  }

  /** A commit or a respond, for which she has had her turn in the line. */
  get isStep(): boolean {
    return this.question.kind === "commit" || this.question.kind === "respond";
  }

  sent(now: number): void {
    this.sentAt = now;
    this.heardAt = now;
  }

  /** A first beat that takes longer than `expectedWithin` gains the server no time. */
  beat(beat: Beat, now: number, expectedWithin: number, provesWithin: number): void {
    this.heardAt = now;
    this.firstHeardAt = Math.min(this.firstHeardAt, now);
    if (this.isHeld) {
      const since = Math.min(now, this.missedAt(expectedWithin));
      this.proofDueAt = Math.min(this.proofDueAt, since + provesWithin);
    }
    this.lacksMasks =
      this.question.kind === "open" && beat.cause === "AUTHORITIES" && beat.quote === NOT_MOVING;
    this.lacksBoard ||=
      this.beats === 0 &&
      this.to.isAuthority &&
      beat.cause === "BOARD" &&
      beat.quote === NOT_MOVING;
    this.inLine = beat.cause === "CROWD" || beat.cause === "BOARD";
    this.beats++;
    const quote = this.isHeld ? beat.quote : 0;
    // The gate keeps posts from queueing, so one that waits is stalled, whatever its quote.
    this.isMoving = quote !== NOT_MOVING && this.question.kind !== "post";
    this.servedAt = this.isMoving ? now + quote : NEVER;
    if (this.isMoving) this.brokenAt = Math.min(this.brokenAt, now + 2 * quote + QUOTE_SLACK);
  }

  /** The server owes her nothing more just now. */
  landed(now: number): void {
    this.firstHeardAt = Math.min(this.firstHeardAt, now);
    this.heardAt = NEVER;
  }

  /** The same request, after she was told to come back. Her wait goes on from this one's. */
  again(): Ask {
    const { brokenAt, servedAt, isMoving, proofDueAt, vouching } = this;
    return Object.assign(new Ask(this.to, this.question), {
      brokenAt,
      servedAt,
      isMoving,
      proofDueAt,
      vouching,
    });
  }

  /** Her device was asleep until now, which is not the server's silence. She says so only
   * once, or alarms that all ring late would excuse it for ever. */
  excuse(now: number): void {
    if (this.heardAt === NEVER || this.excused) return;
    this.excused = true;
    this.sent(now);
  }

  /** Whether its latest beat says that she will still be behind others then. */
  isInLineAt(time: number): boolean {
    return this.inLine && this.servedAt > time;
  }

  /** How long the first word of its answer took, or 0 if she does not know. */
  get firstWordTook(): number {
    if (this.firstHeardAt === NEVER) return 0;
    return Math.min(Math.max(this.firstHeardAt - this.sentAt, 0), GIVE_UP);
  }

  /** When she misses its first beat, if that should come so soon and has not. */
  missedAt(within: number): number {
    return this.isHeld && this.beats === 0 && this.isAwaited ? this.sentAt + within : NEVER;
  }

  /**
   * When it has been held too long on the word of fewer than t authorities, with its own. No proof
   * helps a sealer that says that masks are not coming.
   */
  unprovenAt(threshold: number): number {
    if (this.lacksMasks) return 0;
    return this.isProven(threshold) ? NEVER : this.proofDueAt;
  }

  isProven(threshold: number): boolean {
    return new Set([...this.vouching, this.to.number]).size >= threshold;
  }

  get isAwaited(): boolean {
    return this.heardAt !== NEVER;
  }

  /**
   * When its silence or its broken quote sends her to another node as well. Beats excuse a hello
   * only while she is not waiting.
   */
  doubtAt(patience: number, waiting: boolean): number {
    const allowed = patience + (this.beats === 0 ? 0 : 2 * beatGap(this.beats));
    if (this.heardAt === NEVER) return NEVER;
    if (waiting && this.question.kind === "hello") return this.sentAt + patience;
    return Math.min(
      this.isStep ? this.sentAt + patience + STEP_SLACK : this.brokenAt,
      this.heardAt + allowed,
    );
  }

  /** To give a step up would cost her her turn, so only a longer silence ends one. */
  failsAt(): number {
    if (this.heardAt === NEVER) return NEVER;
    return this.isStep
      ? this.heardAt + 2 * GIVE_UP
      : (this.isHeld ? this.heardAt : this.sentAt) + GIVE_UP;
  }
}
