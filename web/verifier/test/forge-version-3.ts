// Forges elections of version 3. The prover knows every discrete logarithm, and seals and signs anything.
import { commit, expand, H, hash, lagrange, reduce, sum } from "../src/algebra.ts";
import { type Bytes, Fn, join, nth, Point, Tag, times, u8, u16 } from "../src/bytes.ts";
import type { Term } from "../src/equations.ts";
import { TermTag } from "../src/terms.ts";
import { Slot } from "../src/version-3/ballot.ts";
import { type Band, type Layout, total } from "../src/version-3/layout.ts";
import { Parameters } from "../src/version-3/parameters.ts";
import {
  COMMON,
  header,
  point,
  publicKey,
  scalars,
  secret,
  secrets,
  sign,
  term,
  text,
  u32,
  u64,
  writeRecord,
} from "./record.ts";

/** Amounts by authority, and then by lane. */
type Errors = Record<number, bigint[]>;

export type BallotPlan = {
  /** Her place in the roll; the ballot's own place if left out. */
  member?: number;
  /** The answers, and then any slack bits. */
  answers: number[];
  escrow?: number[];
  /** Added to the honest values, times B for a point. `shared` changes what all the shares give. */
  add?: {
    shared?: bigint[];
    share?: Errors;
    Eph?: bigint[];
    O?: bigint[];
    z1?: bigint;
    z2?: bigint;
  };
  /** Whether z4 is whatever the fresh shares need. */
  freeZ4?: boolean;
  /** When the veil that made her shares is swapped for another. */
  swapVeil?: "before the proof" | "after the seal";
  tag?: number;
};

export type OpeningPlan = {
  by: number;
  part?: number;
  /** The sections of each group that it opens; the plan's if left out. */
  groups?: number[][];
  /** Added to each cell, times B, before the proof is made. */
  add?: bigint[];
  size?: number;
  /** The name of the secret that it takes for its escrow key. */
  escrowSecret?: string;
};

export const band = (
  section: number,
  weight: number,
  members: number,
  more: Partial<Band> = {},
) => ({ section, weight, members, spares: 0, isPublic: false, ...more });

export const escrowKey = (name: string, definitionHash: Bytes, j: number) =>
  join(publicKey(name), sign(name, "escrow-key-proof", definitionHash, u8(j)));

const USUAL = {
  ...COMMON,
  version: 3,
  n: 5,
  t: 3,
  A: 2,
  /** Term 0x20. Without it there are seven members. */
  layout: undefined as Layout | undefined,
  sectionName: (section: number) => `Section ${section}`,
  /** The roll's last key is a registrar's if the bands have spares. */
  key: (definitionHash: Bytes, j: number) => escrowKey(`escrow ${j}`, definitionHash, j),
  ballots: [
    { answers: [1, 0, 1] },
    { answers: [1, 0, 0], escrow: [1] },
    { answers: [1, 1, 1], escrow: [2, 5] },
  ] as BallotPlan[],
  /** Written down by each test, and not taken from the verifier's merging. */
  groups: [[0]],
  openings: [{ by: 5 }, { by: 1 }, { by: 3 }] as OpeningPlan[],
};
export type Plan = typeof USUAL;

const timesB = (...xs: bigint[]) =>
  join(...xs.map((x) => Point.BASE.multiplyUnsafe(Fn.create(x)).toBytes()));
const dot = (a: bigint[], b: bigint[]) => sum(a.map((x, k) => x * nth(b, k)));
const plus = (list: bigint[], errors: bigint[] = []) => list.map((x, k) => x + (errors[k] ?? 0n));

