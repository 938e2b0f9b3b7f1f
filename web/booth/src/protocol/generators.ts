import { times, u8, u16, utf8 } from "./bytes.ts";
import { hashToPoint, type Point, type Scalar, type Term, terms } from "./group.ts";
import type { Manifest } from "./manifest.ts";

const made = new Map<string, Point>();

function base(letter: string, authority: number, index: number): Point {
  const name = `${letter}/${authority}/${index}`;
  const point = made.get(name) ?? hashToPoint("generator", utf8(letter), u8(authority), u16(index));
  made.set(name, point);
  return point;
}

/** The commitment bases, each the hash of a fixed label. */
export class Generators {
  readonly h = base("H", 0, 0);
  readonly k: Point[];
  readonly u: Point[];
  private readonly g: Point[];
  private readonly j: Point[];

  constructor({ lanes, layout, authorities }: Manifest) {
    this.g = times(lanes, (l) => base("G", 0, l));
    this.k = times(layout.bits, (q) => base("K", 0, q));
    this.u = times(layout.bits, (q) => base("U", 0, q));
    this.j = authorities.flatMap((_, i) => times(lanes, (l) => base("J", i + 1, l)));
  }

  com(m: Scalar[], r: Scalar): Term[] {
    return [...terms(m, this.g), [r, this.h]];
  }

  bind(y: Scalar[], tau: Scalar): Term[] {
    return [...terms(y, this.j), [tau, this.h]];
  }
}
