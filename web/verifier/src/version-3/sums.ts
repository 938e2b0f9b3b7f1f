// Specification, section 7: the sums that anyone can add up.
import { type Bytes, Fn, nth, Point, times } from "../bytes.ts";
import type { Read } from "./ballot.ts";
import type { Parameters } from "./parameters.ts";

/** One authority's sums in one lane. `plain` is that of y - offset. */
type LaneSums<P> = { plain: bigint; Eph: P; Enc: P };
type Own<P> = { C: P; lanes: LaneSums<P>[] };

/** By band, for those with a ballot: each authority's sums over the band's lanes, with no weight. */
export type Sums<P = Bytes> = Map<number, { ballots: number; own: Own<P>[] }>;

/** SumC_j, and the lists of SumEph_jl and Post_jl over a group's lanes. */
export type GroupSums = { C: Point; Eph: Point[]; Post: Point[] };

const IDENTITY = Point.ZERO.toBytes();
const nothing = (): LaneSums<Point> => ({ plain: 0n, Eph: Point.ZERO, Enc: Point.ZERO });

/** Most lanes have no escrow slot, and skip the arithmetic. */
const plus = (a: Point, b: Point) => (b === Point.ZERO ? a : a.add(b));
export const encode = (point: Point) => (point === Point.ZERO ? IDENTITY : point.toBytes());
const decode = (bytes: Bytes) => (bytes.some(Boolean) ? Point.fromBytes(bytes) : Point.ZERO);

const addLanes = (a: LaneSums<Point>, b: LaneSums<Point>) => ({
  plain: Fn.create(a.plain + b.plain),
  Eph: plus(a.Eph, b.Eph),
  Enc: plus(a.Enc, b.Enc),
});

function convert<From, To>(own: Own<From>[], to: (point: From) => To): Own<To>[] {
  return own.map(({ C, lanes }) => ({
    C: to(C),
    lanes: lanes.map(({ plain, Eph, Enc }) => ({ plain, Eph: to(Eph), Enc: to(Enc) })),
  }));
}

export class BandSums {
  private readonly bands: Sums<Point> = new Map();

  addBallot({ band, offset, shares }: Read): void {
    const own = shares.map((share) => ({
      C: "C" in share ? share.C : Point.ZERO,
      lanes: offset.map((veiled, l) =>
        "C" in share
          ? { ...nothing(), plain: nth(share.y, l) - veiled }
          : { plain: -veiled, Eph: nth(share.Eph, l), Enc: nth(share.Enc, l) },
      ),
    }));
    this.addToBand(band, 1, own);
  }

  add(sums: Sums): void {
    for (const [band, { ballots, own }] of sums)
      this.addToBand(band, ballots, convert(own, decode));
  }

  encoded(): Sums {
    return new Map(
      [...this.bands].map(([band, { ballots, own }]) => [
        band,
        { ballots, own: convert(own, encode) },
      ]),
    );
  }

  ballots(band: number): number {
    return this.bands.get(band)?.ballots ?? 0;
  }

  /** Authority j's weighted sums over a group's bands and lanes. */
  ofGroup(p: Parameters, j: number, group: { bands: number[]; lanes: number[] }): GroupSums {
    let C = Point.ZERO;
    const totals = times(p.lanes.length, nothing);
    for (const band of group.bands) {
      const own = this.bands.get(band)?.own[j - 1];
      if (!own) continue;
      const weight = BigInt(nth(p.layout.bands, band).weight);
      const weigh = (point: Point) => (point === Point.ZERO ? point : point.multiplyUnsafe(weight));
      C = plus(C, weigh(own.C));
      for (const [place, l] of p.shapeOf(band).lanes.entries()) {
        const { plain, Eph, Enc } = nth(own.lanes, place);
        const weighed = { plain: plain * weight, Eph: weigh(Eph), Enc: weigh(Enc) };
        totals[l] = addLanes(nth(totals, l), weighed);
      }
    }
    const lanes = group.lanes.map((l) => nth(totals, l));
    const Post = lanes.map(({ plain, Enc }) => plus(Point.BASE.multiplyUnsafe(plain), Enc));
    return { C, Eph: lanes.map(({ Eph }) => Eph), Post };
  }

  private addToBand(band: number, ballots: number, more: Own<Point>[]): void {
    const before = this.bands.get(band);
    const own = before?.own.map(({ C, lanes }, k) => ({
      C: plus(C, nth(more, k).C),
      lanes: lanes.map((lane, l) => addLanes(lane, nth(nth(more, k).lanes, l))),
    }));
    this.bands.set(band, { ballots: this.ballots(band) + ballots, own: own ?? more });
  }
}
