// Steps 3 to 5 of casting, under the names of docs/specification.md.
import { randomBytes } from "@noble/curves/utils.js";
import { BitProof, drawNonces, type Prepared, prepare } from "../bit-proof.ts";
import { at, type Bytes, check, concat, Reader, Tag, times, u8 } from "../bytes.ts";
import type { FreshSlot } from "../fresh-slot.ts";
import {
  encodePoints,
  encodeScalars,
  expand,
  hashToScalar,
  type Point,
  publicSum,
  randomScalar,
  readPoint,
  readScalar,
  readScalars,
  type Scalar,
  secretProduct,
  terms,
} from "../group.ts";
import { hash } from "../hash.ts";
import { SIGNATURE_BYTES } from "../manifest.ts";
import { Once } from "../once.ts";
import { secretSum } from "../secret-sum.ts";
import { type Opened, Session, Step } from "../session.ts";
import { combine, dot, minus, pack, plus, weights } from "../sharing.ts";
import { escrowKey } from "./keys.ts";
import {
  type Escrowed,
  type EscrowNonces,
  encrypt,
  ephemerals,
  LinkProof,
  readLinkResponses,
  readSealersPairs,
} from "./link-proof.ts";
import { encodeDisclosure, markOf, markWeights } from "./mark.ts";
import { type Shares, Slots } from "./slots.ts";

const NONE = new Uint8Array();

/** Her random choices, and all of her first move that depends on neither the sealer nor her answers. */
interface Drawn {
  readonly prepared: Prepared;
  readonly zeta: Scalar;
  readonly c: Scalar;
  readonly escrowNonces: EscrowNonces;
  readonly salt: Bytes;
  readonly veil: Bytes;
  readonly eph: Bytes;
  /** Z~, for a ballot without escrow slots and for one with some. */
  readonly z: Record<"fresh" | "escrow", Point>;
}

interface Committed extends Drawn, Opened {
  readonly slots: Slots;
  readonly bitProof: BitProof;
  readonly answers: boolean[];
  readonly offset: Scalar[];
  readonly tau: Scalar;
  readonly hv: Bytes;
  /** y~_j for each fresh slot. */
  readonly masked: Scalar[][];
  readonly escrowed: Escrowed[];
}

interface Responded extends Committed {
  readonly shares: Shares;
  readonly points: Record<"X" | "Y" | "Z" | "checkCom", Point>;
  /** The shares, X, Y and Z, encoded. */
  readonly statement: Bytes;
  readonly digest: Bytes;
  readonly e: Scalar;
  /** For the fresh slots. */
  readonly w: Scalar[];
  readonly linkProof: LinkProof | undefined;
}

/** Each authority whose mask she has not taken by the commit gets an escrow slot. */
export class EscrowSession extends Session {
  private readonly drawn = new Once<Drawn>();
  private readonly drawing = this.draw();
  private readonly committed = new Once<Committed>();
  private readonly responded = new Once<Responded>();
  private readonly lanes = this.shape.lanes.length;

  *warmUp(): Generator<void> {
    yield* this.drawing;
    // She cannot know yet who will be absent, so every key gets its table.
    for (const i of this.manifest.authorities.keys()) {
      yield void secretProduct(1n, escrowKey(this.manifest, i + 1));
    }
  }

  private *draw(): Generator<void> {
    const { shape, bases } = this;
    const [r, perLane] = [randomScalar, () => times(this.lanes, randomScalar)];
    const a = drawNonces(shape.layout);
    const [xi, eta, zeta, c] = [r(), r(), r(), r()];
    const [u, o] = [perLane(), perLane()];
    const [salt, veil] = [randomBytes(32), randomBytes(32)];
    const escrowNonces = { u, o, omega: r() };
    const prepared = yield* prepare(bases, { a, xi, eta });
    const fresh = secretSum(...bases.com(pack(shape, a), zeta));
    yield;
    const z = { fresh, escrow: fresh.subtract(secretSum(...bases.com(o, 0n))) };
    yield;
    const eph = ephemerals(escrowNonces);
    this.drawn.value = { prepared, zeta, c, escrowNonces, salt, veil, eph, z };
  }

