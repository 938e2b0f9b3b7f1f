// The specification's encodings: big-endian integers, raw fields, length-prefixed text.
import { concatBytes, equalBytes } from "@noble/curves/utils.js";

export { concatBytes as concat, equalBytes as equal };

export type Bytes = Uint8Array;

/** Bytes from elsewhere that do not decode, or do not prove what they should. */
export class Invalid extends Error {
  override name = "Invalid";
}

export function check(holds: boolean, cause: string): asserts holds {
  if (!holds) throw new Invalid(cause);
}

/** What `read` gives, or undefined if it throws Invalid. */
export function unlessInvalid<T>(read: () => T): T | undefined {
  try {
    return read();
  } catch (error) {
    if (error instanceof Invalid) return undefined;
    throw error;
  }
}

/** The item at an index that the caller knows to be in range. */
export function at<T>(items: ArrayLike<T>, index: number): T {
  const item = items[index];
  if (item === undefined) throw new RangeError(`no item ${index}`);
  return item;
}

export function times<T>(count: number, make: (index: number) => T): T[] {
  return Array.from({ length: count }, (_, index) => make(index));
}

function unsigned(value: number, width: number): Bytes {
  return Uint8Array.from(times(width, (i) => Math.floor(value / 256 ** (width - 1 - i)) % 256));
}

export const u8 = (value: number) => unsigned(value, 1);
export const u16 = (value: number) => unsigned(value, 2);
export const u32 = (value: number) => unsigned(value, 4);
export const u64 = (value: number) => unsigned(value, 8);
export const utf8 = (text: string): Bytes => new TextEncoder().encode(text);
export const fromUtf8 = (bytes: Bytes) => new TextDecoder().decode(bytes);

export function fromBase64(text: string): Bytes {
  check(text.length % 4 === 0 && /^[A-Za-z0-9+/]*={0,2}$/.test(text), "not base64");
  return Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));
}

const VERSION = 1;

/** The byte after the version, which tells each format from the others. Format has the rest. */
export const Tag = {
  manifest: 0x00,
  close: 0x02,
  extension: 0x04,
  amendment: 0x05,
  signedClose: 0x06,
  definition: 0x10,
  draft: 0x11,
  rollProof: 0x12,
  paperCounts: 0x17,
  deputysPaperCounts: 0x19,
  request: 0x20,
  openReply: 0x21,
  maskReply: 0x22,
  commitReply: 0x23,
  sealReply: 0x24,
  delivery: 0x25,
  opened: 0x26,
  greeting: 0x29,
  notCast: 0x2a,
  light: 0x2b,
  lights: 0x2c,
  testReply: 0x2f,
  officeNote: 0x41,
} as const;

export const header = (tag: number): Bytes => Uint8Array.of(VERSION, tag);

export class Reader {
  private position = 0;

  constructor(private readonly bytes: Bytes) {}

  /** Reads one format that must fill the bytes exactly. */
  static whole<T>(tag: number, bytes: Bytes, read: (input: Reader) => T): T {
    const input = Reader.of(tag, bytes);
    const value = read(input);
    check(input.rest().length === 0, "extra bytes");
    return value;
  }

  static of(tag: number, bytes: Bytes): Reader {
    const input = new Reader(bytes);
    // A definition's version is the election's, and its reader judges it.
    const known = input.u8() === VERSION || tag === Tag.definition;
    check(known && input.u8() === tag, "another format or version");
    return input;
  }

  raw(count: number): Bytes {
    check(count <= this.bytes.length - this.position, "cut short");
    this.position += count;
    return this.bytes.slice(this.position - count, this.position);
  }

  /** What `read` gives, and the bytes that it took. */
  withBytes<T>(read: () => T): [T, Bytes] {
    const start = this.position;
    const value = read();
    return [value, this.bytes.slice(start, this.position)];
  }

  version = () => at(this.bytes, 0);
  rest = () => this.raw(this.bytes.length - this.position);
  bytes32 = () => this.raw(32);
  u8 = () => this.unsigned(1);
  u16 = () => this.unsigned(2);
  u32 = () => this.unsigned(4);
  u64 = () => this.unsigned(8);
  text = () => fromUtf8(this.raw(this.u16()));

  private unsigned(width: number): number {
    const value = this.raw(width).reduce((sum, byte) => sum * 256 + byte, 0);
    check(Number.isSafeInteger(value), "number too large");
    return value;
  }
}
