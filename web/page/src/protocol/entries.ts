// What the pages read of the log's entries.
// The board's quorum has checked their signatures.
import { type Bytes, Reader, Tag } from "./bytes.ts";
import type { Manifest } from "./manifest.ts";

export const isBallot = ({ format }: Manifest, entry: Bytes) => entry[1] === format.ballotTag;

/** The index in a ballot of this election's version. */
export const voterOf = ({ format }: Manifest, ballot: Bytes): number =>
  Reader.of(format.ballotTag, ballot).u32();

/** The authority whose opening this is, or one part of it. Undefined for any other entry. */
export const readOpener = ({ format }: Manifest, entry: Bytes): number | undefined =>
  entry[1] === format.openingTag ? Reader.of(format.openingTag, entry).u8() : undefined;

/** How and when voting ended. */
export interface Close {
  readonly position: number;
  readonly byOfficer: boolean;
  /** The deadline that passed, or the officer's clock. An order of version 1 names no time. */
  readonly time: number | undefined;
}

export function readClose(manifest: Manifest, entry: Bytes, position: number): Close {
  if (entry[1] === Tag.signedClose) {
    const input = Reader.of(Tag.signedClose, entry);
    return { position, byOfficer: input.u8() === 1, time: input.u64() };
  }
  const input = Reader.of(Tag.close, entry);
  input.bytes32(); // The election id.
  const byOfficer = input.u8() === 1;
  return { position, byOfficer, time: byOfficer ? undefined : manifest.closes };
}

/** The new deadline in an extension. */
export const readExtension = (entry: Bytes): number => Reader.of(Tag.extension, entry).u64();

/** The credentials that an amendment revokes and activates, if any. */
export function readAmendment(entry: Bytes): Record<"revoked" | "activated", number | undefined> {
  const input = Reader.of(Tag.amendment, entry);
  const index = () => (input.u8() > 0 ? input.u32() : undefined);
  return { revoked: index(), activated: index() };
}
