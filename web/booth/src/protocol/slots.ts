// A ballot's slots: fresh from a mask reply, and otherwise from the standby table.
import { checkInclusion, leafHash } from "../tlog/merkle.ts";
import { at, type Bytes, check, concat, equal, Reader, Tag, times, u8, u32 } from "./bytes.ts";
import type { MemberKey } from "./credential.ts";
import type { Generators } from "./generators.ts";
import {
  checkSignature,
  decodePoint,
  decodeScalar,
  expand,
  hash,
  hashToScalar,
  Point,
  type Scalar,
  secretSum,
} from "./group.ts";
import { authorityOf, type Manifest } from "./manifest.ts";

/** A slot, with what only she knows of it: the mask, rho and the residue. */
export interface Slot {
  readonly kind: "fresh" | "standby" | "clear";
  readonly authority: number;
  readonly serial: Bytes;
  readonly commitment: Point;
  readonly signature: Bytes;
  readonly mask: Scalar[];
  readonly rho: Scalar;
  readonly residue: Point;
}

const KINDS = ["fresh", "standby", "clear"];
const NONE = new Uint8Array();

export function encodeSlots(slots: Slot[], signed: boolean): Bytes {
  return concat(
    ...slots.flatMap((slot) => [
      u8(KINDS.indexOf(slot.kind)),
      slot.serial,
      slot.kind === "clear" ? NONE : slot.commitment.toBytes(),
      signed ? slot.signature : NONE,
    ]),
  );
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
    return { kind: "fresh", authority, serial, commitment, signature, mask, rho, residue };
  });
}

/** A slot is clear only if the entry proven to be at exactly (j, i) differs from her own. */
export function standbySlots(
  manifest: Manifest,
  bases: Generators,
  key: MemberKey,
  wanted: number[],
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
  return wanted.map((authority) => {
    const item = items.find((candidate) => candidate.authority === authority);
    check(item !== undefined, "an entry is missing");
    const table = { size: manifest.members, root: at(manifest.tableRoots, authority - 1) };
    checkInclusion(table, key.member, leafHash(item.entry), item.path);

    const shared = secretSum([
      key.secret,
      decodePoint(authorityOf(manifest, authority).standbyKey),
    ]);
    const fields = [manifest.definitionHash, u32(key.member), u8(authority), shared.toBytes()];
    const drawn = expand(hash("standby", ...fields), manifest.lanes + 1);
    const [mask, rho] = [drawn.slice(0, -1), at(drawn, manifest.lanes)];
    const commitment = secretSum(...bases.com(mask, rho));
    const common = { authority, serial: NONE, signature: NONE, residue: Point.ZERO };
    return equal(commitment.toBytes(), item.entry)
      ? { ...common, kind: "standby", commitment, mask, rho }
      : { ...common, kind: "clear", commitment: Point.ZERO, mask: mask.map(() => 0n), rho: 0n };
  });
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
