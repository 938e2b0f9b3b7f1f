// Packing and Shamir sharing. Shares are listed by authority, then by lane.
import { at, times } from "./bytes.ts";
import { invert, mod, type Scalar } from "./group.ts";
import type { Manifest } from "./manifest.ts";

export type Shape = Pick<Manifest, "rollSize" | "answersPerLane" | "lanes" | "threshold"> & {
  readonly authorities: { readonly length: number };
};

export const plus = (a: Scalar[], b: Scalar[]) => a.map((x, i) => mod(x + at(b, i)));
export const dot = (a: Scalar[], b: Scalar[]) => mod(a.reduce((s, x, i) => s + x * at(b, i), 0n));

const evaluate = (coefficients: Scalar[], x: bigint) =>
  coefficients.reduceRight((value, coefficient) => mod(value * x + coefficient), 0n);

export function pack({ rollSize, answersPerLane, lanes }: Shape, digits: Scalar[]): Scalar[] {
  const base = 1n << BigInt(rollSize.toString(2).length);
  return times(lanes, (l) =>
    evaluate(digits.slice(l * answersPerLane, (l + 1) * answersPerLane), base),
  );
}

/** `coefficients` are those of degree 1 to t - 1, listed by degree, then by lane. */
export function share(shape: Shape, constants: Scalar[], coefficients: Scalar[]): Scalar[] {
  const all = [...constants, ...coefficients];
  const polynomials = times(shape.lanes, (l) => all.filter((_, i) => i % shape.lanes === l));
  return times(shape.authorities.length, (i) =>
    polynomials.map((polynomial) => evaluate(polynomial, BigInt(i + 1))),
  ).flat();
}

/** The Lagrange weight of authority j among 1 to t, at x. */
function lagrange(threshold: number, j: number, x: number): Scalar {
  const others = times(threshold, (i) => i + 1).filter((other) => other !== j);
  const product = (from: number) => others.reduce((p, other) => p * BigInt(from - other), 1n);
  return mod(product(x) * invert(product(j)));
}

/** Weights that reconstruct a valid sharing and turn any other into noise. */
export function weights({ threshold }: Shape, g: Scalar[]): Scalar[] {
  const first = times(threshold, (i) => {
    const beyond = g.map((_, p) => lagrange(threshold, i + 1, threshold + 1 + p));
    return mod(lagrange(threshold, i + 1, 0) - dot(g, beyond));
  });
  return [...first, ...g];
}

/** The weighted sum of the authorities' shares, for each lane. */
export function combine({ lanes }: Shape, w: Scalar[], shares: Scalar[]): Scalar[] {
  return times(lanes, (l) =>
    dot(
      w,
      shares.filter((_, i) => i % lanes === l),
    ),
  );
}
