// What a session holds between its steps. The names are those of docs/specification.md.
import type { Bytes } from "./bytes.ts";
import type { Point, Scalar } from "./group.ts";
import type { masksOf, Slot } from "./slots.ts";

export interface Opened {
  /** E. */
  readonly id: Bytes;
  /** Member, sealer and E, encoded. */
  readonly name: Bytes;
  /** B_q. */
  readonly blinders: Point[];
}

/** Her random choices, and all of her first move that depends on neither the sealer nor her answers. */
export interface Drawn {
  readonly a: Scalar[];
  readonly blinds: Record<"tau" | "xi" | "eta" | "zeta" | "c", Scalar>;
  readonly salt: Bytes;
  /** Each bit's part of X~, if it is 0 and if it is 1, but for its blinder. */
  readonly xParts: [Point, Point][];
  readonly x: Point;
  readonly y: Point;
  readonly z: Point;
}

export interface Committed extends Drawn, Opened {
  readonly slots: Slot[];
  readonly masks: ReturnType<typeof masksOf>;
  readonly bits: Scalar[];
  /** y~. */
  readonly shares: Scalar[];
}

export interface Responded extends Committed {
  /** T, X, Y and Z, encoded. */
  readonly first: Bytes;
  readonly points: Record<"T" | "X" | "Y" | "Z" | "N", Point>;
  readonly digest: Bytes;
  readonly e: Scalar;
  readonly w: Scalar[];
}

/** A state that can be taken once, so that she never answers two challenges to one commit. */
export class Once<T> {
  value: T | undefined;

  peek(): T {
    if (this.value === undefined) throw new Error("the session is not at this step");
    return this.value;
  }

  take(): T {
    const value = this.peek();
    this.value = undefined;
    return value;
  }
}