  commit(answers: boolean[]): Bytes {
    const { manifest, shape, bases, lanes } = this;
    Array.from(this.drawing);
    const state = { ...this.drawn.take(), ...this.opened.take() };
    const { name, veil } = state;
    const slots = new Slots(manifest, lanes, state.fresh);
    const bitProof = new BitProof(shape.layout, bases, state.prepared, state.blinders, answers);

    const [offset, tau] = this.expandMask(hash("veil", manifest.id, name, veil));
    const hv = hash("veil-hash", manifest.id, name, veil).slice(0, 32);
    const veiled = plus(pack(shape, answers.map(BigInt)), offset);
    const masked = slots.fresh.map(({ authority, mask }) =>
      plus(slots.through(veiled, authority), mask),
    );
    const escrowed = slots.escrow.map((j) => ({
      key: escrowKey(manifest, j),
      share: slots.through(veiled, j),
    }));

    const hc = this.hashOfChallenge(name, state.c, state.salt);
    const kappa = slots.ofFresh(
      expand(hash("residue", manifest.id, name, hc), manifest.authorities.length),
    );
    const masks = slots.fresh.map(({ mask }) => mask);
    const residue = sumOfCommitments(kappa, slots).subtract(
      secretSum(...bases.com(combine(kappa, masks), sumOfRhos(kappa, slots))),
    );

    this.committed.value = {
      ...state,
      slots,
      answers,
      bitProof,
      offset,
      tau,
      hv,
      masked,
      escrowed,
    };
    return this.request(
      Step.commit,
      this.sealer,
      state.id,
      slots.bare(),
      hv,
      slots.written(masked),
      slots.hasEscrow ? concat(state.eph, encrypt(state.escrowNonces, escrowed)) : NONE,
      encodePoints(residue, ...bitProof.firstMove, state.z[slots.hasEscrow ? "escrow" : "fresh"]),
      hc,
    );
  }

  respond(commitReply: Bytes): Bytes {
    const { manifest } = this;
    const state = this.committed.take();
    const { slots } = state;
    const reply = this.readCommitReply(state, slots.fresh, commitReply, (input) => {
      const [{ shares, ...first }, statement] = input.withBytes(() => ({
        shares: slots.readShares(input),
        X: readPoint(input),
        Y: readPoint(input),
        Z: readPoint(input),
      }));
      const points = { ...first, checkCom: readPoint(input) };
      return { shares, points, statement, pairs: slots.hasEscrow && readSealersPairs(input) };
    });

    const { statement, pairs } = reply;
    const digest = hash("statement", manifest.id, state.name, slots.bare(), state.hv, statement);
    const beyond = manifest.authorities.length - manifest.threshold;
    const drawn = expand(digest, beyond + this.lanes);
    const [all, gamma] = [weights(manifest.threshold, drawn.slice(0, beyond)), drawn.slice(beyond)];
    const linkProof = pairs
      ? new LinkProof(state.escrowNonces, state.escrowed, slots.ofEscrow(all), gamma, pairs)
      : undefined;
    const e = hashToScalar("challenge-3", digest, linkProof?.firstMove ?? NONE);
    const w = slots.ofFresh(all);
    const z2 = state.zeta - e * (state.tau + sumOfRhos(w, slots));

    this.responded.value = { ...state, ...reply, digest, e, w, linkProof };
    return this.request(
      Step.respond,
      this.sealer,
      state.id,
      encodeScalars(...state.bitProof.respond(e), z2, state.c),
      state.salt,
      linkProof?.respond(e) ?? NONE,
    );
  }

