// Writes tiny elections with every key in hand, so that a test can sign anything. A false proof from
// here has a valid seal and signatures, and only the equation under test can refuse it.
import { mkdirSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, hexToBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { challenge, hash, Parameters, reduce, sum } from "../src/algebra.ts";
import { Slot } from "../src/ballot.ts";
import {
  type Bytes,
  base64,
  Fn,
  join,
  nth,
  Point,
  Tag,
  times,
  u8,
  u16,
  utf8,
  VERSION,
} from "../src/bytes.ts";
import { evaluate, type Term } from "../src/equations.ts";
import { leafHash, rootOf, tilePath } from "../src/files.ts";
import { Policy } from "../src/head.ts";
import { PLAIN, Questions } from "../src/questions.ts";
import { TermTag } from "../src/terms.ts";

export const term = (tag: number, bytes: Bytes) =>
  join(u8(tag), numberToBytesBE(bytes.length, 4), bytes);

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
  version: 2,
  /** These must match the terms. */
  rules: [PLAIN, PLAIN, PLAIN],
  /** The encoded terms of a version 2 definition. */
  terms: [term(TermTag.minimumTurnout, numberToBytesBE(1, 4))],
  zone: "Europe/London",
  address: (port: number) => `localhost:${port}`,
  officer: "officer" as string | null,
  replicas: 4,
  /** The number of replicas that cosign, and the quorum in `policy`; the rule's if left out. */
  quorum: undefined as number | undefined,
  tableEntry: (honest: Bytes, _j: number) => honest,
  ballots: [{ answers: [1, 0, 1] }, { answers: [1, 0, 0] }, { answers: [1, 1, 1] }] as BallotPlan[],
  openings: [{ by: 3 }, { by: 1 }] as OpeningPlan[],
  /** Entries before and after the ballots, and the close if it is not the officer's usual order. */
  before: (_sign: Signers): Bytes[] => [],
  after: (_sign: Signers): Bytes[] => [],
  close: undefined as ((sign: Signers, headAt: (size?: number) => Bytes) => Bytes) | undefined,
  /** How many of the roll's last entries are spares and registrars' keys. */
  notMembers: 0,
  edit: (_files: Map<string, Bytes>) => {},
};
export type Plan = typeof USUAL;

/** Three authorities of which two finish, two answers in a lane, and a roll of seven. */
const shape = (plan: Plan) => new Parameters(3, 2, new Questions(plan.rules), 2, 7);

const secret = (name: string) => Fn.create(bytesToNumberLE(sha512(utf8(name))));
const secrets = (count: number, name: string) => times(count, (k) => secret(`${name} ${k}`));
const point = (terms: Term[]): Bytes => evaluate(terms).toBytes();
const publicKey = (name: string) => point([[secret(name), Point.BASE]]);
const seed = (name: string) => sha256(utf8(name));
const scalars = (...xs: bigint[]) => join(...xs.map((x) => Fn.toBytes(Fn.create(x))));
const u32 = (n: number) => numberToBytesBE(n, 4);
const u64 = (n: number | bigint) => numberToBytesBE(n, 8);
const sized = (bytes: Bytes) => join(u16(bytes.length), bytes);
export const text = (s: string) => sized(utf8(s));
const header = (tag: number) => Uint8Array.of(VERSION, tag);
const treeRoot = (entries: Bytes[]) => rootOf(entries.map(leafHash));

function sign(signer: string, name: string, ...data: Bytes[]): Bytes {
  const r = Fn.create(bytesToNumberLE(hash(name, seed(signer), ...data)));
  const R = point([[r, Point.BASE]]);
  return join(R, scalars(r + challenge(R, publicKey(signer), name, ...data) * secret(signer)));
}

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
      ...onK.map((x, q): Term => [x, nth(p.K, q)]),
      ...onU.map((x, q): Term => [x, nth(p.U, q)]),
      [onH, p.H],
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
  const body = join(header(Tag.ballot), session, ...full, move, shares, response, seal);
  return { masks, entry: join(body, sign(`member ${member}`, "ballot", id, body)) };
}

function definition(plan: Plan, replicas: { logKey: Bytes; cosignerKey: Bytes }[]): Bytes {
  const p = shape(plan);
  let port = 7000;
  const addresses = (count: number) => times(count, () => text(plan.address(port++)));
  const authority = (j: number) => [
    text(`Authority ${j}`),
    ...["authority", "standby", "session"].map((use) => publicKey(`${use} ${j}`)),
    join(seed(`authority pin ${j}`), u8(1), ...addresses(2)),
  ];
  return join(
    join(
      u8(plan.version),
      u8(Tag.definition),
      text("Forged"),
      u16(plan.rules.length),
      ...times(plan.rules.length, () => text("Agreed?")),
    ),
    join(
      u8(p.t),
      u8(p.A),
      u32(p.members - plan.notMembers),
      u64(1000),
      u64(2000),
      text(plan.zone),
      u64(0),
      seed("salt"),
    ),
    plan.officer ? join(u8(1), publicKey(plan.officer)) : u8(0),
    join(u8(p.n), ...times(p.n, (k) => authority(k + 1)).flat()),
    u8(replicas.length),
    ...replicas.flatMap(({ logKey, cosignerKey }, k) => [
      join(text(`Replica ${k + 1}`), publicKey(`replica ${k}`), logKey, cosignerKey),
      join(seed(`replica pin ${k}`), u8(1), ...addresses(3)),
    ]),
    ...(plan.version === 1 ? [] : [u8(plan.terms.length), ...plan.terms]),
  );
}

