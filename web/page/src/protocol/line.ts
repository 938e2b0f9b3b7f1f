// What a server tells a member as she arrives. See docs/spec/casting.md.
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

/** One authority's word on when she arrived. It is plain data, which the tab stores as JSON. */
export interface Ticket {
  readonly authority: number;
  readonly time: number;
  readonly signature: number[];
}

export const encodeTicket = ({ authority, time, signature }: Ticket): Bytes =>
  concat(u8(authority), u64(time), Uint8Array.from(signature));

export function readTicket(manifest: Manifest, input: Reader): Ticket {
  const [authority, time] = [input.u8(), input.u64()];
  checkSet(manifest, [authority]);
  return { authority, time, signature: [...input.raw(SIGNATURE_BYTES)] };
}

export function isTicketFor(manifest: Manifest, member: number, ticket: Ticket): boolean {
  const statement = concat(manifest.id, u32(member), u64(ticket.time));
  const signature = Uint8Array.from(ticket.signature);
  return isSignedBy(manifest, ticket.authority, "ticket", statement, signature);
}

export function isSignedBy(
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
    const ticket = readTicket(manifest, input);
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
