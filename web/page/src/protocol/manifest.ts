import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { at, type Bytes, check, concat, header, Reader, Tag, times } from "./bytes.ts";
import { formatOf } from "./format.ts";
import { layoutOf, PLAIN, readRule } from "./questions.ts";
import { readSections } from "./sections.ts";
import { readWordings } from "./wording.ts";

export interface Authority {
  readonly name: string;
  readonly signingKey: Bytes;
  /** X_j. */
  readonly standbyKey: Bytes;
  /** D_j. */
  readonly sessionKey: Bytes;
  readonly servers: string[];
  readonly counter: string;
}

export interface Replica {
  readonly name: string;
  readonly signingKey: Bytes;
  readonly logKey: Bytes;
  readonly cosignerKey: Bytes;
  readonly workers: string[];
}

/** Authorities are numbered from 1, so authority j is at index j - 1. Times are Unix milliseconds. */
export type Manifest = Readonly<ReturnType<typeof readManifest>>;

export const SIGNATURE_BYTES = 64;

/** Refuses a manifest with any other id before reading it. The client checks the signatures. */
export function readManifest(entry: Bytes, idHex: string) {
  const id: Bytes = sha256(entry);
  check(bytesToHex(id) === idHex, "the manifest is of another election");
  return Reader.whole(Tag.manifest, entry, (input) => {
    const definitionBytes = input.raw(input.u32());
    const definition = Reader.whole(Tag.definition, definitionBytes, readDefinition);
    const { authorities, replicas, threshold, format } = definition;
    const rollRoot = input.bytes32();
    const contributions = authorities.map(() => input.raw(format.contributionBytes));
    const draft = concat(header(Tag.draft), entry.slice(2, -SIGNATURE_BYTES * authorities.length));
    const signatures = authorities.map(() => input.raw(SIGNATURE_BYTES));
    const faults = Math.floor((replicas.length - 1) / 3);
    return {
      ...definition,
      id,
      idHex,
      definitionHash: sha256(definitionBytes) as Bytes,
      rollRoot,
      contributions,
      signed: { draft, signatures },
      /** How many slots may be other than fresh. */
      maxAbsent: format.maxAbsent(authorities.length, threshold),
      /** The most that the definition lists for one authority. Notices do not change it. */
      mostServers: Math.max(...authorities.map(({ servers }) => servers.length)),
      origin: `quorate/${idHex}`,
      faults,
      quorum: Math.floor((replicas.length + faults) / 2) + 1,
    };
  });
}

export const authorityOf = (manifest: Manifest, j: number) => at(manifest.authorities, j - 1);

function readDefinition(input: Reader) {
  const version = input.version();
  const format = formatOf(version);
  const title = input.text();
  const questions = times(input.u16(), input.text);
  const [threshold, answersPerLane, members] = [input.u8(), input.u8(), input.u32()];
  const [opens, closes, zone] = [input.u64(), input.u64(), input.text()];
  const grace = input.u64();
  input.bytes32(); // The salt.
  input.raw(32 * input.u8()); // The officer's key, if there is one.
  const authorities = times(input.u8(), () => readAuthority(input));
  const replicas = times(input.u8(), () => readReplica(input));
  const terms = readTerms(format.hasTerms ? input.u8() : 0, input);
  const minimumTurnout = terms.get(Term.minimumTurnout)?.u32() ?? 0;
  const registrars = terms.get(Term.registrars)?.u8() ?? 0;
  const spares = terms.get(Term.spares)?.u32() ?? 0;
  const rollSize = members + spares + registrars;
  const listed = terms.get(Term.rules);
  const rules = listed ? times(listed.u16(), () => readRule(listed)) : questions.map(() => PLAIN);
  const options = rules.map((rule) => rule.options);
  const [paper, shuffled] = [terms.get(Term.paperVoting), terms.get(Term.randomOrder)];
  const asked = {
    layout: layoutOf(rules),
    wordings: readWordings({ title, questions, options }, terms.get(Term.languages)),
    sections: readSections(questions.length, members, spares, terms.get(Term.sections)),
    ballotsForQuorum: terms.get(Term.quorum)?.u32() ?? 0,
    paperVoting: paper && {
      key: paper.bytes32(),
      minimum: paper.u32(),
      version: paper.rest()[0] ?? 1,
    },
    /** The address of the page that checks her device, if the election has one. */
    checker: terms.get(Term.deviceCheck)?.text(),
    inRandomOrder: shuffled ? times(shuffled.u16(), shuffled.u16) : [],
  };
  const election = { version, title, questions, members, opens, closes, zone, minimumTurnout };
  return {
    ...election,
    ...asked,
    format,
    grace,
    registrars,
    rollSize,
    threshold,
    answersPerLane,
    authorities,
    replicas,
  };
}

/** The tags of the terms that the page needs, at the end of a definition. */
const Term = {
  minimumTurnout: 0x01,
  registrars: 0x02,
  spares: 0x03,
  rules: 0x10,
  quorum: 0x11,
  languages: 0x12,
  sections: 0x20,
  paperVoting: 0x22,
  deviceCheck: 0x23,
  randomOrder: 0x24,
} as const;

function readTerms(count: number, input: Reader): Map<number, Reader> {
  return new Map(times(count, () => [input.u8(), new Reader(input.raw(input.u32()))]));
}

function readAuthority(input: Reader): Authority {
  const name = input.text();
  const [signingKey, standbyKey, sessionKey] = [input.bytes32(), input.bytes32(), input.bytes32()];
  input.bytes32(); // The TLS pin, which a browser cannot enforce.
  const servers = times(input.u8(), input.text);
  return { name, signingKey, standbyKey, sessionKey, servers, counter: input.text() };
}

function readReplica(input: Reader): Replica {
  const name = input.text();
  const signingKey = input.bytes32();
  const [logKey, cosignerKey] = [input.bytes32(), input.bytes32()];
  input.bytes32(); // The TLS pin.
  const workers = times(input.u8(), () => at([input.text(), input.text()], 0));
  input.text(); // The sequencer's address.
  return { name, signingKey, logKey, cosignerKey, workers };
}
