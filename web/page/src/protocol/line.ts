// What a server tells a member as she arrives and while she waits. See docs/spec/casting.md.
import {
  type Bytes,
  check,
  concat,
  Reader,
  Tag,
  times,
  u8,
  u32,
  u64,
  unlessInvalid,
} from "./bytes.ts";
import { checkSignature } from "./group.ts";
import { authorityOf, type Manifest, SIGNATURE_BYTES } from "./manifest.ts";

/** The quote of a line that is not moving. */
export const NOT_MOVING = -1;

/** The status of an answer whose body is a beat that tells her when to come back. */
export const COME_BACK = 202;

const CAUSES = ["WORK", "CROWD", "AUTHORITIES", "BOARD", "EARLY", "LATE"] as const;

/** None of it is proven. Times are in milliseconds from now. */
export interface Beat {
  readonly cause: (typeof CAUSES)[number];
  readonly quote: number;
  readonly returnIn: number;
}

export function readBeat(bytes: Bytes): Beat {
  const input = new Reader(bytes);
  const [cause, moving] = [CAUSES[input.u8()], input.u8()];
  check(cause !== undefined && moving <= 1, "not a beat");
  const beat = { cause, quote: moving ? input.u32() : NOT_MOVING, returnIn: input.u32() };
  check(input.rest().length === 0, "extra bytes");
  return beat;
}

const KINDS = ["OPENS", "POSTS"] as const;

/** The first byte of a beat that carries statements. No cause has this number. */
const STATEMENTS = 6;
const STATEMENT_BYTES = 10 + SIGNATURE_BYTES;

/** One authority's word that it is keeping requests of that kind waiting. */
export interface Waiting {
  readonly authority: number;
  readonly kind: (typeof KINDS)[number];
  readonly time: number;
  readonly signature: Bytes;
}

/** The statements in a beat, unchecked. An ordinary beat has none. */
export function statementsIn(manifest: Manifest, beat: Bytes): Waiting[] {
  const input = new Reader(beat);
  if (input.u8() !== STATEMENTS) return [];
  check((beat.length - 1) % STATEMENT_BYTES === 0, "not whole statements");
  return times((beat.length - 1) / STATEMENT_BYTES, () => {
    const [authority, kind, time] = [input.u8(), KINDS[input.u8()], input.u64()];
    checkSet(manifest, [authority]);
    check(kind !== undefined, "not a statement");
    return { authority, kind, time, signature: input.raw(SIGNATURE_BYTES) };
  });
}

export function isSigned(manifest: Manifest, { authority, kind, time, signature }: Waiting) {
  const statement = concat(manifest.id, u8(KINDS.indexOf(kind)), u64(time));
  return isSignedBy(manifest, authority, "waiting", statement, signature);
}

/** One authority's word on when she arrived. It is plain data, which the tab stores as JSON. */
export interface Ticket {
  readonly authority: number;
  readonly time: number;
  readonly signature: number[];
}

export const encodeTicket = ({ authority, time, signature }: Ticket): Bytes =>
  concat(u8(authority), u64(time), Uint8Array.from(signature));

export function isTicketFor(manifest: Manifest, member: number, ticket: Ticket): boolean {
  const statement = concat(manifest.id, u32(member), u64(ticket.time));
  const signature = Uint8Array.from(ticket.signature);
  return isSignedBy(manifest, ticket.authority, "ticket", statement, signature);
}

function isSignedBy(
  manifest: Manifest,
  authority: number,
  label: string,
  statement: Bytes,
  signature: Bytes,
): boolean {
  const { signingKey } = authorityOf(manifest, authority);
  const verify = () => {
    checkSignature(signingKey, label, statement, signature);
    return true;
  };
  return unlessInvalid(verify) ?? false;
}

/** `silent` is only a hint. `extension` is the latest one with its proof, or empty. */
export function readGreeting(manifest: Manifest, bytes: Bytes) {
  return Reader.whole(Tag.greeting, bytes, (input) => {
    const [authority, time] = [input.u8(), input.u64()];
    checkSet(manifest, [authority]);
    const ticket: Ticket = { authority, time, signature: [...input.raw(SIGNATURE_BYTES)] };
    return { ticket, silent: readSet(manifest, input), extension: input.rest() };
  });
}

export const readSet = (manifest: Manifest, input: Reader) =>
  checkSet(manifest, times(input.u8(), input.u8));

export function checkSet(manifest: Manifest, authorities: number[]): number[] {
  const inOrder = (j: number, i: number) =>
    (authorities[i - 1] ?? 0) < j && j <= manifest.authorities.length;
  check(authorities.every(inOrder), "not a set of authorities");
  return authorities;
}
