import { hexToBytes } from "@noble/curves/utils.js";
import { check, equal, Invalid, unlessInvalid } from "../protocol/bytes.ts";
import { isBallot } from "../protocol/entries.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { leafHash, type TreeHead } from "../tlog/merkle.ts";
import {
  certifiedHead,
  checkLeaf,
  OtherElection,
  type Receipt,
  readReceipt,
} from "../tlog/receipt.ts";
import type { TiledLog } from "../tlog/tiles.ts";
import type { Board } from "./board.ts";
import { PublicRecord } from "./record.ts";
import { type Ending, fetchEnding } from "./result.ts";

/**
 * A receipt is "unsigned" if a quorum did not sign its head, and "changed" if the log proves that
 * the rest of it is no ballot's. It is "missing" if the log ends before its head, in the copy with the
 * result or at a quorum of replicas. If that copy may just lack the last openings, a receipt that does
 * not fit it is "unmatched": changed or missing. "unconfirmed" means only that no source could be read.
 */
export type Finding =
  | { readonly kind: "other-election" | "unsigned" | "changed" | "conflict" }
  | { readonly kind: "missing" | "unmatched" | "unconfirmed" }
  | { readonly kind: "held"; readonly position: number; readonly ending: Ending };

/** Checks a receipt against the public record as it is now. */
export async function checkReceipt(board: Board, text: string): Promise<Finding> {
  let receipt: Receipt;
  try {
    receipt = readReceipt(board.manifest, text);
  } catch (error) {
    if (error instanceof OtherElection) return { kind: "other-election" };
    if (!(error instanceof Invalid)) throw error;
    const note = text.slice(text.indexOf("\n\n") + 2);
    return {
      kind: unlessInvalid(() => certifiedHead(board.manifest, note)) ? "changed" : "unsigned",
    };
  }
  const [ending, latest] = await Promise.all([fetchEnding(board), board.head()]);
  const record = new PublicRecord(board.manifest, board.network);
  const { result } = ending.count;
  // Only openings follow the close, one from each authority.
  const mayBeLater =
    result && receipt.head.size <= result.closeSize + board.manifest.authorities.length;
  let [shorter, unmatched] = [0, false];
  const found = await record.anywhere(async (log, { isMirror }) => {
    if (latest && (await diverges(board, log, latest))) return "conflict";
    const finding = await compare(board.manifest, log, receipt, ending);
    if (finding !== "missing" || (result && !mayBeLater)) return finding;
    unmatched ||= Boolean(mayBeLater);
    // The mirror may be old, and so may any replica that did not sign her head.
    return isMirror || ++shorter < board.manifest.quorum ? undefined : finding;
  });
  const kind = found ?? (unmatched ? "unmatched" : "unconfirmed");
  return kind === "held" ? { kind, position: receipt.position, ending } : { kind };
}

/** The mirror may hold a history that the board has since left. */
async function diverges(board: Board, log: TiledLog, latest: TreeHead): Promise<boolean> {
  return latest.size <= log.head.size
    ? !equal(await log.rootAt(latest.size), latest.root)
    : (await board.compare(log.head, latest)) === "conflict";
}

async function compare(manifest: Manifest, log: TiledLog, receipt: Receipt, { count }: Ending) {
  // A copy that was made before the last openings is shorter than a later receipt's head.
  const isShort = log.head.size < receipt.head.size;
  const heads = isShort ? [] : [receipt.head];
  if (count.result) {
    heads.push({ size: count.result.closeSize, root: hexToBytes(count.result.closeRoot) });
  }
  for (const { size, root } of heads) {
    if (!equal(await log.rootAt(size), root)) return "conflict";
  }
  if (receipt.position >= log.head.size) return "missing";
  const entry = await log.entry(receipt.position);
  try {
    checkLeaf(receipt, leafHash(entry));
    check(isBallot(manifest, entry), "not a ballot");
  } catch {
    return isShort ? "missing" : "changed";
  }
  const { position, path, head } = receipt;
  return !isShort || (await log.agreesWith(position, path, head.size)) ? "held" : "conflict";
}
