import { at } from "../protocol/bytes.ts";

/** A whole number from 0, and below the bound. */
export type Draw = (bound: number) => number;

export const random: Draw = (bound) =>
  Math.floor((at(crypto.getRandomValues(new Uint32Array(1)), 0) / 2 ** 32) * bound);

export function shuffled<T>(items: readonly T[]): T[] {
  const mixed = [...items];
  for (let last = mixed.length - 1; last > 0; last--) {
    const other = random(last + 1);
    [mixed[last], mixed[other]] = [at(mixed, other), at(mixed, last)];
  }
  return mixed;
}
