// A session of versions 1 and 2, under the names of their specification.
import { randomBytes } from "@noble/curves/utils.js";
import { BitProof, drawNonces, type Prepared, prepare } from "../bit-proof.ts";
import { at, type Bytes, check, concat, Reader, Tag, times, u8 } from "../bytes.ts";
import type { FreshSlot } from "../fresh-slot.ts";
import { generator } from "../generators.ts";
import {
  decodePoint,
  encodePoints,
  encodeScalars,
  expand,
  hashToScalar,
  type Point,
  publicSum,
  randomScalar,
  readScalar,
  readScalars,
  type Scalar,
  secretProduct,
  type Term,
  terms,
} from "../group.ts";
import { hash } from "../hash.ts";
import { SIGNATURE_BYTES } from "../manifest.ts";
import { Once } from "../once.ts";
import { secretSum } from "../secret-sum.ts";
import { type Opened, Session, Step } from "../session.ts";
import { combine, dot, evaluate, pack, plus, weights } from "../sharing.ts";
import { asSlot, masksOf, type Slot, standbySlots, tableProof } from "./slots.ts";

/** Her random choices, and all of her first move that depends on neither the sealer nor her answers. */
interface Drawn {
  readonly prepared: Prepared;
  readonly blinds: Record<"tau" | "zeta" | "c", Scalar>;
  readonly salt: Bytes;
  readonly z: Point;
}

interface Committed extends Drawn, Opened {
  readonly slots: Slot[];
  readonly freshSlots: FreshSlot[];
  /** One for each of `freshSlots`. */
  readonly residues: Point[];
  readonly masks: ReturnType<typeof masksOf>;
  readonly bitProof: BitProof;
  /** y~, by authority and then by lane. */
  readonly shares: Scalar[][];
}

interface Responded extends Committed {
  /** T, X, Y and Z, encoded. */
  readonly first: Bytes;
  readonly points: Record<"T" | "X" | "Y" | "Z" | "N", Point>;
  readonly digest: Bytes;
  readonly e: Scalar;
  readonly w: Scalar[];
}

export class StandbySession extends Session {
  private readonly standby = new Map<number, Slot>();
  private readonly drawn = new Once<Drawn>();
  private readonly drawing = this.draw();
  private readonly committed = new Once<Committed>();
  private readonly responded = new Once<Responded>();
  private readonly lanes = this.shape.lanes.length;
  private readonly shareBases = this.manifest.authorities.flatMap((_, i) =>
    times(this.lanes, (l) => generator("J", i + 1, l)),
  );

  /** Fills the slots that these proofs are for, whatever masks she gets, and gives their authorities. */
  takeStandby(proofs: Bytes): number[] {
    const slots = standbySlots(this.manifest, this.bases, this.lanes, this.key, proofs);
    for (const slot of slots) this.standby.set(slot.authority, slot);
    return slots.map(({ authority }) => authority);
  }

  warmUp(): Generator<void> {
    return this.drawing;
  }

  private *draw(): Generator<void> {
    const { shape, bases } = this;
    const a = drawNonces(shape.layout);
    const r = randomScalar;
    const { xi, eta, ...blinds } = { tau: r(), xi: r(), eta: r(), zeta: r(), c: r() };
    const salt = randomBytes(32);
    const prepared = yield* prepare(bases, { a, xi, eta });
    const z = secretSum(...bases.com(pack(shape, a), blinds.zeta));
    this.drawn.value = { prepared, blinds, salt, z };
  }

  commit(answers: boolean[]): Bytes {
    const { manifest, shape, bases, standby } = this;
    Array.from(this.drawing);
    const state = { ...this.drawn.take(), ...this.opened.take() };
    const { blinds, name } = state;
    const freshSlots = manifest.authorities.flatMap(
      (_, i) => (!standby.has(i + 1) && state.fresh.get(i + 1)) || [],
    );
    const slots = [...freshSlots.map(asSlot), ...standby.values()];
    slots.sort((a, b) => a.authority - b.authority);
    if (slots.length !== manifest.authorities.length || standby.size > manifest.maxAbsent) {
      throw new Error("the slots are incomplete");
    }

    const bitProof = new BitProof(shape.layout, bases, state.prepared, state.blinders, answers);
    const coefficients = times((manifest.threshold - 1) * this.lanes, randomScalar);
    const masks = masksOf(manifest, name, slots);
    const shares = this.share(pack(shape, answers.map(BigInt)), coefficients).map((share, i) =>
      plus(share, at(masks, i).mask),
    );
    const t = secretSum(...this.bind(shares, blinds.tau));
    const residues = freshSlots.map((slot) => this.residue(slot));
    this.committed.value = { ...state, slots, freshSlots, residues, masks, bitProof, shares };
    return this.request(
      Step.commit,
      this.sealer,
      state.id,
      ...slots.map(({ bare }) => bare),
      encodePoints(...residues, t, ...bitProof.firstMove, state.z),
      this.hashOfChallenge(name, blinds.c, state.salt),
      ...slots
        .filter(({ kind }) => kind === "clear")
        .map(({ authority }) => tableProof(manifest, this.key, authority)),
    );
  }

