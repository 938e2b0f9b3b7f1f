import { hexToBytes } from "@noble/curves/utils.js";
import { check } from "../protocol/bytes.ts";
import { readReceipt } from "../tlog/receipt.ts";
import type { Board } from "./board.ts";
import { fetchCount } from "./result.ts";

/** How far a receipt's ballot has come. From "open" on, it is on the board. */
export type Standing = "unconfirmed" | "conflict" | "open" | "closed" | "counted";

/** Checks a receipt against the board as it is now. Throws Invalid if the text is no receipt. */
export async function checkReceipt(
  board: Board,
  text: string,
): Promise<{ position: number; standing: Standing }> {
  const receipt = readReceipt(board.manifest, text);
  const { position } = receipt;
  check(position > 0, "the entry is the manifest");
  const [held, head, close] = await Promise.all([
    board.holds(receipt),
    board.head(),
    board.close(),
  ]);
  const latest = typeof close === "object" ? close.head : head;
  const history = latest && (await board.compare(receipt.head, latest));
  if (history === "conflict") return { position, standing: "conflict" };
  if (!held || !latest || history !== "consistent" || close === undefined) {
    return { position, standing: "unconfirmed" };
  }
  if (close === "open") return { position, standing: "open" };
  check(position < close.position, "the entry is not a ballot");

  const { result } = await fetchCount(board.manifest, board.network);
  if (result === undefined) return { position, standing: "closed" };
  const counted = { size: result.closeSize, root: hexToBytes(result.closeRoot) };
  const same = result.closeSize === close.position + 1 && (await board.compare(counted, latest));
  if (same === "unproven") return { position, standing: "closed" };
  return { position, standing: same === "consistent" ? "counted" : "conflict" };
}
