// Specification, sections 2 and 6: the equation that shows every bit to be 0 or 1.
import { generator, H } from "./algebra.ts";
import { nth, type Point, times } from "./bytes.ts";
import type { Equation, Term } from "./equations.ts";

export class Bits {
  readonly K: Point[];
  readonly U: Point[];

  /** Serves ballots of up to `V` bits. */
  constructor(V: number) {
    this.K = times(V, (q) => generator("K", 0, q));
    this.U = times(V, (q) => generator("U", 0, q));
  }

  /** `f` has been completed. */
  equation(f: bigint[], z1: bigint, e: bigint, X: Point, Y: Point): Equation {
    return {
      cause: "the proof that every answer is 0 or 1 fails",
      terms: [
        ...f.map((fq, q): Term => [fq, nth(this.K, q)]),
        ...f.map((fq, q): Term => [fq * (e - fq), nth(this.U, q)]),
        [z1, H],
        [-e, X],
        [-1n, Y],
      ],
    };
  }
}
