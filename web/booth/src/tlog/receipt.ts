// Certified heads (C2SP signed notes with cosignatures) and receipts (C2SP tlog-proof).
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import {
  type Bytes,
  check,
  concat,
  equal,
  fromBase64,
  Invalid,
  Reader,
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

/** Far above a receipt of the largest election, and small enough to check at once. */
export const MAX_RECEIPT_BYTES = 64 * 1024;

const RECEIPT_HEADER = "c2sp.org/tlog-proof@v1";
const LOG_KEY = 0x01;
const COSIGNER_KEY = 0x04;

/** A head signed for another election. */
export class OtherElection extends Invalid {}

function decimal(text: string | undefined): number {
  check(text !== undefined && /^(0|[1-9]\d{0,14})$/.test(text), "not a number");
  return Number(text);
}

function hashOf(text: string | undefined): Bytes {
  const hash = fromBase64(text ?? "");
  check(hash.length === 32, "not a hash");
  return hash;
}

function split(text: string): [string[], string] {
  const blank = text.indexOf("\n\n");
  check(text.length <= MAX_RECEIPT_BYTES && blank > 0, "not a signed text");
  return [text.slice(0, blank).split("\n"), text.slice(blank + 2)];
}

function verifies(signature: Bytes, message: string, key: Bytes): boolean {
  return (
    signature.length === 64 && ed25519.verify(signature, utf8(message), key, { zip215: false })
  );
}

/** The head in a note that has a log signature and a quorum of cosignatures. */
export function certifiedHead(policy: Policy, note: string): TreeHead {
  const [lines, signatureText] = split(note);
  check(lines.length === 3, "not a checkpoint");
  if (lines[0] !== policy.origin) throw new OtherElection("the head is of another election");
  const text = `${lines.join("\n")}\n`;
  const signatures = signatureText
    .trimEnd()
    .split("\n")
    .map((line) => {
      const [mark, name, tagged] = line.split(" ");
      check(mark === "\u2014" && tagged !== undefined, "not a signature line");
      return { name, tagged: fromBase64(tagged) };
    });
  const signatureBy = (name: string, type: number, key: Bytes) => {
    const id = sha256(concat(utf8(`${name}\n`), u8(type), key)).slice(0, 4);
    const line = signatures.find((s) => s.name === name && equal(s.tagged.slice(0, 4), id));
    return line?.tagged.slice(4);
  };

  const logged = policy.replicas.some(({ logKey }) => {
    const signature = signatureBy(policy.origin, LOG_KEY, logKey);
    return signature !== undefined && verifies(signature, text, logKey);
  });
  const cosigners = policy.replicas.filter(({ cosignerKey }, r) => {
    const signature = signatureBy(`replica-${r + 1}`, COSIGNER_KEY, cosignerKey);
    if (signature === undefined) return false;
    const input = new Reader(signature);
    const cosigned = `cosignature/v1\ntime ${input.u64()}\n${text}`;
    return verifies(input.rest(), cosigned, cosignerKey);
  });
  check(logged && cosigners.length >= policy.quorum, "the head is not certified");
  return { size: decimal(lines[1]), root: hashOf(lines[2]) };
}

/** Parses a receipt and checks its head. It says nothing of any entry until `checkLeaf`. */
export function readReceipt(policy: Policy, text: string): Receipt {
  const [[first, ...rest], note] = split(text);
  const [index, ...path] = rest[0]?.startsWith("extra ") ? rest.slice(1) : rest;
  check(first === RECEIPT_HEADER && index?.startsWith("index ") === true, "not a receipt");
  const position = decimal(index?.slice("index ".length));
  const head = certifiedHead(policy, note);
  check(position < head.size, "the position is past the head");
  return { position, path: path.map(hashOf), head };
}

export function checkLeaf(receipt: Receipt, leaf: Bytes): void {
  checkInclusion(receipt.head, receipt.position, leaf, receipt.path);
}
