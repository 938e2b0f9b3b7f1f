// An authority's mask for one session. Its reply and its slot are laid out alike in every version.
import { type Bytes, concat, Reader, Tag, u8 } from "./bytes.ts";
import {
  checkSignature,
  decodePoint,
  type Point,
  readScalar,
  readScalars,
  type Scalar,
} from "./group.ts";
import { authorityOf, type Manifest, SIGNATURE_BYTES } from "./manifest.ts";

export const FRESH = 0x00;

export interface FreshSlot {
  readonly authority: number;
  readonly serial: Bytes;
  /** m_j, with a scalar for each lane. */
  readonly mask: Scalar[];
  readonly rho: Scalar;
  /** C_j. */
  readonly commitment: Point;
  /** The slot as a commit has it. In a ballot, the signature follows. */
  readonly bare: Bytes;
  readonly signature: Bytes;
}

/** `name` is the session's member, sealer and id, encoded. */
export function readFreshSlot(
  manifest: Manifest,
  lanes: number,
  name: Bytes,
  authority: number,
  reply: Bytes,
): FreshSlot {
  return Reader.whole(Tag.maskReply, reply, (input) => {
    const serial = input.raw(16);
    const [mask, rho] = [readScalars(input, lanes), readScalar(input)];
    const [encoded, signature] = [input.bytes32(), input.raw(SIGNATURE_BYTES)];
    const statement = concat(manifest.id, name, u8(authority), serial, encoded);
    checkSignature(authorityOf(manifest, authority).signingKey, "slot", statement, signature);
    const bare = concat(u8(FRESH), serial, encoded);
    return { authority, serial, mask, rho, commitment: decodePoint(encoded), bare, signature };
  });
}
