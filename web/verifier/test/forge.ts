import { H, hash, reduce, sum } from "../src/algebra.ts";
import { type Bytes, join, nth, Tag, times, u8 } from "../src/bytes.ts";
import type { Term } from "../src/equations.ts";
import { Questions } from "../src/questions.ts";
import { Slot } from "../src/versions-1-and-2/ballot.ts";
import { Parameters } from "../src/versions-1-and-2/parameters.ts";

import {
  COMMON,
  header,
  point,
  publicKey,
  scalars,
  secret,
  secrets,
  sign,
  treeRoot,
  u32,
  u64,
  writeRecord,
} from "./record.ts";

export type BallotPlan = {
  /** Her place in the roll; the ballot's own place if left out. */
  member?: number;
  /** The answers, and then any slack bits. */
  answers: number[];
  /** The kind of each slot; fresh if left out. */
  slots?: number[];
  /** Added to the honest values. The share is the last authority's, and is committed as changed. */
  add?: { x?: bigint; share?: bigint; tau?: bigint; z1?: bigint; z2?: bigint };
};
export type OpeningPlan = { by: number; size?: bigint; root?: Bytes; addToSum?: bigint };

const USUAL = {
  ...COMMON,
  tableEntry: (honest: Bytes, _j: number) => honest,
  ballots: [{ answers: [1, 0, 1] }, { answers: [1, 0, 0] }, { answers: [1, 1, 1] }] as BallotPlan[],
  openings: [{ by: 3 }, { by: 1 }] as OpeningPlan[],
};
export type Plan = typeof USUAL;

/** Three authorities of which two finish, two answers in a lane, and a roll of seven. */
const shape = (plan: Plan) => new Parameters(3, 2, new Questions(plan.rules), 2, 7);

/** A slot's pads, each rho and then the lanes, and their commitments. */
function slot(p: Parameters, member: number, j: number, kind = Slot.fresh) {
  const count = kind === Slot.padded ? 3 : kind === Slot.clear ? 0 : 1;
  const pads = times(count, (d) => secrets(p.L + 1, `mask ${member} ${j} ${kind} ${d}`));
  return { kind, pads, C: join(...pads.map((pad) => point(p.com(pad.slice(1), nth(pad, 0))))) };
}

function tableEntry(p: Parameters, version: number, member: number, j: number): Bytes {
  if (version === 1) return slot(p, member, j, Slot.standby).C;
  return hash("standby-entry", slot(p, member, j, Slot.padded).C).slice(0, 32);
}

function ballot(p: Parameters, id: Bytes, member: number, { answers, slots, add }: BallotPlan) {
  const v = p.questions.complete(answers.map(BigInt), 1n);
  const drawn = times(p.n, (k) => slot(p, member, k + 1, slots?.[k]));
  const session = join(u32(member), u8(1), publicKey("session"));
  const serial = new Uint8Array(16);
  const bare = drawn.map(({ kind, C }) =>
    join(u8(kind), ...(kind === Slot.fresh ? [serial] : []), C),
  );
  const fresh = drawn.flatMap(({ kind }, k) =>
    kind === Slot.fresh ? [u8(k + 1), nth(bare, k)] : [],
  );
  const x = reduce(hash("standby-point", id, session, ...fresh)) + (add?.x ?? 0n);
  const masks = drawn.map(({ pads }) => {
    const value = (i: number) => sum(pads.map((pad, d) => nth(pad, i) * x ** BigInt(d)));
    return { rho: value(0), m: times(p.L, (l) => value(l + 1)) };
  });
  const full = drawn.map(({ kind, C }, k) =>
    kind === Slot.fresh
      ? join(nth(bare, k), sign(`authority ${k + 1}`, "slot", id, session, u8(k + 1), serial, C))
      : nth(bare, k),
  );
  const draw = (name: string) => secret(`${name} ${member}`);
  const y = masks.map(({ m }, k) => {
    const error = k === p.n - 1 ? (add?.share ?? 0n) : 0n;
    return p.pack(v).map((s, l) => s + draw(`slope ${l}`) * BigInt(k + 1) + nth(m, l) + error);
  });
  const a = p.questions.complete(secrets(p.questions.F, `a ${member}`), 0n);
  const commit = (onK: bigint[], onU: bigint[], onH: bigint) =>
    point([
      ...onK.map((x, q): Term => [x, nth(p.bits.K, q)]),
      ...onU.map((x, q): Term => [x, nth(p.bits.U, q)]),
      [onH, H],
    ]);
  const move = join(
    point(p.bind(y, draw("tau"))),
    commit(
      v,
      a.map((aq, q) => aq * (1n - 2n * nth(v, q))),
      draw("xi"),
    ),
    commit(
      a,
      a.map((aq) => -aq * aq),
      draw("eta"),
    ),
    point(p.com(p.pack(a), draw("zeta"))),
  );
  const digest = hash("challenge", id, session, ...bare, move);
  const { e, w } = p.expand(digest);
  const response = scalars(
    ...v.slice(0, p.questions.F).map((vq, q) => vq * e + nth(a, q)),
    draw("xi") * e + draw("eta") + (add?.z1 ?? 0n),
    draw("zeta") - e * sum(masks.map(({ rho }, k) => rho * nth(w, k))) + (add?.z2 ?? 0n),
  );
  const shares = scalars(...y.flat(), draw("tau") + (add?.tau ?? 0n));
  const seal = sign("authority 1", "seal", id, digest, response);
  const body = join(header(Tag.ballotVersion2), session, ...full, move, shares, response, seal);
  return { masks, entry: join(body, sign(`member ${member}`, "ballot", id, body)) };
}

export function forge(folder: string, changes: Partial<Plan>): void {
  const plan = { ...USUAL, ...changes };
  const p = shape(plan);
  const tables = times(p.n, (k) =>
    times(p.rollSize, (i) => plan.tableEntry(tableEntry(p, plan.version, i, k + 1), k + 1)),
  );
  const log = (id: Bytes) => {
    const ballots = plan.ballots.map((each, k) => ballot(p, id, each.member ?? k, each));
    const openings = (closeSize: number, closeRoot: Bytes) =>
      plan.openings.map(({ by, size, root, addToSum = 0n }) => {
        const masks = ballots.map((each) => nth(each.masks, by - 1));
        const M = times(p.L, (l) => sum(masks.map(({ m }) => nth(m, l))) + addToSum);
        const head = join(u64(size ?? closeSize), root ?? closeRoot);
        const opening = join(
          header(Tag.openingVersion2),
          u8(by),
          head,
          scalars(...M, sum(masks.map(({ rho }) => rho))),
        );
        return join(opening, sign(`authority ${by}`, "opening", id, opening));
      });
    return { ballots: ballots.map(({ entry }) => entry), openings };
  };
  writeRecord(folder, plan, p, { keys: () => tables.map(treeRoot), tables, log });
}
