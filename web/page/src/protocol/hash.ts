// The protocol's labelled hash. It is apart from the group, so that the page's own script needs no curve.
import { sha512 } from "@noble/hashes/sha2.js";
import { type Bytes, concat, u8, utf8 } from "./bytes.ts";

export function labelled(label: string, fields: Bytes[]): Bytes {
  const text = utf8(`quorate/1/${label}`);
  return concat(u8(text.length), text, ...fields);
}

export const hash = (label: string, ...fields: Bytes[]): Bytes => sha512(labelled(label, fields));
