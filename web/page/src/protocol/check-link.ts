// The links that a device shows to the one that checks it. Java's `CheckLink` is its twin.
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Bytes, concat, u32 } from "./bytes.ts";

const [POINT_BYTES, INDEX_BYTES, SCALAR_BYTES, TAG_BYTES] = [32, 4, 32, 16];

/** In hex. `claimed` is the first device's word for her index, which serves only to notice a typo. */
export type CheckLink =
  { readonly mark: string; readonly claimed: number } | { readonly encrypted: string };

export const markLink = (mark: Bytes, member: number) =>
  `#mark-${bytesToHex(concat(mark, u32(member)))}`;

export const disclosureLink = (encrypted: Bytes) => `#disclosure-${bytesToHex(encrypted)}`;

/** Undefined unless the text ends in a whole link, for a ballot of so many answers. */
export function readCheckLink(text: string, answers: number): CheckLink | undefined {
  const [, kind, hex = ""] = /#(mark|disclosure)-([0-9a-f]+)$/.exec(text.replace(/\s/g, "")) ?? [];
  if (kind === "mark" && hex.length === 2 * (POINT_BYTES + INDEX_BYTES)) {
    const claimed = Number.parseInt(hex.slice(2 * POINT_BYTES), 16);
    return { mark: hex.slice(0, 2 * POINT_BYTES), claimed };
  }
  const isWhole = hex.length === 2 * (SCALAR_BYTES + Math.ceil(answers / 8) + TAG_BYTES);
  return kind === "disclosure" && isWhole ? { encrypted: hex } : undefined;
}
