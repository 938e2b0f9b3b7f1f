// All the authorities' side of one session of version 3, for plain questions. It can tell the lies
// that need a sealer's secrets, which no change to a real sealer's replies could.
import {
  at,
  type Bytes,
  concat,
  header,
  Reader,
  Tag,
  times,
  u8,
  u32,
} from "../../src/protocol/bytes.ts";
import { escrowKey } from "../../src/protocol/escrow/keys.ts";
import { EscrowSession } from "../../src/protocol/escrow/session.ts";
import { Slots } from "../../src/protocol/escrow/slots.ts";
import { type FreshSlot, readFreshSlot } from "../../src/protocol/fresh-slot.ts";
import { Generators } from "../../src/protocol/generators.ts";
import {
  encodePoints,
  encodeScalars,
  expand,
  hashToScalar,
  Point,
  publicSum,
  randomScalar,
  readPoint,
  readScalar,
  readScalars,
  type Scalar,
  sign,
  type Term,
  terms,
} from "../../src/protocol/group.ts";
import { hash } from "../../src/protocol/hash.ts";
import { hashOfSeed, seedOf } from "../../src/protocol/session.ts";
import { shapeOf } from "../../src/protocol/shape.ts";
import { combine, dot, minus, pack, plus, weights } from "../../src/protocol/sharing.ts";
import { keyPair, type SmallElection } from "./small-election.ts";

const SEALER = 2;

/** A request's header, step, recipient, member and session. */
export const FRAME_BYTES = 40;

export interface Lie {
  /** Adds this to her answers, with a public proof that holds. That takes her own `a`. */
  readonly shift?: { by: bigint[]; a: Scalar[] };
  /** Picks zc4 so that her first private check cannot see the shift. */
  readonly bendsZc4?: boolean;
  /** Puts a new encryption of another value in the first escrow slot. */
  readonly replacesCiphertext?: boolean;
}

const B = Point.BASE;

function readHalf(input: Reader): Point {
  const [x, y] = [Point.Fp.fromBytes(input.bytes32()), Point.Fp.fromBytes(input.bytes32())];
  return Point.fromAffine({ x, y }).double();
}

class Sealer {
  private readonly key = keyPair();
  private readonly name: Bytes;
  private readonly shape;
  private readonly bases;
  private readonly lanes: number;
  private readonly blind: Scalar[];
  private readonly beta: Scalar[];
  /** Each mask that was given out, with mu and sigma in place of m and rho. */
  private readonly hidden = new Map<number, FreshSlot>();

  constructor(
    private readonly election: SmallElection,
    member: number,
  ) {
    this.name = concat(u32(member), u8(SEALER), this.key.publicKey);
    this.shape = shapeOf(election.manifest, member);
    this.bases = new Generators(this.shape);
    this.lanes = this.shape.lanes.length;
    this.blind = this.bases.u.map(randomScalar);
    this.beta = this.bases.u.map(randomScalar);
  }

  private hiddenSeed(j: number): Bytes {
    const product = B.multiply(this.key.secret).multiply(at(this.election.session, j - 1).secret);
    return seedOf(this.election.manifest, j, product);
  }

  /** It shows her a false hash of the seed of `framed`. */
  openReply(framed = 0): Bytes {
    const { manifest } = this.election;
    const hashes = times(manifest.authorities.length, (i) =>
      hashOfSeed(manifest, i + 1, i + 1 === framed ? B.toBytes() : this.hiddenSeed(i + 1)),
    );
    const { bases, blind, beta } = this;
    const blinders = bases.u.map((u, q) => publicSum([at(blind, q), u], [at(beta, q), bases.h]));
    return concat(header(Tag.openReply), this.key.publicKey, encodePoints(...blinders), ...hashes);
  }

  /** `error` is added to the first lane of the mask that she is told. */
  maskReply(j: number, error = 0n): Bytes {
    const { name, lanes } = this;
    const { manifest, signing } = this.election;
    const serial = crypto.getRandomValues(new Uint8Array(16));

    const seed = hash("hidden", manifest.id, name, u8(j), serial, this.hiddenSeed(j));
    const [part, whole] = [expand(seed, lanes + 1), times(lanes + 1, randomScalar)];
    const commitment = publicSum(...this.bases.com(whole, at(whole, lanes))).toBytes();
    const statement = concat(manifest.id, name, u8(j), serial, commitment);
    const told = minus(whole, part).map((value, l) => (l === 0 ? value + error : value));
    const signature = sign(at(signing, j - 1), "slot", statement);
    const reply = concat(
      header(Tag.maskReply),
      serial,
      encodeScalars(...told),
      commitment,
      signature,
    );
    const slot = readFreshSlot(manifest, lanes, name, j, reply);
    this.hidden.set(j, { ...slot, mask: part.slice(0, lanes), rho: at(part, lanes) });
    return reply;
  }

  reveal(): Bytes {
    return concat(header(Tag.commitReply), u8(1), encodeScalars(this.key.secret));
  }

