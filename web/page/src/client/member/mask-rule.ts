import type { Absences } from "./absences.ts";
import type { Ask } from "./ask.ts";
import type { Masks } from "./world.ts";

/** Which masks a member may go without. */
export interface MaskRule {
  /** `liars` are those whose masks she has proven wrong, at any sealer. The set grows. */
  at(sealer: number, liars: ReadonlySet<number>): Gathering;
}

/** What she has learnt of the masks at one sealer, over all her sessions there. */
export interface Gathering {
  /** The authorities whose masks her next open here does not want, besides the liars'. */
  readonly unwanted: number[];
  /** Whether t authorities have named her sealer, as they do when it is slow. */
  readonly isSealerNamed: boolean;
  /** She has changed her answers, and is about to open again. */
  startAfresh(): void;
  /** Takes the notes that came in the answer to this request. */
  take(ask: Ask, masks: Masks): Next;
}

/** What she does after a delivery. With absences, she keeps her session and asks helpers for what it lacks. */
export type Next = "commit" | "open-again" | "leave" | Absences;

export const within = (part: number[], whole: number[]) => part.every((j) => whole.includes(j));
