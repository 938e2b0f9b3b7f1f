// How masks travel: her order, the delivery, and the wrapping. See docs/spec/casting.md.
import { gcm } from "@noble/ciphers/aes.js";
import { ml_kem768 } from "@noble/post-quantum/ml-kem.js";
import { type Bytes, check, concat, Invalid, Reader, Tag, times, u8 } from "./bytes.ts";
import { decodePoint, Point, randomScalar, secretSum } from "./group.ts";
import { hash } from "./hash.ts";
import { authorityOf, type Manifest } from "./manifest.ts";

export const PASS_BYTES = 24;
const SERIAL_BYTES = 16;
const CIPHERTEXT_BYTES = 1088;

export interface Delivery {
  /** Wrapped, by authority. */
  readonly notes: Map<number, Bytes>;
  /** Empty if the sealer sent none. */
  readonly standbyProofs: Bytes;
}

export interface Note {
  readonly pass: Bytes;
  /** The authorities that its author finds silent. */
  readonly silent: number[];
  readonly maskReply: Bytes;
}

export const NO_DELIVERY: Delivery = { notes: new Map(), standbyProofs: new Uint8Array() };

const blob = (input: Reader) => input.raw(input.u16());

function checkSet(manifest: Manifest, authorities: number[]): void {
  const inOrder = (j: number, i: number) =>
    (authorities[i - 1] ?? 0) < j && j <= manifest.authorities.length;
  check(authorities.every(inOrder), "not a set of authorities");
}

function readDelivery(manifest: Manifest, input: Reader): Delivery {
  const notes = times(input.u8(), () => [input.u8(), blob(input)] as const);
  checkSet(
    manifest,
    notes.map(([j]) => j),
  );
  return { notes: new Map(notes), standbyProofs: blob(input) };
}

export function readOpened(manifest: Manifest, reply: Bytes) {
  return Reader.whole(Tag.opened, reply, (input) => ({
    openReply: blob(input),
    delivery: readDelivery(manifest, input),
  }));
}

/** A delivery that does not decode counts as empty. */
export function readMasks(manifest: Manifest, reply: Bytes): Delivery {
  try {
    return Reader.whole(Tag.delivery, reply, (input) => readDelivery(manifest, input));
  } catch (error) {
    if (error instanceof Invalid) return NO_DELIVERY;
    throw error;
  }
}

/** Her two new keys for one order. Only she can read the notes that are wrapped to them. */
export class UnwrapKey {
  private readonly f = randomScalar();
  private readonly kem = ml_kem768.keygen();
  /** F and ek. */
  private readonly publicKeys = concat(
    secretSum([this.f, Point.BASE]).toBytes(),
    this.kem.publicKey,
  );

  constructor(private readonly manifest: Manifest) {}

  order(wanted: number[]): Bytes {
    return concat(u8(wanted.length), Uint8Array.from(wanted), u8(1), this.publicKeys);
  }

  /** Undefined, which blames nobody, unless authority j wrapped this note for this session. */
  unwrap(session: Bytes, j: number, wrapped: Bytes): Note | undefined {
    const { manifest } = this;
    const shared = secretSum([this.f, decodePoint(authorityOf(manifest, j).sessionKey)]).toBytes();
    try {
      const input = new Reader(wrapped);
      const serial = input.raw(SERIAL_BYTES);
      const secret = ml_kem768.decapsulate(input.raw(CIPHERTEXT_BYTES), this.kem.secretKey);
      const key = hash(
        "wrap",
        manifest.id,
        session,
        u8(j),
        serial,
        this.publicKeys,
        shared,
        secret,
      );
      const note = new Reader(gcm(key.slice(0, 32), new Uint8Array(12)).decrypt(input.rest()));
      const [pass, silent] = [note.raw(PASS_BYTES), times(note.u8(), note.u8)];
      checkSet(manifest, silent);
      return { pass, silent, maskReply: note.rest() };
    } catch {
      return undefined;
    }
  }
}
