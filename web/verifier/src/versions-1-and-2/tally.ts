// Versions 1 and 2: sums, openings and the tally.
import { lagrange, sum } from "../algebra.ts";
import { type Bytes, Fn, nth, Point, type Reader, times } from "../bytes.ts";
import { evaluate, type Term } from "../equations.ts";
import type { Counts, Tally } from "../protocol.ts";
import type { Read } from "./ballot.ts";
import type { Parameters } from "./parameters.ts";

export type Sums = { ballots: number; sumC: Bytes[]; sumY: bigint[][] };

export function sumBallots({ n, L }: Parameters, read: Read[]): Sums {
  return {
    ballots: read.length,
    sumC: times(n, (k) => total(read.flatMap(({ C }) => nth(C, k))).toBytes()),
    sumY: times(n, (k) => times(L, (l) => sum(read.map(({ y }) => nth(nth(y, k), l))))),
  };
}

function total(terms: Term[]): Point {
  const multiples = terms.filter(([x]) => x !== 1n);
  const start = multiples.length > 0 ? evaluate(multiples) : Point.ZERO;
  return terms.reduce((s, [x, point]) => (x === 1n ? s.add(point) : s), start);
}

export class TallyOfNumbers implements Tally<Sums> {
  /** M_j of each authority with a right opening, in log order. */
  private readonly opened = new Map<number, bigint[]>();
  private ballots = 0;
  private sumC: Point[];
  private sumY: bigint[][];

  constructor(private readonly p: Parameters) {
    this.sumC = times(p.n, () => Point.ZERO);
    this.sumY = times(p.n, () => times(p.L, () => 0n));
  }

  add({ ballots, sumC, sumY }: Sums): void {
    this.ballots += ballots;
    this.sumC = this.sumC.map((total, k) => total.add(Point.fromBytes(nth(sumC, k))));
    this.sumY = this.sumY.map((lanes, k) =>
      lanes.map((total, l) => Fn.add(total, nth(nth(sumY, k), l))),
    );
  }

  readOpening(r: Reader, j: number): () => boolean {
    const M = times(this.p.L, () => r.scalar("M"));
    const W = r.scalar("W");
    return () => {
      const right = evaluate(this.p.com(M, W)).equals(nth(this.sumC, j - 1));
      if (right && !this.opened.has(j)) this.opened.set(j, M);
      return right;
    };
  }

  counts(): Counts | null {
    const { p } = this;
    const first = [...this.opened].slice(0, p.t);
    if (first.length < p.t) return null;
    const S = first.map(([j]) => j);
    const total = (l: number) =>
      sum(first.map(([j, M]) => lagrange(S, j, 0) * (nth(nth(this.sumY, j - 1), l) - nth(M, l))));
    const cast = p.questions.rules.map(() => this.ballots);
    return { yes: p.unpack(times(p.L, total)), cast, tooLight: false, used: S };
  }
}
