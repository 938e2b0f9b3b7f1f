// Versions 1 and 2: one ballot.
import { hash, reduce, signed } from "../algebra.ts";
import { type Bytes, equal, Fn, join, nth, Reader, Tag, times, u8 } from "../bytes.ts";
import type { Definition } from "../definition.ts";
import { type Equation, scale, type Term } from "../equations.ts";
import { demand } from "../fault.ts";
import type { Parameters } from "./parameters.ts";

export const Slot = { fresh: 0, standby: 1, clear: 2, padded: 3 };
const POINTS_IN_SLOT = [1, 1, 0, 3];

type Context = Definition & { id: Bytes; parameters: Parameters };
export type Read = ReturnType<typeof readBallot>;

/**
 * Reads a ballot. It is valid only if all its equations hold. `listed` is its member's entry in the
 * roll, and then in each table.
 */
export function readBallot(bytes: Bytes, election: Context, listed: Bytes) {
  const r = new Reader(bytes);
  demand(r.header() === Tag.ballotVersion2, "the entry is not a ballot");
  const column = (k: number) => listed.subarray(32 * k, 32 * (k + 1));
  const { id, authorities, version, parameters: p } = election;
  const equations: Equation[] = [];
  const claim = (cause: string, terms: Term[]) => equations.push({ cause, terms });

  const start = r.at;
  const member = r.number(4, "the member", 0, p.rollSize - 1);
  const sealer = r.number(1, "the sealer", 1, p.n);
  r.key("E");
  const session = r.since(start);

  const bareSlots: Bytes[] = [];
  const freshSlots: Bytes[] = [];
  const points = authorities.map((key, k) => {
    const name = `slot ${k + 1}`;
    const slotStart = r.at;
    const kind = r.number(1, `the kind of ${name}`, Slot.fresh, Slot.padded);
    demand(kind !== (version === 1 ? Slot.padded : Slot.standby), `${name} is of another version`);
    const serial = r.bytes(kind === Slot.fresh ? 16 : 0, name);
    const own = times(nth(POINTS_IN_SLOT, kind), () => r.point(name));
    const encoded = join(...own.map(({ bytes }) => bytes));
    bareSlots.push(r.since(slotStart));
    if (kind === Slot.fresh) {
      freshSlots.push(join(u8(k + 1), r.since(slotStart)));
      const data = [id, session, u8(k + 1), serial, encoded];
      claim(`the signature of ${name} is wrong`, signed(r.signature(name), key, "slot", ...data));
    } else if (kind !== Slot.clear) {
      const entry = kind === Slot.padded ? hash("standby-entry", encoded).subarray(0, 32) : encoded;
      demand(equal(entry, column(k + 1)), `${name} is not her table entry`);
    }
    return own.map(({ point }) => point);
  });
  const mostNotFresh = version === 1 ? p.t - 1 : Math.min(p.t - 1, p.n - p.t);
  demand(p.n - freshSlots.length <= mostNotFresh, "too many slots are not fresh");
  const x = reduce(hash("standby-point", id, session, ...freshSlots));
  const C = points.map((own) => own.map((point, d): Term => [Fn.pow(x, BigInt(d)), point]));

  const moveStart = r.at;
  const next = (name: string) => r.point(name).point;
  const [T, X, Y, Z] = [next("T"), next("X"), next("Y"), next("Z")];
  const digest = hash("challenge", id, session, ...bareSlots, r.since(moveStart));
  const y = times(p.n, () => times(p.L, () => r.scalar("a share")));
  const tau = r.scalar("tau");
  const responseStart = r.at;
  const sent = times(p.questions.F, () => r.scalar("f"));
  const [z1, z2] = [r.scalar("z1"), r.scalar("z2")];
  const response = r.since(responseStart);
  const sealerKey = nth(authorities, sealer - 1);
  claim(
    "the seal is wrong",
    signed(r.signature("the seal"), sealerKey, "seal", id, digest, response),
  );
  const body = r.since(0);
  const signature = r.signature("the member's signature");
  const memberKey = new Reader(column(0)).key("the member's key");
  claim("the member's signature is wrong", signed(signature, memberKey, "ballot", id, body));
  r.end("the ballot");

  const { e, w } = p.expand(digest);
  const f = p.questions.complete(sent, e);
  const D = w.flatMap((wj, k) => scale(wj, [...p.com(nth(y, k), 0n), ...scale(-1n, nth(C, k))]));
  claim("the shares are not the committed ones", [...p.bind(y, tau), [-1n, T]]);
  equations.push(p.bits.equation(f, z1, e, X, Y));
  claim("the shares are not a sharing of the answers", [
    ...p.com(p.pack(f), z2),
    ...scale(-e, D),
    [-1n, Z],
  ]);
  return { member, C, y, equations };
}
