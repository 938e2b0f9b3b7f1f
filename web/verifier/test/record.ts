// Writes tiny records with every key in hand, so that a test can sign anything. Each version's forger
// brings its own ballots and openings.
import { mkdirSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, hexToBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { challenge, hash } from "../src/algebra.ts";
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
import { PLAIN } from "../src/questions.ts";
import { TermTag } from "../src/terms.ts";

export const term = (tag: number, bytes: Bytes) =>
  join(u8(tag), numberToBytesBE(bytes.length, 4), bytes);

export const COMMON = {
  version: 2,
  /** These must match the terms. */
  rules: [PLAIN, PLAIN, PLAIN],
  /** The encoded terms, from version 2 on. */
  terms: [term(TermTag.minimumTurnout, numberToBytesBE(1, 4))],
  zone: "Europe/London",
  address: (port: number) => `localhost:${port}`,
  officer: "officer" as string | null,
  replicas: 4,
  /** The number of replicas that cosign, and the quorum in `policy`; the rule's if left out. */
  quorum: undefined as number | undefined,
  /** Entries before and after the ballots, and the close if it is not the officer's usual order. */
  before: (_sign: Signers): Bytes[] => [],
  after: (_sign: Signers): Bytes[] => [],
  close: undefined as ((sign: Signers, headAt: (size?: number) => Bytes) => Bytes) | undefined,
  /** How many of the roll's last entries are spares and registrars' keys. */
  notMembers: 0,
  edit: (_files: Map<string, Bytes>) => {},
};
export type CommonPlan = typeof COMMON;

type Size = { n: number; t: number; A: number; rollSize: number };

/** The parts of a record that depend on its version. */
type Contents = {
  /** What follows the roll's root in the manifest. */
  keys: (definitionHash: Bytes) => Bytes[];
  tables: Bytes[][];
  log: (id: Bytes) => { ballots: Bytes[]; openings: (size: number, root: Bytes) => Bytes[] };
};

export const secret = (name: string) => Fn.create(bytesToNumberLE(sha512(utf8(name))));
export const secrets = (count: number, name: string) => times(count, (k) => secret(`${name} ${k}`));
export const point = (terms: Term[]): Bytes => evaluate(terms).toBytes();
export const publicKey = (name: string) => point([[secret(name), Point.BASE]]);
const seed = (name: string) => sha256(utf8(name));
export const scalars = (...xs: bigint[]) => join(...xs.map((x) => Fn.toBytes(Fn.create(x))));
export const u32 = (n: number) => numberToBytesBE(n, 4);
export const u64 = (n: number | bigint) => numberToBytesBE(n, 8);
const sized = (bytes: Bytes) => join(u16(bytes.length), bytes);
export const text = (s: string) => sized(utf8(s));
export const header = (tag: number) => Uint8Array.of(VERSION, tag);
export const treeRoot = (entries: Bytes[]) => rootOf(entries.map(leafHash));

export function sign(signer: string, name: string, ...data: Bytes[]): Bytes {
  const r = Fn.create(bytesToNumberLE(hash(name, seed(signer), ...data)));
  const R = point([[r, Point.BASE]]);
  return join(R, scalars(r + challenge(R, publicKey(signer), name, ...data) * secret(signer)));
}

function definition(
  plan: CommonPlan,
  p: Size,
  replicas: { logKey: Bytes; cosignerKey: Bytes }[],
): Bytes {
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
      u32(p.rollSize - plan.notMembers),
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

export function writeRecord(
  folder: string,
  plan: CommonPlan,
  p: Size,
  { keys, tables, log }: Contents,
): void {
  const replicas = times(plan.replicas, (k) => ({
    logKey: ed25519.getPublicKey(seed(`log ${k}`)),
    cosignerKey: ed25519.getPublicKey(seed(`cosigner ${k}`)),
  }));
  const roll = times(p.rollSize, (i) => publicKey(`member ${i}`));
  const defined = definition(plan, p, replicas);
  const body = join(u32(defined.length), defined, treeRoot(roll), ...keys(sha256(defined)));
  const signatures = times(p.n, (k) =>
    sign(`authority ${k + 1}`, "manifest", header(Tag.draft), body),
  );
  const manifest = join(header(Tag.manifest), body, ...signatures);
  const id = sha256(manifest);

  const { ballots, openings } = log(id);
  const tools = signers(id, plan.officer ?? "nobody");
  const [before = [], after = []] = [plan.before, plan.after].map((make) => make(tools));
  const open = [manifest, ...before, ...ballots, ...after];
  const headAt = (size = open.length) => join(u64(size), treeRoot(open.slice(0, size)));
  const usual = () => (plan.version === 1 ? tools.orderVersion1() : tools.order(1500, headAt()));
  const closed = [...open, plan.close?.(tools, headAt) ?? usual()];
  const entries = [...closed, ...openings(closed.length, treeRoot(closed))];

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
