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

const sha512 = (bytes: Bytes): Bytes => crypto.hash("sha512", bytes, "buffer");
const label = (name: string) => join(u8(`quorate/1/${name}`.length), utf8(`quorate/1/${name}`));
export const reduce = (h: Bytes) => Fn.create(bytesToNumberLE(h));

export const hash = (name: string, ...data: Bytes[]) => sha512(join(label(name), ...data));
export const expand = (digest: Bytes, count: number) =>
  times(count, (index) => reduce(sha512(join(digest, u16(index)))));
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

export function generator(letter: string, j: number, index: number): Point {
  // biome-ignore lint/style/noNonNullAssertion: optional in the type only; ristretto255 has it
  return ristretto255_hasher.deriveToCurve!(hash("generator", utf8(letter), u8(j), u16(index)));
}

export const H = generator("H", 0, 0);

/** Com(list; blinding), where `G` has the generator of each item. */
export function commit(G: Point[], list: bigint[], blinding: bigint): Term[] {
  return [...list.map((x, l): Term => [x, nth(G, l)]), [blinding, H]];
}

export const packLane = (digits: bigint[], b: number) =>
  sum(digits.map((x, digit) => x << BigInt(b * digit)));

export const unpackLane = (lane: bigint, b: number, digits: number) =>
  times(digits, (digit) => Number(BigInt.asUintN(b, lane >> BigInt(b * digit))));

export class Sharing {
  /** Lagrange({1..t}, j, x) at [x][j - 1]. */
  private readonly basis: bigint[][];

  constructor(
    n: number,
    private readonly t: number,
  ) {
    const first = times(t, (k) => k + 1);
    this.basis = times(n + 1, (x) => first.map((j) => lagrange(first, j, x)));
  }

  /** All n weights w, from those of the authorities after t. */
  weights(high: bigint[]): bigint[] {
    const low = nth(this.basis, 0).map((atZero, j) =>
      Fn.sub(atZero, sum(high.map((w, k) => w * nth(nth(this.basis, this.t + 1 + k), j)))),
    );
    return [...low, ...high];
  }
}
