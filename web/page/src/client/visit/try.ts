import type { Ticket } from "../../protocol/line.ts";
import { HEARD_LIFE, UNHEARD_LIFE } from "./member-times.ts";

export const NEVER = Number.POSITIVE_INFINITY;

/** A process that she can connect to. `number` counts from 1, and `index` from 0. */
export interface Peer {
  readonly isAuthority: boolean;
  readonly number: number;
  readonly index: number;
}

export const server = (number: number, index: number) => ({ isAuthority: true, number, index });
export const worker = (number: number, index: number) => ({ isAuthority: false, number, index });

/** Sessions are numbered by her, from 1. `ahead` says that she has not pressed Cast. */
export type Question =
  | { readonly kind: "hello" }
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

/**
 * How a request gets to its node: on a connection that the node has answered on, on a new one that
 * waits in the line, or on a new one under the node's second name.
 */
export type Way = "connected" | "in-line" | "first";

/** One request of a member, and what she has heard of it so far. */
export class Try {
  /** When it left her device. Her own arithmetic comes before that, and is not the node's delay. */
  sentAt = NEVER;
  ackedAt = NEVER;
  /** How many acks it has had, and when the last came. */
  acks = 0;
  lastAckAt = 0;
  /** Whether the node has spoken since she turned to it. */
  isHeard = false;
  /** Whether its answer has come, and her device is checking that. */
  hasLanded = false;
  /** Whether she has stopped counting on it, whatever its times. */
  isWrittenOff = false;
  /** Whether it is a hello that only goes along with her try at another server there. */
  isSibling = false;
  /** The milliseconds that she allows on top, for her upload and for load. */
  forUpload = 0;
  forLoad = 0;

  /** With `looksUp` the server is also to ask the board if she has voted. */
  constructor(
    readonly to: Peer,
    readonly question: Question,
    readonly way: Way,
    readonly looksUp = false,
  ) {}

  /** Whether the node has said that it is at work on this request. */
  get isHeld(): boolean {
    return this.ackedAt !== NEVER && !this.isWrittenOff;
  }

  /** A post that a node has acked has no end: the posts that wait are how it sees a stall. */
  get endsAt(): number {
    if (this.hasLanded || (this.ackedAt !== NEVER && this.question.kind === "post")) return NEVER;
    return this.sentAt + (this.isHeard ? HEARD_LIFE : UNHEARD_LIFE);
  }
}
