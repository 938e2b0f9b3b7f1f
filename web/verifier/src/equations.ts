import { pippenger } from "@noble/curves/abstract/curve.js";
import { bytesToNumberLE, randomBytes } from "@noble/curves/utils.js";
import { Fn, nth, Point } from "./bytes.ts";
import { Fault } from "./fault.ts";

export type Term = [scalar: bigint, point: Point];

/** Claims that the terms add up to the identity. If they do not, `cause` says what is wrong. */
export type Equation = { terms: Term[]; cause: string };
export type EntryEquation = Equation & { entry: number };

/** The size of each equation's secret coefficient, as the specification requires. */
const COEFFICIENT_BYTES = 16;

/** The sum of the terms. Those that share a point object cost one multiplication. */
export function evaluate(terms: Term[]): Point {
  const merged = new Map<Point, bigint>();
  for (const [scalar, point] of terms) merged.set(point, (merged.get(point) ?? 0n) + scalar);
  return pippenger(
    Point,
    [...merged.keys()],
    [...merged.values()].map((x) => Fn.create(x)),
  );
}

export const scale = (factor: bigint, terms: Term[]) =>
  terms.map(([scalar, point]): Term => [factor * scalar, point]);

function allHold(equations: Equation[]): boolean {
  const coefficient = () => bytesToNumberLE(randomBytes(COEFFICIENT_BYTES));
  return evaluate(equations.flatMap(({ terms }) => scale(coefficient(), terms))).is0();
}

/** Checks all the equations at once, and finds the first false one by halving. */
export function demandAll(equations: EntryEquation[]): void {
  if (equations.length === 0 || allHold(equations)) return;
  let suspects = equations;
  while (suspects.length > 1) {
    const half = suspects.slice(0, suspects.length >> 1);
    suspects = allHold(half) ? suspects.slice(half.length) : half;
  }
  const { cause, entry } = nth(suspects, 0);
  throw new Fault(cause, entry);
}
