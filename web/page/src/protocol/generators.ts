import { times, u8, u16, utf8 } from "./bytes.ts";
import { hashToPoint, type Point, type Scalar, type Term, terms } from "./group.ts";
import type { Shape } from "./shape.ts";

const made = new Map<string, Point>();

export function generator(letter: string, authority: number, index: number): Point {
  const name = `${letter}/${authority}/${index}`;
  const point = made.get(name) ?? hashToPoint("generator", utf8(letter), u8(authority), u16(index));
  made.set(name, point);
  return point;
}

/** The commitment bases of one shape of ballot, each the hash of a fixed label. */
export class Generators {
  readonly h = generator("H", 0, 0);
  readonly k: Point[];
  readonly u: Point[];
  private readonly g: Point[];

  constructor({ lanes, layout }: Shape) {
    this.g = lanes.map(({ number }) => generator("G", 0, number));
    this.k = times(layout.bits, (q) => generator("K", 0, q));
    this.u = times(layout.bits, (q) => generator("U", 0, q));
  }

  com(m: Scalar[], r: Scalar): Term[] {
    return [...terms(m, this.g), [r, this.h]];
  }
}
