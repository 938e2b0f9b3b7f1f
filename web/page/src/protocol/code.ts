import { randomBytes } from "@noble/hashes/utils.js";
import { at, type Bytes, equal, Reader, times } from "./bytes.ts";
import { hash } from "./hash.ts";
import type { Manifest } from "./manifest.ts";

/** A code that is typed right. */
export interface Code {
  readonly member: number;
  /** Her index and her secret, from each registrar. */
  readonly bodies: Bytes[];
}

export type Mistyped =
  | { readonly slip: "length"; readonly found: number }
  | { readonly slip: "letter"; readonly group: number }
  | { readonly slip: "check" | "pair" | "same" };

export const CODE_LETTERS = 40;
const INDEX_LETTERS = 7;
const GROUP_LETTERS = 5;
const ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const CHECK_BYTES = 5;

/** Her code or, with two registrars, both of hers with a space between. */
export function readCode(manifest: Manifest, typed: string): Code | Mistyped {
  if (manifest.registrars !== 2) return readOneCode(manifest, typed);
  const [first = "", second = ""] = typed.split(" ");
  const [one, other] = [readOneCode(manifest, first), readOneCode(manifest, second)];
  if ("slip" in one) return one;
  if ("slip" in other) return other;
  if (one.member !== other.member) return { slip: "pair" };
  if (equal(at(one.bodies, 0), at(other.bodies, 0))) return { slip: "same" };
  return { member: one.member, bodies: [...one.bodies, ...other.bodies] };
}

/** Case, spaces and dashes do not matter. */
export function readOneCode(manifest: Manifest, typed: string): Code | Mistyped {
  const letters = lettersOf(typed);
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
  return { member, bodies: [body] };
}

/** The group in which one wrong letter, or two swapped ones, explain a failed check. */
export function findSlip(manifest: Manifest, typed: string): Mistyped | undefined {
  const letters = lettersOf(typed);
  if (letters.length !== CODE_LETTERS) return undefined;
  const wrong = letters.findIndex((letter, i) =>
    [...ALPHABET, `${letters[i + 1]}${letter}`].some((mended) => {
      const code = [...letters.slice(0, i), mended, ...letters.slice(i + mended.length)].join("");
      return !("slip" in readOneCode(manifest, code));
    }),
  );
  return wrong < 0 ? undefined : { slip: "letter", group: Math.floor(wrong / GROUP_LETTERS) + 1 };
}

/** The roll index that a code's first letters spell. They hold only three bits of her secret. */
export function readIndex(manifest: Manifest, typed: string): number | undefined {
  const values = lettersOf(typed).map(valueOfLetter);
  if (values.length !== INDEX_LETTERS || values.includes(-1)) return undefined;
  const member = new Reader(pack([...values, 0])).u32();
  return member < manifest.rollSize - manifest.registrars ? member : undefined;
}

export const drawGroup = () =>
  [...randomBytes(GROUP_LETTERS)].map((byte) => ALPHABET.charAt(byte % ALPHABET.length)).join("");

/** Each letter as a code has it, or as ? if it is none, with nothing between. */
export const plainLetters = (typed: string) =>
  lettersOf(typed)
    .map((letter) => ALPHABET[valueOfLetter(letter)] ?? "?")
    .join("");

const lettersOf = (typed: string) => [...typed.replace(/[\s\p{Z}\p{Pd}]/gu, "")];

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
