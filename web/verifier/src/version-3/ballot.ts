// Specification, sections 4 and 6: one ballot.
import { commit, expand, hash, reduce, signed, sum } from "../algebra.ts";
import { type Bytes, type Element, nth, Point, Reader, Tag, times, u8 } from "../bytes.ts";
import { type Equation, scale, type Term } from "../equations.ts";
import { demand } from "../fault.ts";
import type { Ballot } from "../protocol.ts";
import type { Parameters } from "./parameters.ts";

export const Slot = { fresh: 0x00, escrow: 0x04 };

export type Context = {
  id: Bytes;
  /** The number of members and spares. */
  voters: number;
  authorities: Element[];
  escrowKeys: Point[];
  parameters: Parameters;
};

/** What a ballot holds for one authority. `y` is zero for an anchor. */
export type Share = { C: Point; y: bigint[] } | { Eph: Point[]; Enc: Point[] };
export type Read = Ballot & { band: number; offset: bigint[]; shares: Share[] };

export function readBallot(bytes: Bytes, context: Context, memberKey: Bytes): Read {
  const { id, authorities, parameters: p } = context;
  const r = new Reader(bytes);
  demand(r.header() === Tag.ballot, "the entry is not a ballot");
  const equations: Equation[] = [];
  const signature = (name: string, key: Element, label: string, ...data: Bytes[]) => {
    const terms = signed(r.signature(name), key, label, id, ...data);
    equations.push({ cause: `${name} is wrong`, terms });
  };

  const sessionStart = r.at;
  const member = r.number(4, "the member", 0, context.voters - 1);
  const sealer = r.number(1, "the sealer", 1, p.n);
  r.key("E");
  const session = r.since(sessionStart);
  const band = p.bandOf(member);
  const shape = p.shapeOf(band);
  const L = shape.lanes.length;
  const points = (name: string) => times(L, () => r.point(name).point);
  const scalars = (name: string) => times(L, () => r.scalar(name));
  const zeros = times(L, () => 0n);

  const bareSlots: Bytes[] = [];
  const commitments = authorities.map((key, k) => {
    const name = `slot ${k + 1}`;
    const start = r.at;
    const kind = r.number(1, `the kind of ${name}`);
    demand(kind === Slot.fresh || kind === Slot.escrow, `${name} is neither fresh nor in escrow`);
    const own = kind === Slot.fresh && { serial: r.bytes(16, name), C: r.point(name) };
    bareSlots.push(r.since(start));
    if (!own) return null;
    const data = [session, u8(k + 1), own.serial, own.C.bytes];
    signature(`the signature of ${name}`, key, "slot", ...data);
    return own.C.point;
  });
  const fresh = commitments.flatMap((C, k) => (C ? [k] : []));
  demand(p.n - fresh.length <= p.h, "too many slots are in escrow");
  const hasEscrow = fresh.length < p.n;

  const veil = r.bytes(32, "the veil");
  const statementStart = r.at;
  const written = new Map(fresh.slice(p.t - 1).map((k) => [k, scalars("a share")]));
  const Eph = hasEscrow ? points("Eph") : [];
  const shares = commitments.map(
    (C, k): Share => (C ? { C, y: written.get(k) ?? zeros } : { Eph, Enc: points("Enc") }),
  );
  const [X, Y, Z] = [r.point("X").point, r.point("Y").point, r.point("Z").point];
  const hv = hash("veil-hash", id, session, veil).subarray(0, 32);
  const digest = hash("statement", id, session, ...bareSlots, hv, r.since(statementStart));

  const proofStart = r.at;
  const O = times(hasEscrow ? 2 : 0, () => r.point("O").point);
  const e = reduce(hash("challenge-3", digest, r.since(proofStart)));
  const sent = times(shape.questions.F, () => r.scalar("f"));
  const [z1, z2] = [r.scalar("z1"), r.scalar("z2")];
  const [z3, z4] = hasEscrow ? [r.scalar("z3"), scalars("z4")] : [0n, zeros];
  signature("the seal", nth(authorities, sealer - 1), "seal", digest, r.since(proofStart));
  const P = new Reader(memberKey).key("the member's key");
  signature("the member's signature", P, "ballot", r.since(0));
  r.end("the ballot");

  const drawn = expand(digest, p.n - p.t + L);
  const [w, gamma] = [p.sharing.weights(drawn.slice(0, -L)), drawn.slice(-L)];
  const veiled = expand(hash("veil", id, session, veil), L + 1);
  const [offset, tau] = [veiled.slice(0, L), nth(veiled, L)];
  const f = shape.questions.complete(sent, e);
  const Shared = [
    ...shares.flatMap((share, k) =>
      "C" in share ? scale(nth(w, k), [...commit(shape.G, share.y, 0n), [-1n, share.C]]) : [],
    ),
    ...scale(-1n, commit(shape.G, offset, tau)),
  ];
  const inFresh = p.pack(shape, f).map((packed, l) => packed - nth(z4, l));
  equations.push(p.bits.equation(f, z1, e, X, Y), {
    cause: "the shares are not a sharing of the answers",
    terms: [...commit(shape.G, inFresh, z2), ...scale(-e, Shared), [-1n, Z]],
  });

  if (hasEscrow) {
    const fold = (list: Point[]) => list.map((point, l): Term => [-e * nth(gamma, l), point]);
    const escrowed = shares.flatMap((share, k) =>
      "Enc" in share
        ? scale(nth(w, k), [[z3, nth(context.escrowKeys, k)], ...fold(share.Enc)])
        : [],
    );
    const amount = sum(z4.map((z, l) => z * nth(gamma, l)));
    equations.push(
      {
        cause: "the proof of Eph fails",
        terms: [[z3, Point.BASE], ...fold(Eph), [-1n, nth(O, 0)]],
      },
      {
        cause: "the escrow slots do not hold the rest of the answers",
        terms: [[amount, Point.BASE], ...escrowed, [-1n, nth(O, 1)]],
      },
    );
  }
  return { member, equations, band, offset, shares };
}
