// Her part of a ballot's escrow slots: the ciphertexts, and the proof that links them to her answers.
// A ballot with no escrow slot has none of this, and so no z4 or zc4 that could be chosen freely.
import { at, type Bytes, check, concat, type Reader } from "../bytes.ts";
import {
  EIGHTH,
  encodeHalves,
  encodePoints,
  encodeScalars,
  Point,
  publicSum,
  readPoint,
  readScalar,
  readScalars,
  type Scalar,
  secretProduct,
  type Term,
  terms,
} from "../group.ts";
import { combine, dot, plus } from "../sharing.ts";
import type { Shares } from "./slots.ts";

type Pair = readonly [Point, Point];

const readPair = (input: Reader): Pair => [readPoint(input), readPoint(input)];
const add = ([a, b]: Pair, [c, d]: Pair): Pair => [a.add(c), b.add(d)];
const scale = (scalar: Scalar, [a, b]: Pair): Pair => [
  secretProduct(scalar, a),
  secretProduct(scalar, b),
];
const same = ([a, b]: Pair, [c, d]: Pair) => a.equals(c) && b.equals(d);
const scaled = (factor: Scalar, list: Scalar[]) => list.map((item) => factor * item);

/** Her random choices, with one of each list for each lane. */
export interface EscrowNonces {
  readonly u: Scalar[];
  readonly o: Scalar[];
  readonly omega: Scalar;
}

/** Eph~, as halves. It needs neither a sealer nor her answers. */
export const ephemerals = ({ u }: EscrowNonces): Bytes =>
  encodeHalves(u.map((ul) => secretProduct(EIGHTH * ul, Point.BASE)));

/** One escrow slot: EK_j, and share~_j. */
export interface Escrowed {
  readonly key: Point;
  readonly share: Scalar[];
}

/** Enc~, as halves. */
export function encrypt({ u }: EscrowNonces, slots: Escrowed[]): Bytes {
  const points = slots.flatMap(({ key, share }) =>
    share.map((value, l) =>
      secretProduct(EIGHTH * value, Point.BASE).add(secretProduct(EIGHTH * at(u, l), key)),
    ),
  );
  return encodeHalves(points);
}

/** O' and CheckLink, from the commit reply. */
export const readSealersPairs = (input: Reader) => ({
  first: readPair(input),
  checkLink: readPair(input),
});

/** The responses for the escrow slots, from the seal reply. */
export function readLinkResponses(input: Reader, lanes: number) {
  const [z3, z4] = [readScalar(input), readScalars(input, lanes)];
  return { z3, z4, zc3: readScalar(input), zc4: readScalars(input, lanes) };
}

export class LinkProof {
  /** O, encoded. */
  readonly firstMove: Bytes;
  private readonly O: Pair;
  /** alpha~ and u~*. */
  private readonly alpha: Scalar[];
  private readonly u: Scalar;

  /** `w` has an item for each of `slots`, and `gamma` one for each lane. */
  constructor(
    private readonly nonces: EscrowNonces,
    private readonly slots: Escrowed[],
    private readonly w: Scalar[],
    private readonly gamma: Scalar[],
    private readonly sealers: ReturnType<typeof readSealersPairs>,
  ) {
    this.O = add(sealers.first, this.link(nonces.o, nonces.omega));
    this.firstMove = encodePoints(...this.O);
    this.alpha = combine(
      w,
      slots.map(({ share }) => share),
    );
    this.u = dot(gamma, nonces.u);
  }

  /** O, z3~ and z4~. */
  respond(e: Scalar): Bytes {
    const { o, omega } = this.nonces;
    return concat(
      this.firstMove,
      encodeScalars(omega + e * this.u, ...plus(o, scaled(e, this.alpha))),
    );
  }

  /** The sealer's proof to her that it added a sharing of zero, and the ballot's link equations. */
  check(
    { eph, enc }: Shares,
    e: Scalar,
    c: Scalar,
    { z3, z4, zc3, zc4 }: ReturnType<typeof readLinkResponses>,
  ): void {
    const { gamma, w } = this;
    const fold: Pair = [
      publicSum(...terms(gamma, eph)),
      publicSum(...enc.flatMap((points, i): Term[] => terms(scaled(at(w, i), gamma), points))),
    ];
    // Link is linear, so her own part of Fold moves to the left.
    const left = this.link(plus(zc4, scaled(c, this.alpha)), zc3 + c * this.u);
    check(
      same(left, add(scale(c, fold), this.sealers.checkLink)),
      "the sealer changed a ciphertext",
    );
    check(same(this.link(z4, z3), add(scale(e, fold), this.O)), "the link equation fails");
  }

  private link(list: Scalar[], single: Scalar): Pair {
    const second = this.slots.reduce(
      (sum, { key }, i) => sum.add(secretProduct(single * at(this.w, i), key)),
      secretProduct(dot(this.gamma, list), Point.BASE),
    );
    return [secretProduct(single, Point.BASE), second];
  }
}