type Signers = ReturnType<typeof signers>;

function signers(id: Bytes, officer: string) {
  const index = (i: number | null) => (i === null ? u8(0) : join(u8(1), u32(i)));
  const each = (by: number[], label: string, time: number, ...head: Bytes[]) =>
    by.map((j) => join(u8(j), ...head, sign(`authority ${j}`, label, id, u64(time), ...head)));
  return {
    amendment(revoke: number | null, activate: number | null, by = [6]) {
      const body = join(header(Tag.amendment), index(revoke), index(activate));
      return join(body, ...by.map((i) => sign(`member ${i}`, "amendment", id, body)));
    },
    extension: (time: number, by = [1, 3]) =>
      join(header(Tag.extension), u64(time), ...each(by, "extension", time)),
    scheduled: (time: number, head: Bytes, by = [2, 3]) =>
      join(header(Tag.close), u8(0), u64(time), ...each(by, "deadline", time, head)),
    order: (time: number, head: Bytes) =>
      join(header(Tag.close), u8(1), u64(time), head, sign(officer, "order", id, u64(time), head)),
    orderVersion1: () => join(header(Tag.closeVersion1), id, u8(1), sign(officer, "close", id)),
  };
}

function checkpoint(policy: Policy, entries: Bytes[], cosigners: number): Bytes {
  const body = `${policy.origin}\n${entries.length}\n${base64(treeRoot(entries))}\n`;
  const line = (key: { name: string; id: string }, ...signature: Bytes[]) =>
    `\u2014 ${key.name} ${base64(join(hexToBytes(key.id), ...signature))}\n`;
  const cosigned = utf8(`cosignature/v1\ntime 3\n${body}`);
  const lines = [
    line(nth(policy.logs, 0), ed25519.sign(utf8(body), seed("log 0"))),
    ...times(cosigners, (k) =>
      line(nth(policy.cosigners, k), u64(3), ed25519.sign(cosigned, seed(`cosigner ${k}`))),
    ),
  ];
  return utf8(`${body}\n${lines.join("")}`);
}

export function forge(folder: string, changes: Partial<Plan>): void {
  const plan = { ...USUAL, ...changes };
  const p = shape(plan);
  const replicas = times(plan.replicas, (k) => ({
    logKey: ed25519.getPublicKey(seed(`log ${k}`)),
    cosignerKey: ed25519.getPublicKey(seed(`cosigner ${k}`)),
  }));
  const roll = times(p.members, (i) => publicKey(`member ${i}`));
  const tables = times(p.n, (k) =>
    times(p.members, (i) => plan.tableEntry(tableEntry(p, plan.version, i, k + 1), k + 1)),
  );
  const defined = definition(plan, replicas);
  const body = join(u32(defined.length), defined, treeRoot(roll), ...tables.map(treeRoot));
  const signatures = times(p.n, (k) =>
    sign(`authority ${k + 1}`, "manifest", header(Tag.draft), body),
  );
  const manifest = join(header(Tag.manifest), body, ...signatures);
  const id = sha256(manifest);

  const ballots = plan.ballots.map((each, k) => ballot(p, id, each.member ?? k, each));
  const tools = signers(id, plan.officer ?? "nobody");
  const [before = [], after = []] = [plan.before, plan.after].map((make) => make(tools));
  const open = [manifest, ...before, ...ballots.map(({ entry }) => entry), ...after];
  const headAt = (size = open.length) => join(u64(size), treeRoot(open.slice(0, size)));
  const usual = () => (plan.version === 1 ? tools.orderVersion1() : tools.order(1500, headAt()));
  const closed = [...open, plan.close?.(tools, headAt) ?? usual()];
  const openings = plan.openings.map(({ by, size, root, addToSum = 0n }) => {
    const masks = ballots.map((each) => nth(each.masks, by - 1));
    const M = times(p.L, (l) => sum(masks.map(({ m }) => nth(m, l))) + addToSum);
    const head = join(u64(size ?? closed.length), root ?? treeRoot(closed));
    const opening = join(
      header(Tag.opening),
      u8(by),
      head,
      scalars(...M, sum(masks.map(({ rho }) => rho))),
    );
    return join(opening, sign(`authority ${by}`, "opening", id, opening));
  });
  const entries = [...closed, ...openings];

  const policy = new Policy(id, replicas);
  const quorum = plan.quorum ?? policy.quorum;
  const memberFile = (kind: string, items: Bytes[]) =>
    join(utf8(`quorate-${kind}/1\n`.padEnd(32, "\0")), ...items);
  const files = new Map([
    ["manifest", manifest],
    ["policy", utf8(policy.text().replace(/^group replicas \d+/m, `group replicas ${quorum}`))],
    ["roll", memberFile("roll", roll)],
    ...tables.map((table, k): [string, Bytes] => [`tables/${k + 1}`, memberFile("table", table)]),
    ["checkpoint", checkpoint(policy, entries, quorum)],
    [tilePath("entries", 0, entries.length), join(...entries.map(sized))],
    [tilePath(0, 0, entries.length), join(...entries.map(leafHash))],
  ]);
  plan.edit(files);
  for (const [name, bytes] of files) {
    mkdirSync(dirname(`${folder}/${name}`), { recursive: true });
    writeFileSync(`${folder}/${name}`, bytes);
  }
}