function ballot(p: Parameters, id: Bytes, member: number, plan: BallotPlan) {
  const { add = {}, escrow = [] } = plan;
  const shape = p.shapeOf(p.bandOf(member));
  const { questions, G } = shape;
  const L = G.length;
  const draw = (name: string) => secret(`${name} ${member}`);
  const lanes = (name: string) => secrets(L, `${name} ${member}`);
  const ifEscrow = (...parts: Bytes[]) => (escrow.length > 0 ? parts : []);
  const session = join(u32(member), u8(1), publicKey("session"));
  const serial = new Uint8Array(16);
  const [veil, otherVeil] = [scalars(draw("veil")), scalars(draw("other veil"))];
  const veiled = expand(hash("veil", id, session, veil), L + 1);
  const [offset, tau] = [veiled.slice(0, L), nth(veiled, L)];

  const v = questions.complete(plan.answers.map(BigInt), 1n);
  const honest = plus(p.pack(shape, v), offset);
  const all = times(p.n, (k) => k + 1);
  const anchors = all.filter((j) => !escrow.includes(j)).slice(0, p.t - 1);
  const nodes = [0, ...anchors];
  const atNodes = [
    plus(honest, add.shared),
    ...anchors.map((j) => lanes(`mask ${j}`).map((m) => -m)),
  ];
  const u = lanes("u");
  const slots = all.map((j) => {
    const factors = nodes.map((node) => lagrange(nodes, node, j));
    const onCurve = times(L, (l) =>
      dot(
        factors,
        atNodes.map((values) => nth(values, l)),
      ),
    );
    const share = plus(onCurve, add.share?.[j]);
    const isFresh = !escrow.includes(j);
    const [M, r] = isFresh ? [lanes(`mask ${j}`), draw(`r ${j}`)] : [times(L, () => 0n), 0n];
    const ownU = u.map((x) => (isFresh ? 0n : x));
    const C = isFresh ? point(commit(G, M, r)) : new Uint8Array();
    const bare = isFresh ? join(u8(Slot.fresh), serial, C) : u8(Slot.escrow);
    const signature = isFresh
      ? [sign(`authority ${j}`, "slot", id, session, u8(j), serial, C)]
      : [];
    // What the ballot shows: y in a fresh slot, and the logarithm of Enc in an escrow slot.
    const shown = plus(
      plus(share, M),
      ownU.map((x) => x * secret(`escrow ${j}`)),
    );
    return { j, isFresh, share, M, r, u: ownU, shown, bare, whole: join(bare, ...signature) };
  });
  const fresh = slots.filter(({ isFresh }) => isFresh);
  const escrowed = slots.filter(({ isFresh }) => !isFresh);

  const a = questions.complete(secrets(questions.F, `a ${member}`), 0n);
  const o = lanes("o").map((x) => (escrow.length > 0 ? x : 0n));
  const onBits = (onK: bigint[], onU: bigint[], onH: bigint) =>
    point([...commit(p.bits.K, onK, 0n), ...commit(p.bits.U, onU, 0n), [onH, H] as Term]);
  const statement = join(
    ...fresh.slice(p.t - 1).map(({ shown }) => scalars(...shown)),
    ...ifEscrow(timesB(...plus(u, add.Eph))),
    ...escrowed.map(({ shown }) => timesB(...shown)),
    onBits(
      v,
      a.map((aq, q) => aq * (1n - 2n * nth(v, q))),
      draw("xi"),
    ),
    onBits(
      a,
      a.map((aq) => -aq * aq),
      draw("eta"),
    ),
    point(
      commit(
        G,
        plus(
          p.pack(shape, a),
          o.map((x) => -x),
        ),
        draw("zeta"),
      ),
    ),
  );
  const proven = plan.swapVeil === "before the proof" ? otherVeil : veil;
  const hv = hash("veil-hash", id, session, proven).subarray(0, 32);
  const digest = hash("statement", id, session, ...slots.map(({ bare }) => bare), hv, statement);
  const drawn = expand(digest, p.n - p.t + L);
  const [w, gamma] = [p.sharing.weights(drawn.slice(0, p.n - p.t)), drawn.slice(p.n - p.t)];
  const weighed = (some: typeof slots, value: (slot: (typeof slots)[number]) => bigint) =>
    sum(some.map((slot) => nth(w, slot.j - 1) * value(slot)));

  const omega = draw("omega");
  const link = [omega, dot(gamma, o) + omega * weighed(escrowed, ({ j }) => secret(`escrow ${j}`))];
  const O = ifEscrow(timesB(...plus(link, add.O)));
  const e = reduce(hash("challenge-3", digest, ...O));
  const alpha = (l: number) =>
    plan.freeZ4
      ? nth(honest, l) - weighed(fresh, ({ share }) => nth(share, l))
      : weighed(escrowed, ({ share }) => nth(share, l));
  const proof = join(
    ...O,
    scalars(
      ...v.slice(0, questions.F).map((vq, q) => vq * e + nth(a, q)),
      draw("xi") * e + draw("eta") + (add.z1 ?? 0n),
      draw("zeta") - e * (tau + weighed(fresh, ({ r }) => r)) + (add.z2 ?? 0n),
    ),
    ...ifEscrow(scalars(omega + e * dot(gamma, u), ...o.map((x, l) => x + e * alpha(l)))),
  );
  const body = join(
    header(plan.tag ?? Tag.ballot),
    session,
    ...slots.map(({ whole }) => whole),
    plan.swapVeil ? otherVeil : veil,
    statement,
    proof,
    sign("authority 1", "seal", id, digest, proof),
  );
  const entry = join(body, sign(`member ${member}`, "ballot", id, body));
  return { entry, slots, offset, lanes: shape.lanes, ...nth(p.layout.bands, p.bandOf(member)) };
}

type Cast = ReturnType<typeof ballot>;

