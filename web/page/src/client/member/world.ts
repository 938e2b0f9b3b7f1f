// The files in this folder are twins of Java's org.quorate.voter.member: the member's decisions,
// with no clock, I/O or cryptography. test/traces.test.ts holds the two to the same behaviour.
import type { Bytes } from "../../protocol/bytes.ts";
import type { Beat, Ticket } from "../../protocol/line.ts";
import type { Verdict } from "../board.ts";
import type { Ask, Peer } from "./ask.ts";

/**
 * What the nodes say or do. None of it is proven, and she keeps trying regardless. The last three
 * are the word of t authorities.
 */
export type Cause =
  | "IN_LINE"
  | "TOO_FEW_AUTHORITIES"
  | "BOARD_IS_SLOW"
  | "AUTHORITIES_SAY_EARLY"
  | "AUTHORITIES_SAY_CLOSED"
  | "CODE_NOT_RECOGNISED";

export interface Sizes {
  readonly authorities: number;
  readonly threshold: number;
  /** How many authorities she may go without. */
  readonly maxAbsent: number;
  readonly replicas: number;
  /** How many replicas may lie. */
  readonly faults: number;
}

/** The notes in the answer to an open or a fetch. */
export interface Masks {
  readonly kind: "masks";
  /** For each authority whose mask she has taken, those that its note names. */
  readonly reports: [number, number[]][];
  /** Those whose notes opened and held a wrong mask. */
  readonly liars: number[];
  /** Those whose notes came and did not open. */
  readonly unopened: number[];
}

/**
 * What came of an Ask, once her device has checked it. A certified entry is "settled", and one
 * node's word is "refused" or "no-ballot". "failed" blames nobody. A "busy" node is there, and
 * cannot take her post or look-up just now.
 */
export type Answer =
  | {
      readonly kind: "failed" | "busy" | "unrecognised" | "no-ballot" | "sealer-lied" | "committed";
    }
  | { readonly kind: "come-back"; readonly beat: Beat }
  | { readonly kind: "settled" | "refused"; readonly verdict: Verdict }
  | {
      readonly kind: "greeted";
      readonly ticket: Ticket;
      readonly silent: number[];
      readonly crowded: boolean;
    }
  | { readonly kind: "wrong-masks"; readonly liars: number[] }
  | { readonly kind: "sealed"; readonly ballot: Bytes }
  | Masks;

/** The servers that can carry a new ballot to the board. One of them is honest. */
export interface Carriers {
  /** The one that she is still connected to. */
  readonly sealer: Peer;
  /** What she allows for a round trip to it. */
  readonly roundTrip: number;
  /** How soon she expects its first beat, by how it has answered so far. */
  readonly beatsWithin: number;
  /** Those that she turns to if it lets her down, the likeliest first. */
  readonly others: Peer[];
}

export const FAILED: Answer = { kind: "failed" };

/** All that an Errand needs of the world. No method calls the errand back. Times are in milliseconds. */
export interface World {
  readonly sizes: Sizes;
  /** What she knows of her link. */
  readonly roundTrip: number;
  /** The length of the ballot that she posts. */
  readonly ballotBytes?: number;
  now(): number;
  /** Has the errand woken at about this time, in place of any time asked for before. */
  wakeAt(time: number): void;
  /** A whole number from 0, and below the bound. */
  random(bound: number): number;
  opens(): number;
  /** The latest deadline that she has proof of, by the clock that tickets go by. */
  deadline(): number;
  /** When the grace period ends, as far as she has proof. */
  votingEnds(): number;
  servers(authority: number): number;
  workers(replica: number): number;
  /** Makes the request, and tells the errand `sent`, each `beat`, `landed` and at last `answered`. */
  send(ask: Ask): void;
  cancel(ask: Ask): void;
  /** She has left this session, so its secrets must go. */
  forget(session: number): void;
  /** `quote` is the wait to expect, or NOT_MOVING. */
  delayed(cause: Cause, quote: number): void;
  /** The errand has ended with a ballot that she has checked and signed. */
  made(ballot: Bytes, carriers: Carriers): void;
  settled(verdict: Verdict): void;
  /** The errand has ended: f + 1 replicas have no ballot of hers, and the board is open. */
  notVoted(): void;
}
