// The public record: receipts.
import { type Bytes, decodeText, equal } from "./bytes.ts";
import { demand } from "./fault.ts";
import { type Folder, nodeHash } from "./files.ts";
import { fromBase64, type Head, type Policy } from "./head.ts";

const MAX_PROOF_BYTES = 4096;
const FIRST_LINE = "c2sp.org/tlog-proof@v1\n";
const PROOF = /^c2sp\.org\/tlog-proof@v1\n(?:extra [^\n]*\n)?index (0|[1-9]\d*)((?:\n[^\n]+)*)$/;

/** The voting page saves some words above the proof, and an editor may change the line endings. */
function proofIn(file: Bytes): Buffer {
  const text = Buffer.from(file).toString("latin1").replaceAll("\r\n", "\n");
  return Buffer.from(text.slice(Math.max(0, text.lastIndexOf(FIRST_LINE))), "latin1");
}

/**
 * Returns the position of the entry that a receipt proves, in a record that has been audited.
 * Throws a Fault if the receipt is wrong, and another error if this copy cannot tell.
 */
export function checkReceipt(file: Bytes, policy: Policy, folder: Folder, record: Head): number {
  const bytes = proofIn(file);
  const gap = bytes.indexOf("\n\n");
  demand(0 <= gap && gap < MAX_PROOF_BYTES, "the receipt is not a tlog-proof");
  const [, index, lines = ""] = PROOF.exec(decodeText(bytes.subarray(0, gap), "the receipt")) ?? [];
  demand(index, "the receipt is not a tlog-proof");
  const position = Number(index);
  const head = policy.certifiedHead(bytes.subarray(gap + 2));
  demand(position < head.size, "the receipt's position is past its head");
  if (head.size > record.size) throw new Error("the receipt is later than this copy of the record");
  demand(equal(folder.rootAt(head.size, record), head.root), "the receipt is of a forked log");
  const path = lines.split("\n").slice(1).map(fromBase64);
  const root = climb(folder.leaf(position, record), position, head.size, path);
  demand(equal(root, head.root), "the receipt does not prove the record's entry");
  return position;
}

/** The root that an RFC 6962 path gives. Its last hash is the one nearest the root. */
function climb(leaf: Bytes, index: number, size: number, path: Bytes[]): Bytes {
  const sibling = path.at(-1);
  demand((size === 1) === (sibling === undefined), "the receipt's path has the wrong length");
  if (!sibling) return leaf;
  const split = 2 ** (31 - Math.clz32(size - 1));
  const rest = path.slice(0, -1);
  return index < split
    ? nodeHash(climb(leaf, index, split, rest), sibling)
    : nodeHash(sibling, climb(leaf, index - split, size - split, rest));
}