  /** Gives the commit reply, and a way to answer her response. She must have taken every mask. */
  commit(request: Bytes, lie: Lie = {}): { reply: Bytes; seal(response: Bytes): Bytes } {
    const { name, shape, bases, lanes, blind, beta } = this;
    const { manifest, signing } = this.election;
    const slots = new Slots(manifest, lanes, this.hidden);
    const ifEscrow = <T>(...fields: T[]) => (slots.hasEscrow ? fields : []);
    const input = new Reader(request.slice(FRAME_BYTES + slots.bare().length));
    const [hv, hers] = [input.bytes32(), slots.readShares(input, readHalf)];
    const [residue, x, y, z] = [
      readPoint(input),
      readPoint(input),
      readPoint(input),
      readPoint(input),
    ];
    const [mus, sigmas] = [slots.fresh.map(({ mask }) => mask), slots.fresh.map(({ rho }) => rho)];
    const n = manifest.authorities.length;
    const kappa = slots.ofFresh(expand(hash("residue", manifest.id, name, input.bytes32()), n));
    if (!residue.equals(publicSum(...bases.com(combine(kappa, mus), dot(kappa, sigmas))))) {
      return { reply: this.reveal(), seal: () => new Uint8Array() };
    }

    const r = randomScalar;
    const perLane = () => times(lanes, () => (slots.hasEscrow ? r() : 0n));
    const [xi, eta, zeta, nu2, omega, nu3] = [r(), r(), r(), r(), r(), r()];
    const [u, o, nu4] = [perLane(), perLane(), perLane()];
    const by = lie.shift?.by ?? blind.map(() => 0n);
    const delta = (j: number) => slots.through(pack(shape, by), j);
    const masked = slots.fresh.map(({ authority, mask }, i) =>
      plus(plus(at(hers.y, i), delta(authority)), mask),
    );
    const eph = hers.eph.map((point, l) => point.add(publicSum([at(u, l), B])));
    const enc = slots.escrow.flatMap((j, i) =>
      at(hers.enc, i).map((point, l) =>
        point.add(publicSum([at(delta(j), l), B], [at(u, l), escrowKey(manifest, j)])),
      ),
    );
    if (lie.replacesCiphertext) enc[0] = at(enc, 0).add(B);
    // X holds v_q K_q + (a_q + blind_q)(1 - 2 v_q) U_q, so a shift of v_q moves both.
    const moved = by.flatMap((d, q): Term[] => [
      [d, at(bases.k, q)],
      [-2n * d * ((lie.shift?.a[q] ?? 0n) + at(blind, q)), at(bases.u, q)],
    ]);
    const squares = blind.map((value) => -value * value);
    const statement = concat(
      slots.written(masked),
      encodePoints(
        ...eph,
        ...enc,
        x.add(publicSum(...terms(blind, bases.u), [xi, bases.h], ...moved)),
        y.add(publicSum(...terms(blind, bases.k), ...terms(squares, bases.u), [eta, bases.h])),
        z.add(publicSum(...bases.com(minus(pack(shape, blind), o), zeta))),
      ),
    );
    const digest = hash("statement", manifest.id, name, slots.bare(), hv, statement);
    const drawn = expand(digest, n - manifest.threshold + lanes);
    const [w, gamma] = [weights(manifest.threshold, drawn.slice(0, -lanes)), drawn.slice(-lanes)];
    const link = (list: Scalar[], single: Scalar) => [
      publicSum([single, B]),
      publicSum(
        [dot(gamma, list), B],
        ...slots.escrow.map((j): Term => [single * at(w, j - 1), escrowKey(manifest, j)]),
      ),
    ];
    const pairs = ifEscrow(...link(o, omega), ...link(nu4, nu3));
    const checks = encodePoints(publicSum(...bases.com(nu4, nu2)), ...pairs);

    const seal = (response: Bytes) => {
      const input = new Reader(response.slice(FRAME_BYTES));
      const f = readScalars(input, blind.length);
      const [z1, z2, c] = [readScalar(input), readScalar(input), readScalar(input)];
      input.bytes32(); // The salt.
      const O = input.raw(slots.hasEscrow ? 64 : 0);
      const e = hashToScalar("challenge-3", digest, O);
      const sigma = dot(slots.ofFresh(w), sigmas);
      const own = [
        ...combine([1n, 1n, e], [f, blind, by]),
        z1 + xi * e + eta - 2n * dot(f, beta),
        z2 + zeta - e * sigma,
      ];
      let [linked, checked]: [Scalar[], Scalar[]] = [[], []];
      if (slots.hasEscrow) {
        const alpha = combine(slots.ofEscrow(w), slots.escrow.map(delta));
        const shown = lie.bendsZc4 ? minus(alpha, pack(shape, by)) : alpha;
        const z3 = readScalar(input) + omega + e * dot(gamma, u);
        linked = [z3, ...combine([1n, 1n, e], [readScalars(input, lanes), o, alpha])];
        checked = [nu3 + c * dot(gamma, u), ...combine([1n, c], [nu4, shown])];
      }
      const signed = concat(manifest.id, digest, O, encodeScalars(...own, ...linked));
      return concat(
        header(Tag.sealReply),
        encodeScalars(...own, nu2 + c * sigma, ...linked, ...checked),
        sign(at(signing, SEALER - 1), "seal", signed),
      );
    };
    return { reply: concat(header(Tag.commitReply), u8(0), statement, checks), seal };
  }
}

/** A session that has its masks. `errors` spoil those of the authorities that they name. */
export function openedSession(
  election: SmallElection,
  absent: number[],
  errors: Record<number, bigint> = {},
  framed = 0,
) {
  const member = 4;
  const session = new EscrowSession(election.manifest, { ...keyPair(), member });
  const sealer = new Sealer(election, member);
  session.openRequest(SEALER, 1, new Uint8Array(), undefined);
  session.takeOpenReply(sealer.openReply(framed));
  for (const j of times(election.signing.length, (i) => i + 1)) {
    if (!absent.includes(j)) session.takeMask(j, sealer.maskReply(j, errors[j]));
  }
  return { session, sealer };
}
