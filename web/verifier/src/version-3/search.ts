// Finds small multiples of B by meeting in the middle. Nothing here is trusted: the caller checks each find.
import type { EdwardsPoint } from "@noble/curves/abstract/edwards.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { nth, type Point } from "../bytes.ts";

/** One unknown: `step` times an integer from 0 to `size - 1`. A *space* is all sums of some unknowns. */
export type Axis = { step: number; size: number };

/** A table takes 16 to 32 bytes for each point, and 256 MiB at this size. */
const MOST_IN_TABLE = 2 ** 24;

/** Points that share one inversion. */
const BATCH = 512;

const { BASE, ZERO, Fp } = ed25519.Point;

export const sizeOf = (space: Axis[]) => space.reduce((product, { size }) => product * size, 1);

/**
 * Encoding an element takes a square root, which would be most of a step. Its Edwards point has no
 * single value, but eight times that point has, and is told from all others by its x.
 */
const onCurve = (point: Point) => (point as unknown as { ep: EdwardsPoint }).ep.clearCofactor();
const multiple = (value: number) => BASE.multiplyUnsafe(8n * BigInt(value));

/** The sum with this number, where the first axis runs fastest. */
function valueAt(space: Axis[], index: number): number {
  let [value, rest] = [0, index];
  for (const { step, size } of space) {
    value += step * (rest % size);
    rest = Math.floor(rest / size);
  }
  return value;
}

function* walk(from: EdwardsPoint, moves: { by: EdwardsPoint; size: number }[]) {
  const at = moves.map(() => ({ point: from, count: 0 }));
  for (let point = from; ; ) {
    yield point;
    const k = at.findIndex(({ count }, axis) => count + 1 < nth(moves, axis).size);
    if (k < 0) return;
    point = nth(at, k).point.add(nth(moves, k).by);
    at[k] = { point, count: nth(at, k).count + 1 };
    at.fill({ point, count: 0 }, 0, k);
  }
}

/** A search for some targets in one space, which is split into a table and strides. */
export class Search {
  /** The most steps that it can take. */
  readonly most: number;
  private readonly near: Axis[] = [];
  private readonly far: Axis[] = [];

  constructor(
    space: Axis[],
    private readonly targets: Point[],
  ) {
    // A target is found halfway, on average.
    let room = Math.min(MOST_IN_TABLE, Math.sqrt((sizeOf(space) * targets.length) / 2));
    for (const { step, size } of space) {
      const taken = Math.max(1, Math.min(size, Math.floor(room)));
      if (taken > 1) this.near.push({ step, size: taken });
      if (taken < size) this.far.push({ step: step * taken, size: Math.ceil(size / taken) });
      room /= taken;
    }
    this.most = sizeOf(this.near) + targets.length * sizeOf(this.far);
  }

  /** Each target's multiple, or null. `stepped` is told of each batch of steps. */
  run(stepped: (steps: number) => void): (number | null)[] {
    const slots = 2 ** Math.ceil(Math.log2(2 * sizeOf(this.near)));
    // Open addressing. A slot has 32 more bits of the key, and the point's number plus 1.
    const [tags, numbers] = [new Uint32Array(slots), new Uint32Array(slots)];
    const valueIn = (slot: number) => valueAt(this.near, (numbers[slot] ?? 0) - 1);

    /** The first slot for this key that is empty, or has its tag and a value that is wanted. */
    const probe = (x: bigint, wanted: (value: number) => boolean) => {
      const tag = Number(BigInt.asUintN(32, x >> 32n));
      let slot = Number(BigInt.asUintN(32, x)) % slots;
      while (numbers[slot] && !(tags[slot] === tag && wanted(valueIn(slot)))) {
        slot = (slot + 1) % slots;
      }
      return { slot, tag };
    };

    const movesOf = (space: Axis[]) =>
      space.map(({ step, size }) => ({ by: multiple(step), size }));
    let index = 0;
    for (const x of keys(walk(ZERO, movesOf(this.near)), stepped)) {
      const own = index++;
      // Different weights can give one sum, which is kept once.
      const { slot, tag } = probe(x, (value) => value === valueAt(this.near, own));
      tags[slot] = tag;
      numbers[slot] = index;
    }

    const back = movesOf(this.far).map(({ by, size }) => ({ by: by.negate(), size }));
    return this.targets.map(onCurve).map((target) => {
      let stride = 0;
      const whole = (value: number) => value + valueAt(this.far, stride);
      for (const x of keys(walk(target, back), stepped)) {
        const { slot } = probe(x, (value) => multiple(whole(value)).equals(target));
        if (numbers[slot]) return whole(valueIn(slot));
        stride++;
      }
      return null;
    });
  }
}

/** Each point's x. */
function* keys(points: Iterable<EdwardsPoint>, stepped: (steps: number) => void) {
  const batch: EdwardsPoint[] = [];
  const flush = () => {
    stepped(batch.length);
    const inverses = Fp.invertBatch(batch.map(({ Z }) => Z));
    return batch.splice(0).map(({ X }, k) => Fp.mul(X, nth(inverses, k)));
  };
  for (const point of points) if (batch.push(point) === BATCH) yield* flush();
  yield* flush();
}
