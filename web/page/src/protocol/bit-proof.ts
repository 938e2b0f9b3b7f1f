// Her part of the proof that each bit of her ballot is 0 or 1. It is the same in every version, and
// its names are those of docs/specification.md.
import { at, check, times } from "./bytes.ts";
import type { Generators } from "./generators.ts";
import { type Point, publicSum, randomScalar, type Scalar, secretProduct, terms } from "./group.ts";
import { allBits, complete, type Layout } from "./questions.ts";
import { secretSum } from "./secret-sum.ts";
import { plus } from "./sharing.ts";

/** Her random choices. */
export interface BitNonces {
  readonly a: Scalar[];
  readonly xi: Scalar;
  readonly eta: Scalar;
}

export const drawNonces = (layout: Layout): Scalar[] =>
  complete(layout, times(layout.sent, randomScalar), 0n);

/** All of her first move that depends on neither the sealer nor her answers. */
export interface Prepared extends BitNonces {
  /** Each bit's part of X~, if it is 0 and if it is 1, but for its blinder. */
  readonly xParts: [Point, Point][];
  readonly x: Point;
  readonly y: Point;
}

/** It works in pieces of one bit. */
export function* prepare(bases: Generators, nonces: BitNonces): Generator<void, Prepared> {
  const xParts: [Point, Point][] = [];
  let y = secretProduct(nonces.eta, bases.h);
  for (const [q, aq] of nonces.a.entries()) {
    yield;
    const ifNo = secretProduct(aq, at(bases.u, q));
    const ifYes = at(bases.k, q).subtract(ifNo);
    xParts.push([ifNo, ifYes]);
    // a K - a^2 U is a times (K - a U).
    y = y.add(secretProduct(aq, ifYes));
  }
  return { ...nonces, xParts, x: secretProduct(nonces.xi, bases.h), y };
}

export class BitProof {
  /** X~ and Y~. */
  readonly firstMove: [Point, Point];
  private readonly bits: Scalar[];

  /** `blinders` are the sealer's B_q. */
  constructor(
    private readonly layout: Layout,
    private readonly bases: Generators,
    private readonly prepared: Prepared,
    blinders: Point[],
    answers: boolean[],
  ) {
    this.bits = allBits(layout, answers).map(BigInt);
    const doubled = blinders.map((blinder) => blinder.double());
    const x = prepared.xParts.reduce((sum, [ifNo, ifYes], q) => {
      const parts = [ifNo, ifYes.subtract(at(doubled, q))];
      return sum.add(at(parts, Number(this.bits[q])));
    }, prepared.x);
    this.firstMove = [x, prepared.y.subtract(secretSum(...terms(prepared.a, doubled)))];
  }

  /** f~, and then z1~. */
  respond(e: Scalar): Scalar[] {
    const { a, xi, eta } = this.prepared;
    const scaled = this.bits.slice(0, this.layout.sent).map((bit) => bit * e);
    return [...plus(scaled, a), xi * e + eta];
  }

  /** The bit equation, on the ballot's own values. */
  check(X: Point, Y: Point, e: Scalar, sent: Scalar[], z1: Scalar): void {
    const { bases } = this;
    const f = complete(this.layout, sent, e);
    const squares = f.map((fq) => fq * (e - fq));
    const sum = publicSum(...terms(f, bases.k), ...terms(squares, bases.u), [z1, bases.h], [-e, X]);
    check(sum.equals(Y), "the bit equation fails");
  }
}
