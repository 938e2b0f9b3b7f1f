// The office's signed notice to members. See docs/spec/office-notes.md.
import { checkInclusion, leafHash } from "../tlog/merkle.ts";
import { type Bytes, check, concat, Reader, Tag, times } from "./bytes.ts";
import { checkSignature } from "./group.ts";
import { type Manifest, SIGNATURE_BYTES } from "./manifest.ts";

export interface Announcement {
  /** Unix milliseconds, by the office's clock. */
  readonly time: number;
  readonly text: string;
}

const MAX_CHARS = 500;
const LATEST = 2 ** 48;

/** That registrar's key, by its path to the roll's root. */
function registrarsKey(manifest: Manifest, registrar: number, proof: Bytes): Bytes {
  const { rollSize, registrars, rollRoot } = manifest;
  check(registrar >= 1 && registrar <= registrars, "no such registrar");
  return Reader.whole(Tag.rollProof, proof, (input) => {
    const [index, key] = [input.u32(), input.bytes32()];
    check(index === rollSize - registrars + registrar - 1, "a member's key, and no registrar's");
    const path = times(input.u8(), input.bytes32);
    checkInclusion({ size: rollSize, root: rollRoot }, index, leafHash(key), path);
    return key;
  });
}

/** Refuses it unless a registrar of this election has signed it as a notice. */
export function readAnnouncement(manifest: Manifest, file: Bytes): Announcement {
  return Reader.whole(Tag.officeNote, file, (input) => {
    const key = registrarsKey(manifest, input.u8(), input.raw(input.u32()));
    const body = input.raw(input.u32());
    checkSignature(key, "announcement", concat(manifest.id, body), input.raw(SIGNATURE_BYTES));
    const fields = new Reader(body);
    const [time, text] = [fields.u64(), fields.text()];
    check(time < LATEST && text.length <= MAX_CHARS && fields.rest().length === 0, "not a notice");
    return { time, text };
  });
}
