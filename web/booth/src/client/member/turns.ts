import { at, times } from "../../protocol/bytes.ts";
import type { World } from "./world.ts";

/** Goes round some organisations in random order. Each has its turn in every round. */
export class Turns {
  private left: number[] = [];
  private round = -1;

  constructor(
    private readonly count: number,
    private readonly world: World,
  ) {
    this.refill();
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

  /** Moves these to the end of this round. */
  putLast(numbers: number[]): void {
    const last = numbers.filter((number) => this.left.includes(number));
    this.left = [...this.left.filter((number) => !last.includes(number)), ...last];
  }

  /** Moves this one to the front of this round. */
  putFirst(number: number): void {
    this.left = [number, ...this.left.filter((other) => other !== number)];
  }

  /** Which of an organisation's processes a member asks. It is the next one in each round. */
  index(member: number, processes: number): number {
    return (member + this.round) % processes;
  }

  private takeFirst(): number {
    return at(this.left.splice(0, 1), 0);
  }

  private refill(): void {
    this.round++;
    this.left = shuffled(
      times(this.count, (i) => i + 1),
      (bound) => this.world.random(bound),
    );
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
