// Specification, section 3: the definition.
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import {
  type Bytes,
  type Element,
  hex,
  MAX_ENTRY_BYTES,
  nth,
  Reader,
  Tag,
  times,
} from "./bytes.ts";
import { demand } from "./fault.ts";
import { readTerms } from "./terms.ts";

export const LAST_CLOSE_MS = BigInt(Date.parse("9999-12-31T23:59:59Z"));
const MAX_GRACE_MS = 86_400_000n;
const ADDRESS =
  /^(?:[A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([0-9]{1,5})(?:\/v1\/[0-9a-f]{32}[apr])?$/;

export type Replica = { logKey: Bytes; cosignerKey: Bytes };
export type Definition = ReturnType<typeof readDefinition>;

export function readDefinition(bytes: Bytes) {
  const r = new Reader(bytes);
  const version = r.number(1, "the version", 1, 3);
  demand(r.number(1, "the tag") === Tag.definition, "the definition has another format's tag");
  r.text("the title", 1, 4096);
  const Q = r.number(2, "the number of questions", 1, 256);
  times(Q, () => r.text("a question", 1, 4096));
  const t = r.number(1, "the threshold", 2);
  const A = r.number(1, "the answers per lane", 1);
  const members = r.number(4, "the number of members", 1);
  const opens = r.u64("the opening time");
  const closes = r.u64("the closing time");
  demand(opens < closes && closes <= LAST_CLOSE_MS, "the closing time is out of range");
  r.text("the time zone", 0, MAX_ENTRY_BYTES);
  demand(r.u64("the grace") <= MAX_GRACE_MS, "the grace is over a day");
  r.bytes(32, "the salt");
  const officer = r.flag("the officer's flag") ? r.key("the officer's key") : null;

  const keys: Bytes[] = [];
  const pins: Bytes[] = [];
  const n = r.number(1, "the number of authorities", t, 32);
  const authorities = times(n, (): Element => {
    r.text("an authority's name", 1, 200);
    const own = times(3, () => r.key("an authority's key"));
    keys.push(...own.map((key) => key.bytes));
    r.bytes(32, "an authority's pin");
    times(r.number(1, "the number of servers", 1) + 1, () => readAddress(r));
    return nth(own, 0);
  });
  const replicas = times(r.number(1, "the number of replicas", 1, 64), (): Replica => {
    r.text("a replica's name", 1, 200);
    const signingKey = r.key("a replica's signing key").bytes;
    const logKey = readEd25519Key(r, "a log key");
    const cosignerKey = readEd25519Key(r, "a cosigner key");
    keys.push(signingKey, logKey, cosignerKey);
    pins.push(r.bytes(32, "a replica's pin"));
    times(2 * r.number(1, "the number of workers", 1) + 1, () => readAddress(r));
    return { logKey, cosignerKey };
  });
  const terms = readTerms(r, version, members, Q, { authorities: n, replicas: replicas.length });
  r.end("the definition");
  demand(new Set(keys.map(hex)).size === keys.length, "a key appears twice in the definition");
  demand(new Set(pins.map(hex)).size === pins.length, "two replicas have one pin");

  const paperKey = terms.paperVoting?.key.point;
  demand(!(paperKey && officer?.point.equals(paperKey)), "the two officers have one key");

  const rollSize = members + terms.spares + terms.registrars;
  const hash: Bytes = sha256(bytes);
  return {
    version,
    hash,
    n,
    t,
    A,
    members,
    rollSize,
    closes,
    ...terms,
    officer,
    authorities,
    replicas,
  };
}

function readAddress(r: Reader): void {
  const port = Number(ADDRESS.exec(r.text("an address", 0, MAX_ENTRY_BYTES))?.[1]);
  demand(1 <= port && port <= 65_535, "an address is not host:port");
}

function readEd25519Key(r: Reader, name: string): Bytes {
  const bytes = r.bytes(32, name);
  demand(ed25519.utils.isValidPublicKey(bytes, false), `${name} is not canonical`);
  const point = ed25519.Point.fromBytes(bytes);
  demand(!point.is0() && point.isTorsionFree(), `${name} is not of prime order`);
  return bytes;
}
