import type { Bytes } from "../../protocol/bytes.ts";
import type { Ticket } from "../../protocol/line.ts";
import type { Verdict } from "../board.ts";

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
 * What came of a Try, once her device has checked it. A certified entry is "settled", and one
 * node's word is "refused" or "no-ballot". "failed" blames nobody. A "busy" node is there, and
 * cannot take her post or look-up just now.
 */
export type Answer =
  | {
      readonly kind: "failed" | "busy" | "unrecognised" | "no-ballot" | "sealer-lied" | "committed";
    }
  | { readonly kind: "out-of-hours"; readonly early: boolean }
  | { readonly kind: "settled" | "refused"; readonly verdict: Verdict }
  | { readonly kind: "greeted"; readonly ticket: Ticket }
  | { readonly kind: "wrong-masks"; readonly liars: number[] }
  | { readonly kind: "sealed"; readonly ballot: Bytes }
  | Masks;

export const FAILED: Answer = { kind: "failed" };
