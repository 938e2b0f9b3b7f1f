// Packing, and the arithmetic of Shamir sharing that all versions use.
import { at, times } from "./bytes.ts";
import { invert, mod, type Scalar } from "./group.ts";
import type { Shape } from "./shape.ts";

export const plus = (a: Scalar[], b: Scalar[]) => a.map((x, i) => mod(x + at(b, i)));
export const minus = (a: Scalar[], b: Scalar[]) => a.map((x, i) => mod(x - at(b, i)));
export const dot = (a: Scalar[], b: Scalar[]) => mod(a.reduce((s, x, i) => s + x * at(b, i), 0n));

/** The weighted sum of lists of one length, item by item. */
export const combine = (weights: Scalar[], lists: Scalar[][]): Scalar[] =>
  at(lists, 0).map((_, l) =>
    dot(
      weights,
      lists.map((list) => at(list, l)),
    ),
  );

/** The coefficients begin with the constant. */
export const evaluate = (coefficients: Scalar[], x: bigint) =>
  coefficients.reduceRight((value, coefficient) => mod(value * x + coefficient), 0n);

/** One scalar for each lane. Any digits past the answers are left out. */
export const pack = ({ lanes, countBits }: Shape, digits: Scalar[]): Scalar[] =>
  lanes.map(({ from, to }) => evaluate(digits.slice(from, to), 1n << BigInt(countBits)));

/** The weight of the value at `j`, among the values at `known`, in the value at `x`. */
export function lagrange(known: number[], j: number, x: number): Scalar {
  const others = known.filter((other) => other !== j);
  const product = (from: number) => others.reduce((p, other) => p * BigInt(from - other), 1n);
  return mod(product(x) * invert(product(j)));
}

/** Weights that reconstruct a valid sharing and turn any other into noise. */
export function weights(threshold: number, g: Scalar[]): Scalar[] {
  const known = times(threshold, (i) => i + 1);
  const first = known.map((j) => {
    const beyond = g.map((_, p) => lagrange(known, j, threshold + 1 + p));
    return mod(lagrange(known, j, 0) - dot(g, beyond));
  });
  return [...first, ...g];
}
