import { at, times } from "../../protocol/bytes.ts";
import type { World } from "./world.ts";

/**
 * Goes round some organisations in a random order. Each round repeats the last one's order, so she
 * tries all the others before she tries one again.
 */
export class Turns {
  private left: number[];
  private had: number[] = [];
  private round = 0;

  constructor(count: number, world: World) {
    this.left = shuffled(
      times(count, (i) => i + 1),
      (bound) => world.random(bound),
    );
  }

  /** The next that suits her. If none does, the next of any. */
  next(suits: (number: number) => boolean): number {
    for (let rounds = 0; rounds < 2; rounds++) {
      while (this.left.length > 0) {
        const next = this.takeFirst();
        if (suits(next)) return next;
      }
      this.refill();
    }
    return this.takeFirst();
  }

  /** All of them, in the order in which their turns will come. */
  get upcoming(): number[] {
    return [...this.left, ...this.had];
  }

  /** Moves these to the end of this round. */
  putLast(numbers: number[]): void {
    for (const number of numbers) {
      if (this.left.includes(number))
        this.left = [...this.left.filter((j) => j !== number), number];
    }
  }

  /** Moves this one to the front of this round. */
  putFirst(number: number): void {
    this.had = this.had.filter((other) => other !== number);
    this.left = [number, ...this.left.filter((other) => other !== number)];
  }

  /** Which of an organisation's processes a member asks. It is the next one in each round. */
  index(member: number, processes: number): number {
    return (member + this.round) % processes;
  }

  private takeFirst(): number {
    const first = at(this.left.splice(0, 1), 0);
    this.had.push(first);
    return first;
  }

  private refill(): void {
    this.round++;
    this.left = this.had;
    this.had = [];
  }
}

export const random = (bound: number) =>
  Math.floor((at(crypto.getRandomValues(new Uint32Array(1)), 0) / 2 ** 32) * bound);

/** It uses its draws as Java's Collections.shuffle does. */
export function shuffled<T>(items: readonly T[], draw = random): T[] {
  const mixed = [...items];
  for (let last = mixed.length - 1; last > 0; last--) {
    const other = draw(last + 1);
    [mixed[last], mixed[other]] = [at(mixed, other), at(mixed, last)];
  }
  return mixed;
}
