// Certified heads (C2SP signed notes with cosignatures) and receipts (C2SP tlog-proof).
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import {
  type Bytes,
  check,
  concat,
  equal,
  fromBase64,
  Invalid,
  u8,
  utf8,
} from "../protocol/bytes.ts";
import { checkInclusion, type TreeHead } from "./merkle.ts";

/** Whose signatures certify a head. */
export interface Policy {
  readonly origin: string;
  readonly quorum: number;
  readonly replicas: readonly { readonly logKey: Bytes; readonly cosignerKey: Bytes }[];
}

export interface Receipt {
  readonly position: number;
  readonly path: Bytes[];
  readonly head: TreeHead;
}

const MAX_HEAD_BYTES = 64 * 1024;
const MAX_PATH_BYTES = 4096;
const MAX_SIGNATURES = 128;

/** Far above a receipt of the largest election, and small enough to check at once. */
export const MAX_RECEIPT_BYTES = MAX_PATH_BYTES + MAX_HEAD_BYTES;

const RECEIPT_HEADER = "c2sp.org/tlog-proof@v1";
const LOG_KEY = 0x01;
const COSIGNER_KEY = 0x04;

/** A head signed for another election. */
export class OtherElection extends Invalid {}

function decimal(text: string | undefined): number {
  check(text !== undefined && /^(0|[1-9]\d{0,14})$/.test(text), "not a number");
  return Number(text);
}

/** Base64 in its one spelling: the bits that the padding leaves over are zero. */
function base64(text: string): Bytes {
  check(!/([^AQgw]==|[^AEIMQUYcgkosw048=]=)$/.test(text), "not canonical base64");
  return fromBase64(text);
}

function hashOf(text: string | undefined): Bytes {
  const hash = base64(text ?? "");
  check(hash.length === 32, "not a hash");
  return hash;
}

/** The text of a receipt or a head as a replica sent it. Nothing is mended or dropped. */
export function signedText(bytes: Bytes): string {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    throw new Invalid("not UTF-8");
  }
}

/** The lines before the first empty one, and the text after it. */
function split(text: string, maxBytes: number): [string[], string] {
  const blank = text.indexOf("\n\n");
  check(blank > 0 && utf8(text).length <= maxBytes, "not a signed text");
  check(!/[^\n -\u{10ffff}]/u.test(text), "a control character");
  return [text.slice(0, blank).split("\n"), text.slice(blank + 2)];
}

/** Ed25519 with no cofactor: R is the very encoding of [S]B - [k]A. */
function verifies(signature: Bytes, message: string, key: Bytes): boolean {
  const { Point } = ed25519;
  const r = signature.slice(0, 32);
  const s = bytesToNumberLE(signature.slice(32));
  if (signature.length !== 64 || s >= Point.Fn.ORDER) return false;
  const k = bytesToNumberLE(sha512(concat(r, key, utf8(message)))) % Point.Fn.ORDER;
  const expected = Point.BASE.multiplyUnsafe(s).subtract(Point.fromBytes(key).multiplyUnsafe(k));
  return equal(expected.toBytes(), r);
}

function cosigns(signature: Bytes, text: string, key: Bytes): boolean {
  const time = bytesToNumberBE(signature.slice(0, 8));
  const message = `cosignature/v1\ntime ${time}\n${text}`;
  return time < 2n ** 63n && verifies(signature.slice(8), message, key);
}

/** Whether this is a replica's signature on a statement about the log. Replicas count from 1. */
export function isStated(policy: Policy, replica: number, statement: string, signature: Bytes) {
  const key = policy.replicas[replica - 1]?.cosignerKey;
  return !!key && verifies(signature, `statement/v1\n${policy.origin}\n${statement}`, key);
}

function signatureLines(text: string) {
  const lines = text.split("\n");
  check(lines.pop() === "" && lines.length <= MAX_SIGNATURES, "not a list of signatures");
  return lines.map((line) => {
    const [, name, encoded = ""] = /^\u2014 ([^\p{White_Space}+]+) (.+)$/u.exec(line) ?? [];
    const tagged = base64(encoded);
    check(tagged.length > 4, "not a signature line");
    return { name, id: tagged.slice(0, 4), signature: tagged.slice(4) };
  });
}

/**
 * The head in a note that has a log signature and a quorum of cosignatures. A wrong or repeated
 * signature by any replica refuses it.
 */
export function certifiedHead(policy: Policy, note: string): TreeHead {
  const [lines, signatureText] = split(note, MAX_HEAD_BYTES);
  check(lines.length === 3, "not a checkpoint");
  if (lines[0] !== policy.origin) throw new OtherElection("the head is of another election");
  const text = `${lines.join("\n")}\n`;
  const signatures = signatureLines(signatureText);
  const signedBy = (name: string, type: number, key: Bytes) => {
    const id = sha256(concat(utf8(`${name}\n`), u8(type), key)).slice(0, 4);
    const [line, again] = signatures.filter((s) => s.name === name && equal(s.id, id));
    if (line === undefined) return false;
    check(again === undefined, "a repeated signature");
    check((type === LOG_KEY ? verifies : cosigns)(line.signature, text, key), "a wrong signature");
    return true;
  };

  const logs = policy.replicas.filter(({ logKey }) => signedBy(policy.origin, LOG_KEY, logKey));
  const cosigners = policy.replicas.filter(({ cosignerKey }, r) =>
    signedBy(`replica-${r + 1}`, COSIGNER_KEY, cosignerKey),
  );
  check(logs.length > 0 && cosigners.length >= policy.quorum, "the head is not certified");
  return { size: decimal(lines[1]), root: hashOf(lines[2]) };
}

/** Parses a receipt and checks its head. It says nothing of any entry until `checkLeaf`. */
export function readReceipt(policy: Policy, text: string): Receipt {
  const [[first, ...rest], note] = split(text, MAX_RECEIPT_BYTES);
  check(utf8(text).length - utf8(note).length <= MAX_PATH_BYTES, "the path is too long");
  const [index, ...path] = rest[0]?.startsWith("extra ") ? rest.slice(1) : rest;
  check(first === RECEIPT_HEADER && index?.startsWith("index ") === true, "not a receipt");
  const position = decimal(index?.slice("index ".length));
  const head = certifiedHead(policy, note);
  check(position < head.size, "the position is past the head");
  return { position, path: path.map(hashOf), head };
}

/** `note` is the head as its signers wrote it. */
export function writeReceipt(position: number, path: Bytes[], note: string): string {
  const hashes = path.map((hash) => btoa(String.fromCharCode(...hash)));
  return [RECEIPT_HEADER, `index ${position}`, ...hashes, "", note].join("\n");
}

export function checkLeaf(receipt: Receipt, leaf: Bytes): void {
  checkInclusion(receipt.head, receipt.position, leaf, receipt.path);
}
