// The letters that she reads from the device that she tests, and types on the second. They encrypt
// one disclosure, since its link stays in a browser's history. Java's `DisclosureKey` is its twin.
import { gcm } from "@noble/ciphers/aes.js";
import { type Bytes, times, utf8 } from "./bytes.ts";
import { drawGroup, plainLetters } from "./code.ts";
import { hash } from "./hash.ts";

const [GROUPS, KEY_BYTES, NONCE_BYTES] = [3, 32, 12];

function cipher(key: string, mark: Bytes) {
  const secret = hash("disclosure", mark, utf8(plainLetters(key)));
  return gcm(secret.slice(0, KEY_BYTES), new Uint8Array(NONCE_BYTES));
}

export const drawDisclosureKey = () => times(GROUPS, drawGroup).join("-");

export const encryptDisclosure = (key: string, mark: Bytes, disclosure: Bytes): Bytes =>
  cipher(key, mark).encrypt(disclosure);

/** Undefined if the key is mistyped, or the bytes are not a disclosure for this mark. */
export function decryptDisclosure(key: string, mark: Bytes, encrypted: Bytes): Bytes | undefined {
  try {
    return cipher(key, mark).decrypt(encrypted);
  } catch {
    return undefined;
  }
}