function opening(p: Parameters, id: Bytes, head: Bytes, ballots: Cast[], plan: OpeningPlan) {
  const { by: j, part = 0, groups: sectionsOfGroups = [] } = plan;
  const ex = secret(plan.escrowSecret ?? `escrow ${j}`);
  const errors = [...(plan.add ?? [])];
  const groups = sectionsOfGroups.map((sections) => {
    const own = ballots.filter(({ section }) => sections.includes(section));
    const slot = (cast: Cast) => nth(cast.slots, j - 1);
    /** A weighted sum for each of the election's lanes. */
    const summed = (list: (cast: Cast) => bigint[]) =>
      p.lanes.map((_, l) =>
        sum(own.map((cast) => BigInt(cast.weight) * (list(cast)[cast.lanes.indexOf(l)] ?? 0n))),
      );
    const [M, Eph] = [summed((cast) => slot(cast).M), summed((cast) => slot(cast).u)];
    const Post = summed((cast) =>
      plus(
        slot(cast).shown,
        cast.offset.map((x) => -x),
      ),
    );
    const r = sum(own.map((cast) => BigInt(cast.weight) * slot(cast).r));
    const lanes = p.lanesOf(sections.flatMap((section) => nth(p.layout.sections, section)));
    const Open = lanes.map((l) =>
      timesB(nth(Post, l) - nth(M, l) - ex * nth(Eph, l) + (errors.shift() ?? 0n)),
    );
    const listed = (list: bigint[]) => timesB(...lanes.map((l) => nth(list, l)));
    const statement = join(point(commit(p.G, M, r)), listed(Eph), listed(Post), ...Open);
    return { M, r, Eph, Open, statement };
  });
  const named = join(u8(j), head, u16(part));
  const ctx = hash("opening-statement", id, named, ...groups.map(({ statement }) => statement));
  const phi = groups.length === 1 ? [1n] : expand(ctx, groups.length);
  const mix = (value: (group: (typeof groups)[number]) => bigint) => dot(phi, groups.map(value));
  const [km, kr, kx] = [secrets(p.lanes.length, "km"), secret("kr"), secret("kx")];
  const inLanes = km.map((k, l) => k + kx * mix(({ Eph }) => nth(Eph, l)));
  const eo = reduce(hash("opening-proof", ctx, point(commit(p.G, km, kr)), timesB(kx, ...inLanes)));
  const zm = km.map((k, l) => k + eo * mix(({ M }) => nth(M, l)));
  const cells = groups.flatMap(({ Open }) => Open);
  const proof = scalars(eo, ...zm, kr + eo * mix(({ r }) => r), kx + eo * ex);
  const body = join(header(Tag.opening), named, u16(cells.length), ...cells, proof);
  return join(body, sign(`authority ${j}`, "opening", id, body));
}

export function encodeLayout(
  { minimum, quorum, papers, sections, bands }: Layout,
  name = USUAL.sectionName,
): Bytes {
  const list = <T>(items: T[], each: (item: T, k: number) => Bytes) =>
    join(u16(items.length), ...items.map(each));
  return join(
    u32(minimum),
    quorum > 0n ? join(u8(1), u64(quorum)) : u8(0),
    list(papers, u16),
    list(sections, (own, k) => join(text(name(k)), list(own, u16))),
    list(bands, (b) =>
      join(u16(b.section), u32(b.weight), u32(b.members), u32(b.spares), u8(Number(b.isPublic))),
    ),
  );
}

/** `listed` is what term 0x20 says, where a test has it differ from what the forger works by. */
export function forge(
  folder: string,
  changes: Partial<Plan> & { listed?: Partial<Layout>; listedA?: number },
): void {
  const plan = { ...USUAL, ...changes };
  const plain = {
    minimum: 1,
    quorum: 0n,
    papers: [plan.rules.length],
    sections: [[0]],
    bands: [band(0, 1, 7)],
  };
  const layout = plan.layout ?? plain;
  const p = new Parameters(plan.n, plan.t, plan.A, plan.rules, layout);
  const spares = total(layout.bands.map((each) => each.spares));
  const notMembers = spares > 0 ? spares + 1 : 0;
  const terms = [
    ...plan.terms,
    ...(spares > 0 ? [term(TermTag.registrars, u8(1)), term(TermTag.spares, u32(spares))] : []),
    ...(plan.layout
      ? [term(TermTag.layout, encodeLayout({ ...layout, ...plan.listed }, plan.sectionName))]
      : []),
  ].sort(Buffer.compare);
  const rollSize = total(layout.bands.map((each) => each.members)) + notMembers;
  const log = (id: Bytes) => {
    const ballots = plan.ballots.map((each, k) => ballot(p, id, each.member ?? k, each));
    const openings = (size: number, root: Bytes) =>
      plan.openings.map((each) =>
        opening(p, id, join(u64(each.size ?? size), root), ballots, {
          groups: plan.groups,
          ...each,
        }),
      );
    return { ballots: ballots.map(({ entry }) => entry), openings };
  };
  const keys = (definitionHash: Bytes) => times(p.n, (k) => plan.key(definitionHash, k + 1));
  const size = { n: p.n, t: p.t, A: plan.listedA ?? plan.A, rollSize };
  writeRecord(folder, { ...plan, terms, notMembers }, size, { keys, tables: [], log });
}
