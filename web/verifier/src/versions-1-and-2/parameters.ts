// Versions 1 and 2: parameters.
import { commit, expand, generator, H, packLane, Sharing, unpackLane } from "../algebra.ts";
import { Bits } from "../bits.ts";
import { type Bytes, nth, type Point, times } from "../bytes.ts";
import type { Term } from "../equations.ts";
import type { Questions } from "../questions.ts";

/** An election's parameters, and the functions that depend on them alone. */
export class Parameters {
  readonly b: number;
  readonly L: number;
  readonly bits: Bits;
  private readonly G: Point[];
  /** By authority, and then by lane. */
  private readonly J: Point[];
  private readonly sharing: Sharing;

  constructor(
    readonly n: number,
    readonly t: number,
    readonly questions: Questions,
    readonly A: number,
    readonly rollSize: number,
  ) {
    this.b = rollSize.toString(2).length;
    this.L = Math.ceil(questions.N / A);
    this.bits = new Bits(questions.V);
    this.G = times(this.L, (l) => generator("G", 0, l));
    this.J = times(n, (j) => times(this.L, (l) => generator("J", j + 1, l))).flat();
    this.sharing = new Sharing(n, t);
  }

  com(m: bigint[], r: bigint): Term[] {
    return commit(this.G, m, r);
  }

  bind(y: bigint[][], tau: bigint): Term[] {
    return [...y.flat().map((x, k): Term => [x, nth(this.J, k)]), [tau, H]];
  }

  pack(x: bigint[]): bigint[] {
    const lane = (l: number) => x.slice(l * this.A, Math.min((l + 1) * this.A, this.questions.N));
    return times(this.L, (l) => packLane(lane(l), this.b));
  }

  unpack(totals: bigint[]): number[] {
    return totals.flatMap((total) => unpackLane(total, this.b, this.A)).slice(0, this.questions.N);
  }

  /** The challenge e and the weights w that a ballot's digest gives. */
  expand(digest: Bytes): { e: bigint; w: bigint[] } {
    const drawn = expand(digest, 1 + this.n - this.t);
    return { e: nth(drawn, 0), w: this.sharing.weights(drawn.slice(1)) };
  }
}