  /** Known once she has the commit reply. */
  mark(): Bytes {
    const { name, veil, slots, shares } = this.responded.peek();
    return markOf(this.manifest, name, veil, slots.fresh, shares.y);
  }

  /** In place of her response: the request that ends the session, and what turns its reply into a disclosure. */
  test(): { body: Bytes; disclose(reply: Bytes): Bytes } {
    const { id, tau, slots, answers } = this.responded.take();
    const hers = tau + sumOfRhos(markWeights(this.manifest, slots.fresh), slots);
    return {
      body: this.request(Step.test, this.sealer, id),
      disclose: (reply) =>
        encodeDisclosure(hers + Reader.whole(Tag.testReply, reply, readScalar), answers),
    };
  }

  finish(sealReply: Bytes): Bytes {
    const { shape, bases, lanes } = this;
    const state = this.responded.take();
    const { slots, shares, e, c, w, linkProof } = state;
    const { X, Y, Z, checkCom } = state.points;
    const { f, z1, z2, zc2, link, seal } = Reader.whole(Tag.sealReply, sealReply, (input) => ({
      f: readScalars(input, shape.layout.sent),
      z1: readScalar(input),
      z2: readScalar(input),
      zc2: readScalar(input),
      link: linkProof && readLinkResponses(input, lanes),
      seal: input.raw(SIGNATURE_BYTES),
    }));
    const zeros = times(lanes, () => 0n);
    const { z4, zc4 } = link ?? { z4: zeros, zc4: zeros };
    const proof = concat(
      linkProof?.firstMove ?? NONE,
      encodeScalars(...f, z1, z2, ...(link ? [link.z3, ...z4] : [])),
    );

    this.checkSeal(state.digest, proof, seal);
    // Her own checks come first, since how they end does not depend on her answers. Each equation
    // has all its Com on the left, as one secret sum.
    const committed = sumOfCommitments(w, slots);
    const shifted = slots.fresh.map(({ mask }, i) =>
      minus(plus(mask, at(shares.y, i)), at(state.masked, i)),
    );
    const opened = bases.com(
      combine([1n, c], [zc4, combine(w, shifted)]),
      zc2 + c * sumOfRhos(w, slots),
    );
    check(secretSum(...opened, [-c, committed]).equals(checkCom), "the sealer changed her shares");
    if (link) linkProof?.check(shares, e, c, link);

    state.bitProof.check(X, Y, e, f, z1);
    const shared = minus(combine(w, shares.y), state.offset);
    const packed = combine([1n, -1n, -e], [pack(shape, f), z4, shared]);
    const left = secretSum(...bases.com(packed, z2 + e * state.tau), [e, committed]);
    check(left.equals(Z), "the sharing equation fails");

    return this.signedBallot(state.name, slots.signed(), state.veil, state.statement, proof, seal);
  }

  protected maskHolds(name: Bytes, slot: FreshSlot, hiddenSeed: Bytes): boolean {
    const { authority, serial, mask, rho, commitment } = slot;
    const seed = hash("hidden", this.manifest.id, name, u8(authority), serial, hiddenSeed);
    const [mu, sigma] = this.expandMask(seed);
    return secretSum(...this.bases.com(plus(mask, mu), rho + sigma)).equals(commitment);
  }

  /** A scalar for each lane, and one to blind them. */
  private expandMask(seed: Bytes): [Scalar[], Scalar] {
    const drawn = expand(seed, this.lanes + 1);
    return [drawn.slice(0, this.lanes), at(drawn, this.lanes)];
  }
}

/** `factors` has an item for each fresh slot, here and below. */
const sumOfCommitments = (factors: Scalar[], { fresh }: Slots) =>
  publicSum(
    ...terms(
      factors,
      fresh.map(({ commitment }) => commitment),
    ),
  );

const sumOfRhos = (factors: Scalar[], { fresh }: Slots) =>
  dot(
    factors,
    fresh.map(({ rho }) => rho),
  );
