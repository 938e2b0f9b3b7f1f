// Multiplication by secret scalars. Every scalar takes the same additions and doublings, in the same
// order, and every choice from a table reads all of it. The curve library does that for one term at
// a time. Here the terms of a sum share their doublings: see journal/page-on-a-phone.md.
import { at, times } from "./bytes.ts";
import { mod, Point, type Scalar, type Term } from "./group.ts";

/** The bits of a scalar that one addition deals with. */
const WINDOW = 4;

/** Enough for a scalar plus the group's order. */
const WINDOWS = 256 / WINDOW;

/** The digits are the odd numbers from -15 to 15, so that no addition is of the identity. */
const DIGITS = 2 ** WINDOW;

/**
 * A scalar's digits, lowest first, each as its place among the odd numbers. An odd k is the sum of
 * (2 d_i - 15) 16^i, where d_i are the plain digits of (k + 2^256 - 1) / 2. Adding the order to an
 * even scalar makes it odd.
 */
function digitsOf(scalar: Scalar): number[] {
  const reduced = mod(scalar);
  const odd = reduced + (1n - (reduced & 1n)) * Point.Fn.ORDER;
  const plain = (odd + (1n << 256n) - 1n) >> 1n;
  return times(WINDOWS, (i) => Number((plain >> BigInt(WINDOW * i)) & BigInt(DIGITS - 1)));
}

/** -15 P, -13 P, .., 15 P. */
function oddMultiples(point: Point): Point[] {
  const twice = point.double();
  const positive = [point];
  while (positive.length < DIGITS / 2) positive.push(at(positive, positive.length - 1).add(twice));
  return [...positive.map((multiple) => multiple.negate()).reverse(), ...positive];
}

const select = (row: Point[], place: number) =>
  row.reduce((chosen, point, i) => (i === place ? point : chosen));

/** A linear combination with secret scalars. */
export function secretSum(...all: Term[]): Point {
  const rows = all.map(([scalar, base]) => [digitsOf(scalar), oddMultiples(base)] as const);
  let sum = Point.ZERO;
  for (let window = WINDOWS - 1; window >= 0; window--) {
    for (let bit = 0; bit < WINDOW; bit++) sum = sum.double();
    for (const [digits, row] of rows) sum = sum.add(select(row, at(digits, window)));
  }
  return sum;
}
