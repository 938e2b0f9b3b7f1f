// The files in this folder are twins of Java's org.quorate.voter.visit: the member's decisions, with
// no clock, I/O or cryptography. test/visits.test.ts holds the two to the same behaviour.
import type { Bytes } from "../../protocol/bytes.ts";
import type { Ticket } from "../../protocol/line.ts";
import type { Verdict } from "../board.ts";
import type { Draw } from "../random.ts";
import type { Peer, Try } from "./try.ts";

/**
 * What the nodes say or do. None of it is proven, and she keeps trying regardless. The last three
 * are the word of t authorities.
 */
export type Cause =
  | "IN_LINE"
  | "TOO_FEW_AUTHORITIES"
  | "BOARD_IS_SLOW"
  | "NO_CONNECTION"
  | "AUTHORITIES_SAY_EARLY"
  | "AUTHORITIES_SAY_CLOSED"
  | "CODE_NOT_RECOGNISED";

/** The numbers of an election that a member's decisions depend on. */
export interface Election {
  readonly authorities: number;
  readonly threshold: number;
  /** How many authorities' masks she may go without. */
  readonly maxAbsent: number;
  readonly replicas: number;
  /** How many replicas may lie. */
  readonly faults: number;
  readonly opens: number;
  readonly grace: number;
}

/** So many authorities include one that is honest and running. */
export const enough = ({ threshold, maxAbsent }: Election) => Math.max(threshold, maxAbsent + 1);

/** All that a Task needs from outside. No method calls the task back. Times are in milliseconds. */
export interface Surroundings {
  readonly election: Election;
  /** What she knows of her link. */
  readonly roundTrip: number;
  readonly draw: Draw;
  /** The latest deadline that she has the proof of. */
  deadline(): number;
  /** The numbers of an authority's servers, ascending. A Peer's index is into this list. */
  servers(authority: number): number[];
  workers(replica: number): number;
  /** Her own clock. It may be wrong, but it never jumps. */
  now(): number;
  /** Has the task woken at about this time, in place of any time asked for before. */
  wakeAt(time: number): void;
  /** Reads her file of lights from the site, and then tells the task `lightsRead`. */
  readLights(): void;
  /** Tells the task `sent`, perhaps `acked`, and then either `lost`, or `landed` and `answered`. */
  send(request: Try): void;
  cancel(request: Try): void;
  /** She has left this session, so its secrets must go. */
  forget(session: number): void;
  /** In a device check, this session has stopped at its mark until she tests it or casts. */
  marked(sealer: Peer, session: number): void;
  /** `quote` is the wait to expect, or -1. */
  delayed(cause: Cause, quote: number): void;
  greeted(ticket: Ticket): void;
  /** A node has said that her code has not voted. Until this call, that is not checked. */
  foundNoBallot(): void;
  /** The task has ended with a ballot that she has checked and signed. */
  made(ballot: Bytes, sealer: Peer): void;
  settled(verdict: Verdict): void;
  /** The task has ended: f + 1 replicas have no ballot of hers, and the board is open. */
  notVoted(): void;
}
