import { type Bytes, equal, Reader, times } from "./bytes.ts";
import { hash } from "./hash.ts";
import type { Manifest } from "./manifest.ts";

/** A code that is typed right. */
export interface Code {
  readonly member: number;
  /** Her index and her secret. */
  readonly body: Bytes;
}

export type Mistyped =
  | { readonly slip: "length"; readonly found: number }
  | { readonly slip: "letter"; readonly group: number }
  | { readonly slip: "check" };

export const CODE_LETTERS = 40;
const GROUP_LETTERS = 5;
const ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const CHECK_BYTES = 5;

/** Case, spaces and dashes do not matter. */
export function readCode(manifest: Manifest, typed: string): Code | Mistyped {
  const letters = [...typed.replace(/[\s\p{Z}\p{Pd}]/gu, "")];
  if (letters.length !== CODE_LETTERS) return { slip: "length", found: letters.length };
  const values = letters.map(valueOfLetter);
  const wrong = values.indexOf(-1);
  if (wrong >= 0) return { slip: "letter", group: Math.floor(wrong / GROUP_LETTERS) + 1 };

  const bytes = pack(values);
  const body = bytes.slice(0, -CHECK_BYTES);
  const member = new Reader(body).u32();
  // The check ties a code to one election id.
  const fits = equal(
    hash("code-check", manifest.id, body).slice(0, CHECK_BYTES),
    bytes.slice(body.length),
  );
  if (member >= manifest.rollSize || !fits) return { slip: "check" };
  return { member, body };
}

function valueOfLetter(letter: string): number {
  const upper = letter.replace(/[a-z]/, (lower) => lower.toUpperCase());
  return ALPHABET.indexOf(upper.replace("O", "0").replace(/[IL]/, "1"));
}

function pack(values: number[]): Bytes {
  const bits = values.map((value) => value.toString(2).padStart(5, "0")).join("");
  return Uint8Array.from(
    times(bits.length / 8, (i) => Number.parseInt(bits.slice(8 * i, 8 * i + 8), 2)),
  );
}
