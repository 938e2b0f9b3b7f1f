// Specification, section 1: encodings.

import { ristretto255 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, bytesToNumberLE, concatBytes } from "@noble/curves/utils.js";
import { demand, Fault } from "./fault.ts";

export { bytesToHex as hex, equalBytes as equal } from "@noble/curves/utils.js";
export { utf8ToBytes as utf8 } from "@noble/hashes/utils.js";

export type Bytes = Uint8Array;
export const Point = ristretto255.Point;
export type Point = InstanceType<typeof Point>;
export const Fn = Point.Fn;

/** A point with its encoding, which is costly to compute again. */
export type Element = { bytes: Bytes; point: Point };
export type Signature = { R: Element; z: bigint };

export const VERSION = 1;
export const MAX_ENTRY_BYTES = 65_535;

/** An entry that is named for version 2 is version 1's too. */
export const Tag = {
  manifest: 0,
  ballotVersion2: 1,
  closeVersion1: 2,
  openingVersion2: 3,
  extension: 4,
  amendment: 5,
  close: 6,
  ballot: 7,
  opening: 8,
  definition: 0x10,
  draft: 0x11,
};

export const join: (...parts: Bytes[]) => Bytes = concatBytes;
export const u8 = (n: number): Bytes => Uint8Array.of(n);
export const u16 = (n: number): Bytes => Uint8Array.of(n >> 8, n);
export const base64 = (bytes: Bytes) => Buffer.from(bytes).toString("base64");
export const times = <T>(count: number, make: (k: number) => T): T[] =>
  Array.from({ length: count }, (_, k) => make(k));

/** The item at an index that the caller knows to be in range. */
export function nth<T>(items: readonly T[], index: number): T {
  const item = items[index];
  if (item === undefined) throw new RangeError(`no item ${index} among ${items.length}`);
  return item;
}

export function decodeText(bytes: Bytes, name: string): string {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    throw new Fault(`${name} is not UTF-8`);
  }
}

/** Reads fields in order. Anything but a value's one encoding is a fault that names the field. */
export class Reader {
  at = 0;

  constructor(readonly all: Bytes) {}

  bytes(length: number, name: string): Bytes {
    demand(length <= this.all.length - this.at, `the bytes end inside ${name}`);
    this.at += length;
    return this.all.subarray(this.at - length, this.at);
  }

  /** What has been read from offset `start` until now. */
  since(start: number): Bytes {
    return this.all.subarray(start, this.at);
  }

  number(length: 1 | 2 | 4, name: string, min = 0, max = 2 ** 31 - 1): number {
    const value = Number(bytesToNumberBE(this.bytes(length, name)));
    demand(min <= value && value <= max, `${name} is ${value}, outside ${min} to ${max}`);
    return value;
  }

  u64(name: string): bigint {
    const value = bytesToNumberBE(this.bytes(8, name));
    demand(value < 2n ** 63n, `${name} is 2^63 or more`);
    return value;
  }

  flag(name: string): boolean {
    return this.number(1, name, 0, 1) === 1;
  }

  /** Checks the version, and returns the tag. */
  header(): number {
    this.number(1, "the version", VERSION, VERSION);
    return this.number(1, "the tag");
  }

  text(name: string, min: number, max: number): string {
    return decodeText(this.bytes(this.number(2, `the length of ${name}`, min, max), name), name);
  }

  scalar(name: string): bigint {
    const value = bytesToNumberLE(this.bytes(32, name));
    demand(value < Fn.ORDER, `${name} is not a canonical scalar`);
    return value;
  }

  point(name: string): Element {
    const bytes = this.bytes(32, name);
    try {
      return { bytes, point: Point.fromBytes(bytes) };
    } catch {
      throw new Fault(`${name} is not a canonical point`);
    }
  }

  key(name: string): Element {
    const key = this.point(name);
    demand(key.bytes.some(Boolean), `${name} is the identity`);
    return key;
  }

  signature(name: string): Signature {
    return { R: this.key(`R of ${name}`), z: this.scalar(`z of ${name}`) };
  }

  end(name: string): void {
    demand(this.at === this.all.length, `bytes follow the end of ${name}`);
  }
}
