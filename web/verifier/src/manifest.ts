// Specification, sections 2 and 3: the definition and the manifest.
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { Parameters, signed } from "./algebra.ts";
import { type Bytes, type Element, hex, nth, Reader, Tag, times, VERSION } from "./bytes.ts";
import { evaluate } from "./equations.ts";
import { demand } from "./fault.ts";
import { readTerms } from "./terms.ts";

const MAX_ENTRY_BYTES = 65_535;
export const LAST_CLOSE_MS = BigInt(Date.parse("9999-12-31T23:59:59Z"));
const MAX_GRACE_MS = 86_400_000n;
const ADDRESS = /^(?:[A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):([0-9]{1,5})$/;

export type Replica = { logKey: Bytes; cosignerKey: Bytes };
export type Election = ReturnType<typeof readManifest>;

export function readManifest(bytes: Bytes) {
  demand(bytes.length <= MAX_ENTRY_BYTES, "the manifest is too long");
  const r = new Reader(bytes);
  demand(r.header() === Tag.manifest, "the manifest has another format's tag");
  const definition = readDefinition(
    r.bytes(r.number(4, "the definition's length"), "the definition"),
  );
  const rollRoot = r.bytes(32, "the roll's root");
  const tableRoots = times(definition.parameters.n, () => r.bytes(32, "a table's root"));
  const body = r.since(2);
  for (const [j, key] of definition.authorities.entries()) {
    const name = `authority ${j + 1}'s signature on the manifest`;
    const terms = signed(
      r.signature(name),
      key,
      "manifest",
      Uint8Array.of(VERSION, Tag.draft),
      body,
    );
    demand(evaluate(terms).is0(), `${name} is wrong`);
  }
  r.end("the manifest");
  return { ...definition, id: sha256(bytes), rollRoot, tableRoots };
}

function readDefinition(bytes: Bytes) {
  const r = new Reader(bytes);
  const version = r.number(1, "the version", 1, 2);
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

  const { N, F } = terms.questions;
  demand(A <= N, "a lane holds more answers than there are");
  const ballotBytes = 391 + n * (113 + 32 * Math.ceil(N / A)) + 32 * F;
  demand(ballotBytes <= MAX_ENTRY_BYTES, "a ballot would be too long");
  const parameters = new Parameters(
    n,
    t,
    terms.questions,
    A,
    members + terms.spares + terms.registrars,
  );
  demand(A * parameters.b <= 252, "a lane holds too many answers");
  return { version, members, closes, ...terms, parameters, officer, authorities, replicas };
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