  respond(commitReply: Bytes): Bytes {
    const { manifest } = this;
    const state = this.committed.take();
    const { slots, blinds } = state;
    const sealed = this.readCommitReply(state, state.freshSlots, commitReply, (input) =>
      input.raw(5 * 32),
    );
    const point = (i: number) => decodePoint(sealed.slice(32 * i, 32 * i + 32));
    const points = { T: point(0), X: point(1), Y: point(2), Z: point(3), N: point(4) };
    const first = sealed.slice(0, 4 * 32);

    const bare = slots.map((slot) => slot.bare);
    const digest = hash("challenge", manifest.id, state.name, ...bare, first);
    const drawn = expand(digest, 1 + slots.length - manifest.threshold);
    const [e, w] = [at(drawn, 0), weights(manifest.threshold, drawn.slice(1))];
    const rhos = state.masks.map(({ rho }) => rho);
    const z2 = blinds.zeta - e * dot(w, rhos);
    this.responded.value = { ...state, first, points, digest, e, w };
    const body = encodeScalars(...state.bitProof.respond(e), z2, blinds.c);
    return this.request(Step.respond, this.sealer, state.id, body, state.salt);
  }

  finish(sealReply: Bytes): Bytes {
    const { manifest, shape, bases } = this;
    const state = this.responded.take();
    const { slots, e, w } = state;
    const { T, X, Y, Z, N } = state.points;
    const reply = Reader.whole(Tag.sealReply, sealReply, (input) => ({
      f: readScalars(input, shape.layout.sent),
      z1: readScalar(input),
      z2: readScalar(input),
      u: readScalar(input),
      tau: readScalar(input),
      delta: readScalars(input, (manifest.threshold - 1) * this.lanes),
      seal: input.raw(SIGNATURE_BYTES),
    }));
    const { f, z1, z2, seal } = reply;
    const zeros = times(this.lanes, () => 0n);
    const y = this.share(zeros, reply.delta).map((share, i) => plus(share, at(state.shares, i)));
    const tau = state.blinds.tau + reply.tau;
    const responses = encodeScalars(...f, z1, z2);

    this.checkSeal(state.digest, responses, seal);
    check(publicSum(...this.bind(y, tau)).equals(T), "the shares are not those committed to");
    state.bitProof.check(X, Y, e, f, z1);
    const committed = publicSum(
      ...state.masks.flatMap(({ commitment }, j) =>
        commitment.map(([power, point]): Term => [power * at(w, j), point]),
      ),
    );
    const D = publicSum(...bases.com(combine(w, y), 0n)).subtract(committed);
    const packed = publicSum(...bases.com(pack(shape, f), z2));
    check(packed.equals(publicSum([e, D]).add(Z)), "the sharing equation fails");
    const freshWeights = state.freshSlots.map(({ authority }) => at(w, authority - 1));
    const residues = publicSum(...terms(freshWeights, state.residues));
    const expected = secretProduct(state.blinds.c, residues).add(N);
    check(secretProduct(reply.u, bases.h).equals(expected), "the proof of her masks fails");

    const signedSlots = slots.flatMap(({ bare, signature }) => [bare, signature]);
    const shares = encodeScalars(...y.flat(), tau);
    return this.signedBallot(
      state.name,
      concat(...signedSlots),
      state.first,
      shares,
      responses,
      seal,
    );
  }

  /** The residue is right if it is sigma H. */
  protected maskHolds(name: Bytes, slot: FreshSlot, shared: Bytes): boolean {
    const { authority, serial } = slot;
    const sigma = hashToScalar("sigma", this.manifest.id, name, u8(authority), serial, shared);
    return secretProduct(sigma, this.bases.h).equals(this.residue(slot));
  }

  private residue({ commitment, mask, rho }: FreshSlot): Point {
    return commitment.subtract(secretSum(...this.bases.com(mask, rho)));
  }

  /** Each authority's share. `coefficients` are those of degree 1 to t - 1, by degree and then by lane. */
  private share(constants: Scalar[], coefficients: Scalar[]): Scalar[][] {
    const all = [...constants, ...coefficients];
    const polynomials = constants.map((_, l) => all.filter((_, i) => i % this.lanes === l));
    return this.manifest.authorities.map((_, i) =>
      polynomials.map((polynomial) => evaluate(polynomial, BigInt(i + 1))),
    );
  }

  private bind(y: Scalar[][], tau: Scalar): Term[] {
    return [...terms(y.flat(), this.shareBases), [tau, this.bases.h]];
  }
}
