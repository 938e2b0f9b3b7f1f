// An election of version 3 that lives in a test's memory, with all its authorities' secrets.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  at,
  type Bytes,
  concat,
  header,
  Tag,
  times,
  u8,
  u16,
  u32,
  u64,
  utf8,
} from "../../src/protocol/bytes.ts";
import { type KeyPair, Point, randomScalar, type Scalar, sign } from "../../src/protocol/group.ts";
import { readManifest } from "../../src/protocol/manifest.ts";

const [AUTHORITIES, THRESHOLD, ANSWERS_PER_LANE] = [7, 4, 2];

export function keyPair(secret: Scalar = randomScalar()): KeyPair {
  return { secret, publicKey: Point.BASE.multiply(secret).toBytes() };
}

const text = (words: string) => concat(u16(words.length), utf8(words));

const list = (...numbers: number[]) => concat(u16(numbers.length), ...numbers.map(u16));
const band = (section: number, weight: number, members: number, spares: number) =>
  concat(u16(section), u32(weight), u32(members), u32(spares), u8(0));

/**
 * Terms for a registrar, three spares and two sections. Each question has its own paper. The North
 * answers the first two, and the South the first and the last.
 */
export const SECTIONS: [number, Bytes][] = [
  [0x02, u8(1)],
  [0x03, u32(3)],
  [
    0x20,
    concat(
      ...[
        u32(1),
        u8(0),
        list(1, 1, 1),
        u16(2),
        text("North"),
        list(0, 1),
        text("South"),
        list(0, 2),
      ],
      ...[u16(3), band(0, 1, 4, 1), band(1, 1, 6, 0), band(1, 30, 0, 2)],
    ),
  ],
];

/** Changes what an authority adds to the manifest. `prove` makes a key's proof for an authority. */
export type Contribute = (
  j: number,
  keys: KeyPair[],
  prove: (key: KeyPair, j: number) => Bytes,
) => Bytes;

export const honestly: Contribute = (j, keys, prove) =>
  concat(at(keys, j - 1).publicKey, prove(at(keys, j - 1), j));

/** It has 4 of 7 authorities, ten members and three plain questions. `terms` are by their tags. */
export function smallElection(contribute = honestly, terms: [number, Bytes][] = []) {
  const each = () => times(AUTHORITIES, () => keyPair());
  const [signing, session, escrow] = [each(), each(), each()];
  const unused = new Uint8Array(32);
  const definition = concat(
    ...[u8(3), u8(Tag.definition), text("Small"), u16(3), ...["A?", "B?", "C?"].map(text)],
    ...[u8(THRESHOLD), u8(ANSWERS_PER_LANE), u32(10), u64(0), u64(1), text("UTC"), u64(0)],
    ...[keyPair().publicKey, u8(0), u8(AUTHORITIES)],
    ...signing.flatMap(({ publicKey }, i) => [
      ...[text(`Authority ${i + 1}`), publicKey, unused, at(session, i).publicKey, unused],
      ...[u8(1), text("server.invalid:1"), text("server.invalid:1")],
    ]),
    ...[u8(0), u8(terms.length)],
    ...terms.flatMap(([tag, term]) => [u8(tag), u32(term.length), term]),
  );
  const prove = (key: KeyPair, j: number) =>
    sign(key, "escrow-key-proof", concat(sha256(definition), u8(j)));
  const contributions = times(AUTHORITIES, (i) => contribute(i + 1, escrow, prove));
  const body = concat(u32(definition.length), definition, unused, ...contributions);
  const signatures = signing.map((key) => sign(key, "manifest", concat(header(Tag.draft), body)));
  const entry = concat(header(Tag.manifest), body, ...signatures);
  return {
    entry,
    manifest: readManifest(entry, bytesToHex(sha256(entry))),
    signing,
    session,
    escrow,
  };
}

export type SmallElection = ReturnType<typeof smallElection>;
