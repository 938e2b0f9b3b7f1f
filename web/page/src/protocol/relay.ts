// How masks travel: her order, the delivery, and the wrapping. See docs/spec/casting.md.
import { gcm } from "@noble/ciphers/aes.js";
import { ml_kem768 } from "@noble/post-quantum/ml-kem.js";
import { type Bytes, concat, Reader, Tag, times, u8, unlessInvalid } from "./bytes.ts";
import { decodePoint, Point, randomScalar, secretProduct } from "./group.ts";
import { hash } from "./hash.ts";
import { checkSet, readSet } from "./line.ts";
import { authorityOf, type Manifest } from "./manifest.ts";
import type { Session } from "./session.ts";

const SERIAL_BYTES = 16;
const CIPHERTEXT_BYTES = 1088;

export interface Delivery {
  /** Wrapped, by authority. */
  readonly notes: Map<number, Bytes>;
}

const blob = (input: Reader) => input.raw(input.u16());

function readDelivery(manifest: Manifest, input: Reader): Delivery {
  const notes = times(input.u8(), () => [input.u8(), blob(input)] as const);
  checkSet(
    manifest,
    notes.map(([j]) => j),
  );
  blob(input); // Empty since version 3.
  return { notes: new Map(notes) };
}

/** Undefined if the reply does not decode, which blames nobody. */
export const readOpened = (manifest: Manifest, reply: Bytes) =>
  unlessInvalid(() =>
    Reader.whole(Tag.opened, reply, (input) => ({
      openReply: blob(input),
      delivery: readDelivery(manifest, input),
    })),
  );

/** The same for a helper's reply. */
export const readMasks = (manifest: Manifest, reply: Bytes) =>
  unlessInvalid(() => Reader.whole(Tag.delivery, reply, (input) => readDelivery(manifest, input)));

/** `silent` are the authorities that its author finds silent. */
export function readNote(manifest: Manifest, note: Bytes) {
  const input = new Reader(note);
  return { silent: readSet(manifest, input), maskReply: input.rest() };
}

/** Her two new keys for one order. Only she can read the notes that are wrapped to them. */
export class UnwrapKey {
  private readonly f = randomScalar();
  private readonly kem = ml_kem768.keygen();
  /** F and ek. */
  private readonly publicKeys = concat(
    secretProduct(this.f, Point.BASE).toBytes(),
    this.kem.publicKey,
  );

  private readonly shared = new Map<number, Bytes>();

  constructor(private readonly manifest: Manifest) {}

  *warmUp(): Generator<void> {
    for (const i of this.manifest.authorities.keys()) yield void this.sharedWith(i + 1);
  }

  /** f D_j. */
  private sharedWith(j: number): Bytes {
    const { sessionKey } = authorityOf(this.manifest, j);
    const shared = this.shared.get(j) ?? secretProduct(this.f, decodePoint(sessionKey)).toBytes();
    this.shared.set(j, shared);
    return shared;
  }

  order(wanted: number[]): Bytes {
    return concat(u8(wanted.length), Uint8Array.from(wanted), u8(1), this.publicKeys);
  }

  /** Undefined, which blames nobody, unless authority j wrapped this note for this session. */
  unwrap(
    session: Pick<Session, "name" | "seedHash">,
    j: number,
    wrapped: Bytes,
  ): Bytes | undefined {
    const { manifest } = this;
    const shared = this.sharedWith(j);
    try {
      const input = new Reader(wrapped);
      const serial = input.raw(SERIAL_BYTES);
      const secret = ml_kem768.decapsulate(input.raw(CIPHERTEXT_BYTES), this.kem.secretKey);
      const told = input.u8();
      if (told > 1) return undefined;
      const key = hash(
        "wrap",
        manifest.id,
        session.name,
        u8(j),
        serial,
        this.publicKeys,
        shared,
        secret,
        u8(told),
        told ? session.seedHash(j) : new Uint8Array(),
      );
      return gcm(key.slice(0, 32), new Uint8Array(12)).decrypt(input.rest());
    } catch {
      return undefined;
    }
  }
}
