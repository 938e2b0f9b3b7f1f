// Specification, sections 1, 2 and 4: hashes, signatures, generators and sharing.
import * as crypto from "node:crypto";
import { ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import {
  type Bytes,
  type Element,
  Fn,
  join,
  nth,
  Point,
  type Signature,
  times,
  u8,
  u16,
  utf8,
} from "./bytes.ts";
import type { Term } from "./equations.ts";
import type { Questions } from "./questions.ts";

const sha512 = (bytes: Bytes): Bytes => crypto.hash("sha512", bytes, "buffer");
const label = (name: string) => join(u8(`quorate/1/${name}`.length), utf8(`quorate/1/${name}`));
export const reduce = (h: Bytes) => Fn.create(bytesToNumberLE(h));

export const hash = (name: string, ...data: Bytes[]) => sha512(join(label(name), ...data));
export const sum = (xs: bigint[]) => Fn.create(xs.reduce((a, b) => a + b, 0n));

export function challenge(R: Bytes, P: Bytes, name: string, ...data: Bytes[]): bigint {
  return reduce(sha512(join(utf8("FROST-RISTRETTO255-SHA512-v1chal"), R, P, label(name), ...data)));
}

/** R + challenge P - z B, which is the identity if the signature is valid. */
export function signed({ R, z }: Signature, P: Element, name: string, ...data: Bytes[]): Term[] {
  return [
    [1n, R.point],
    [challenge(R.bytes, P.bytes, name, ...data), P.point],
    [-z, Point.BASE],
  ];
}

export function lagrange(S: number[], j: number, x: number): bigint {
  const product = (at: number) => S.reduce((p, k) => (k === j ? p : p * BigInt(at - k)), 1n);
  return Fn.div(Fn.create(product(x)), Fn.create(product(j)));
}

function generator(letter: string, j: number, index: number): Point {
  // biome-ignore lint/style/noNonNullAssertion: optional in the type only; ristretto255 has it
  return ristretto255_hasher.deriveToCurve!(hash("generator", utf8(letter), u8(j), u16(index)));
}

/** An election's parameters, and the functions that depend on them alone. */
export class Parameters {
  readonly b: number;
  readonly L: number;
  readonly H = generator("H", 0, 0);
  readonly G: Point[];
  readonly K: Point[];
  readonly U: Point[];
  /** By authority, and then by lane. */
  readonly J: Point[];
  /** Lagrange({1..t}, j, x) at [x][j - 1]. */
  private readonly basis: bigint[][];

  constructor(
    readonly n: number,
    readonly t: number,
    readonly questions: Questions,
    readonly A: number,
    readonly members: number,
  ) {
    this.b = members.toString(2).length;
    this.L = Math.ceil(questions.N / A);
    this.G = times(this.L, (l) => generator("G", 0, l));
    this.K = times(questions.V, (q) => generator("K", 0, q));
    this.U = times(questions.V, (q) => generator("U", 0, q));
    this.J = times(n, (j) => times(this.L, (l) => generator("J", j + 1, l))).flat();
    const first = times(t, (k) => k + 1);
    this.basis = times(n + 1, (x) => first.map((j) => lagrange(first, j, x)));
  }

  com(m: bigint[], r: bigint): Term[] {
    return [...m.map((x, l): Term => [x, nth(this.G, l)]), [r, this.H]];
  }

  bind(y: bigint[][], tau: bigint): Term[] {
    return [...y.flat().map((x, k): Term => [x, nth(this.J, k)]), [tau, this.H]];
  }

  pack(x: bigint[]): bigint[] {
    const lane = (l: number) => x.slice(l * this.A, Math.min((l + 1) * this.A, this.questions.N));
    return times(this.L, (l) => sum(lane(l).map((v, digit) => v << BigInt(this.b * digit))));
  }

  unpack(totals: bigint[]): number[] {
    return times(this.questions.N, (q) => {
      const shifted = nth(totals, Math.floor(q / this.A)) >> BigInt(this.b * (q % this.A));
      return Number(BigInt.asUintN(this.b, shifted));
    });
  }

  /** The challenge e and the weights w that a ballot's digest gives. */
  expand(digest: Bytes): { e: bigint; w: bigint[] } {
    const drawn = times(1 + this.n - this.t, (k) => reduce(sha512(join(digest, u16(k)))));
    const g = drawn.slice(1);
    const first = nth(this.basis, 0).map((atZero, j) =>
      Fn.sub(atZero, sum(g.map((gp, k) => gp * nth(nth(this.basis, this.t + 1 + k), j)))),
    );
    return { e: nth(drawn, 0), w: [...first, ...g] };
  }
}
