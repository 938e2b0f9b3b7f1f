// A server's signed report of its load, and the site's files of them. See docs/spec/lights.md.
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Bytes, check, concat, equal, Reader, Tag, times } from "../bytes.ts";
import { checkSet, isSignedBy, readSet } from "../line.ts";
import { type Manifest, SIGNATURE_BYTES } from "../manifest.ts";

/** Times are in milliseconds since 1970 by that server's clock, and spans are in milliseconds. */
export interface Light {
  readonly authority: number;
  /** Its number within its authority, from 1. */
  readonly server: number;
  readonly time: number;
  /** How long a member who joined its line now would wait. */
  readonly line: number;
  /** It calls those who began to wait this long before `time`. With 0 it calls everyone. */
  readonly behind: number;
  /** How long receipts lately took. */
  readonly board: number;
  readonly silent: readonly number[];
  readonly deadline: number;
  readonly closed: boolean;
  readonly quiet: boolean;
  /** Its certificate covers the name for members who have pressed Cast. */
  readonly castName: boolean;
}

/** The file itself is not signed. Its lights are in order by authority, and then by server. */
export interface LightFile {
  readonly lights: readonly Light[];
  /** Those whose signatures hold. The first call checks them all. */
  signed(): readonly Light[];
}

const SPAN_BOUND = 2 ** 28;
const TIME_BOUND = 2 ** 48;
const TAG_BYTES = 16;

/** A file has about so many servers of each authority, and never more than the second number. */
const [SERVERS, MOST_SERVERS] = [4, 16];

/** A newcomer's whole wait: at home, and then in the line. */
export const waitOf = ({ line, behind }: Light) => line + behind;

export const calls = ({ time, behind }: Light, since: number) =>
  behind === 0 || since <= time - behind;

/** What her draw, from 0 up to 1, picks among so many. */
export const indexAt = (place: number, count: number) =>
  Math.min(count - 1, Math.floor(place * count));

/** Her file. The definition fixes their number, so servers that notices add do not count. */
export function fileName({ mostServers }: Manifest, place: number): string {
  const part = indexAt(place, Math.ceil(mostServers / SERVERS));
  return part === 0 ? "lights" : `lights-${part}`;
}

export const longestFile = ({ authorities }: Manifest) =>
  64 + authorities.length * MOST_SERVERS * 256;

function flag(input: Reader): boolean {
  const value = input.u8();
  check(value <= 1, "not a flag");
  return value === 1;
}

function below(value: number, bound: number): number {
  check(value < bound, "a light's figure is out of range");
  return value;
}

export function readLight(manifest: Manifest, bytes: Bytes): Light & { isSigned(): boolean } {
  return Reader.whole(Tag.light, bytes, (input) => {
    const [authority, server] = [input.u8(), input.u8()];
    checkSet(manifest, [authority]);
    check(server > 0, "servers are numbered from 1");
    const light = {
      authority,
      server,
      time: below(input.u64(), TIME_BOUND),
      line: below(input.u32(), SPAN_BOUND),
      behind: below(input.u32(), SPAN_BOUND),
      board: below(input.u32(), SPAN_BOUND),
      silent: readSet(manifest, input),
      deadline: below(input.u64(), TIME_BOUND),
      closed: flag(input),
      quiet: flag(input),
      castName: flag(input),
    };
    const signature = input.raw(SIGNATURE_BYTES);
    const statement = concat(manifest.id, bytes.slice(0, -SIGNATURE_BYTES));
    const isSigned = () => isSignedBy(manifest, authority, "light", statement, signature);
    return { ...light, isSigned };
  });
}

/** `notices` is the tag of the site's notices in hex, or empty. No signature is checked yet. */
export function readLightFile(manifest: Manifest, bytes: Bytes): LightFile & { notices: string } {
  return Reader.whole(Tag.lights, bytes, (input) => {
    check(equal(input.bytes32(), manifest.id), "the lights are of another election");
    const notices = bytesToHex(input.raw(flag(input) ? TAG_BYTES : 0));
    let last = 0;
    const lights = times(input.u16(), () => {
      const light = readLight(manifest, input.raw(input.u8()));
      const rank = 256 * light.authority + light.server;
      check(rank > last, "the lights are not in ascending order");
      last = rank;
      return light;
    });
    let signed: Light[] | undefined;
    return { lights, notices, signed: () => (signed ??= lights.filter((one) => one.isSigned())) };
  });
}
