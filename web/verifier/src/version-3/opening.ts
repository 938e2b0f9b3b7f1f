// Specification, sections 6 and 7: an opening and its proof.
import { commit, expand, hash, reduce } from "../algebra.ts";
import { type Bytes, Fn, join, nth, Point, type Reader, times, u8, u16 } from "../bytes.ts";
import { evaluate, scale, type Term } from "../equations.ts";
import type { Context } from "./ballot.ts";
import { CELLS_IN_PART, type Parameters } from "./parameters.ts";
import { encode, type GroupSums } from "./sums.ts";

export type Opening = ReturnType<typeof readOpening>;

/** The fields between the head and the signature. */
export function readOpening(r: Reader, j: number, p: Parameters) {
  return {
    j,
    part: r.number(2, "the part", 0, p.mostParts - 1),
    cells: times(r.number(2, "the number of cells", 1, CELLS_IN_PART), () => r.point("Open")),
    eo: r.scalar("eo"),
    zm: times(p.lanes.length, () => r.scalar("zm")),
    zr: r.scalar("zr"),
    zx: r.scalar("zx"),
  };
}

/** Whether the proof holds, over the groups of a part that has as many cells as the opening. */
export function proofHolds(
  { id, escrowKeys, parameters: p }: Context,
  { j, part, cells, eo, zm, zr, zx }: Opening,
  head: Bytes,
  sums: (GroupSums & { lanes: number[] })[],
): boolean {
  const unplaced = [...cells];
  const groups = sums.map((group) => ({ ...group, Open: unplaced.splice(0, group.lanes.length) }));
  const statement = groups.map(({ C, Eph, Post, Open }) =>
    join(...[C, ...Eph, ...Post].map(encode), ...Open.map(({ bytes }) => bytes)),
  );
  const ctx = hash("opening-statement", id, u8(j), head, u16(part), ...statement);
  const phi = groups.length === 1 ? [1n] : expand(ctx, groups.length);

  const mixedC = groups.map(({ C }, g): Term => [nth(phi, g), C]);
  const inLane = zm.map((): Term[] => []);
  for (const [g, { lanes, Eph, Post, Open }] of groups.entries()) {
    for (const [place, l] of lanes.entries()) {
      const masked = nth(Post, place).subtract(nth(Open, place).point);
      nth(inLane, l).push(
        ...scale(nth(phi, g), [
          [zx, nth(Eph, place)],
          [-eo, masked],
        ]),
      );
    }
  }
  const base = (x: bigint) => Point.BASE.multiplyUnsafe(x);
  const points = [
    evaluate([...commit(p.G, zm, zr), ...scale(-eo, mixedC)]),
    base(zx).add(nth(escrowKeys, j - 1).multiplyUnsafe(Fn.neg(eo))),
    ...inLane.map((terms, l) => base(nth(zm, l)).add(evaluate(terms))),
  ];
  return eo === reduce(hash("opening-proof", ctx, ...points.map(encode)));
}
