// A ballot's slots: fresh from a mask reply, and otherwise from the standby table.
import { checkInclusion, leafHash } from "../tlog/merkle.ts";
import { at, type Bytes, check, concat, equal, Reader, Tag, times, u8, u32 } from "./bytes.ts";
import type { MemberKey } from "./credential.ts";
import type { Generators } from "./generators.ts";
import {
  checkSignature,
  decodePoint,
  decodeScalar,
  encodeScalars,
  expand,
  hashToScalar,
  mod,
  Point,
  type Scalar,
  secretSum,
  terms,
} from "./group.ts";
import { hash } from "./hash.ts";
import { checkSet } from "./line.ts";
import { authorityOf, type Manifest } from "./manifest.ts";
import { dot } from "./sharing.ts";

/** A mask's value for each lane, and then rho. */
type Pad = Scalar[];

/**
 * A slot, with what only she knows of it. Its mask is the polynomial of its pads at the ballot's x.
 * Only a standby slot has more than one.
 */
export interface Slot {
  readonly kind: "fresh" | "standby" | "clear";
  readonly authority: number;
  readonly serial: Bytes;
  /** One for each pad, and none in a clear slot. */
  readonly commitments: Point[];
  readonly signature: Bytes;
  readonly pads: Pad[];
  readonly residue: Point;
}

const KINDS = { fresh: 0, standby: 1, clear: 2, threePads: 3 };
const NONE = new Uint8Array();

export function encodeSlots(slots: Slot[], signed: boolean): Bytes {
  return concat(
    ...slots.flatMap((slot) => [
      u8(KINDS[slot.pads.length > 1 ? "threePads" : slot.kind]),
      slot.serial,
      ...slot.commitments.map((point) => point.toBytes()),
      signed ? slot.signature : NONE,
    ]),
  );
}

/** Each slot's mask and rho in this ballot, and its C_j as terms. */
export function masksOf(manifest: Manifest, name: Bytes, slots: Slot[]) {
  const fresh = slots.filter((slot) => slot.kind === "fresh");
  const numbered = fresh.flatMap((slot) => [u8(slot.authority), encodeSlots([slot], false)]);
  const x = hashToScalar("standby-point", manifest.id, name, ...numbered);
  return slots.map(({ pads, commitments }) => {
    const powers = pads.map((_, degree) => mod(x ** BigInt(degree)));
    const value = (i: number) =>
      dot(
        powers,
        pads.map((pad) => at(pad, i)),
      );
    const commitment = terms(powers, commitments);
    return { mask: times(manifest.lanes, value), rho: value(manifest.lanes), commitment };
  });
}

export const readScalar = (input: Reader) => decodeScalar(input.bytes32());
export const readScalars = (input: Reader, count: number) => times(count, () => readScalar(input));

/** `name` is the session's member, sealer and id, encoded. */
export function freshSlot(
  manifest: Manifest,
  bases: Generators,
  name: Bytes,
  authority: number,
  reply: Bytes,
): Slot {
  return Reader.whole(Tag.maskReply, reply, (input) => {
    const serial = input.raw(16);
    const [mask, rho] = [readScalars(input, manifest.lanes), readScalar(input)];
    const [encoded, signature] = [input.bytes32(), input.raw(64)];
    const statement = concat(manifest.id, name, u8(authority), serial, encoded);
    checkSignature(authorityOf(manifest, authority).signingKey, "slot", statement, signature);
    const commitment = decodePoint(encoded);
    const residue = commitment.subtract(secretSum(...bases.com(mask, rho)));
    const [commitments, pads] = [[commitment], [[...mask, rho]]];
    return { kind: "fresh", authority, serial, commitments, signature, pads, residue };
  });
}

export type StandbyPads = ReturnType<typeof standbyPads>;

/** What her code gives for an authority's standby slot, and the entry that its table should hold. */
export function standbyPads(
  manifest: Manifest,
  bases: Generators,
  key: MemberKey,
  authority: number,
) {
  const shared = secretSum([key.secret, decodePoint(authorityOf(manifest, authority).standbyKey)]);
  const fields = [manifest.definitionHash, u32(key.member), u8(authority), shared.toBytes()];
  const [count, width] = [manifest.version === 1 ? 1 : 3, manifest.lanes + 1];
  const drawn = expand(hash("standby", ...fields), count * width);
  const pads = times(count, (d) => drawn.slice(d * width, (d + 1) * width));
  const commitments = pads.map((pad) => secretSum(...bases.com(pad, at(pad, manifest.lanes))));
  const encoded = concat(...commitments.map((point) => point.toBytes()));
  const entry = count === 1 ? encoded : hash("standby-entry", encoded).slice(0, 32);
  return { pads, commitments, entry };
}

/** A slot is clear only if the entry proven to be at exactly (j, i) differs from her own. */
export function standbySlots(
  manifest: Manifest,
  key: MemberKey,
  own: (authority: number) => StandbyPads,
  proofs: Bytes,
): Slot[] {
  const items = Reader.whole(Tag.standbyProofs, proofs, (input) => {
    check(input.u32() === key.member, "the entries are another member's");
    return times(input.u8(), () => ({
      authority: input.u8(),
      entry: input.bytes32(),
      path: times(input.u8(), input.bytes32),
    }));
  });
  const authorities = items.map(({ authority }) => authority).sort((a, b) => a - b);
  check(checkSet(manifest, authorities).length <= manifest.maxStandby, "too many entries");
  return items.map((item) => {
    const { authority } = item;
    const table = { size: manifest.rollSize, root: at(manifest.tableRoots, authority - 1) };
    checkInclusion(table, key.member, leafHash(item.entry), item.path);
    const { pads, commitments, entry } = own(authority);
    const common = { authority, serial: NONE, signature: NONE, residue: Point.ZERO };
    return equal(entry, item.entry)
      ? { ...common, kind: "standby", commitments, pads }
      : { ...common, kind: "clear", commitments: [], pads: [times(manifest.lanes + 1, () => 0n)] };
  });
}

/** For a clear slot: the point that her pads derive from, and a proof that it is hers. */
export function tableProof(manifest: Manifest, key: MemberKey, authority: number): Bytes {
  const base = decodePoint(authorityOf(manifest, authority).standbyKey);
  const statement = concat(manifest.id, u32(key.member), u8(authority));
  const shared = secretSum([key.secret, base]).toBytes();
  const w = hashToScalar("table-nonce", statement, encodeScalars(key.secret));
  const first = [Point.BASE, base].map((point) => secretSum([w, point]).toBytes());
  const c = hashToScalar("table-proof", statement, shared, ...first);
  return concat(shared, encodeScalars(c, w + c * key.secret));
}

/** Whether a fresh slot's residue is sigma H, given the session's revealed key. */
export function residueHolds(
  manifest: Manifest,
  bases: Generators,
  name: Bytes,
  k: Scalar,
  { authority, serial, residue }: Slot,
): boolean {
  const shared = secretSum([k, decodePoint(authorityOf(manifest, authority).sessionKey)]);
  const sigma = hashToScalar("sigma", manifest.id, name, u8(authority), serial, shared.toBytes());
  return secretSum([sigma, bases.h]).equals(residue);
}
