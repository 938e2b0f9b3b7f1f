// One attempt to make a ballot: steps 1 to 5 of casting, with no I/O. The names are those of
// docs/specification.md. A step that throws Invalid has caught the sealer in a lie.
import { randomBytes } from "@noble/curves/utils.js";
import {
  at,
  type Bytes,
  check,
  concat,
  equal,
  header,
  Reader,
  Tag,
  times,
  u8,
  u32,
  u64,
} from "./bytes.ts";
import type { MemberKey } from "./credential.ts";
import { Generators } from "./generators.ts";
import {
  checkSignature,
  decodePoint,
  encodeScalars,
  expand,
  Point,
  publicSum,
  randomScalar,
  type Scalar,
  secretSum,
  sign,
  type Term,
  terms,
} from "./group.ts";
import { hash } from "./hash.ts";
import { encodeTicket, type Ticket } from "./line.ts";
import { authorityOf, type Manifest } from "./manifest.ts";
import { allBits, complete } from "./questions.ts";
import { type Committed, type Drawn, Once, type Opened, type Responded } from "./session-states.ts";
import { combine, dot, pack, plus, share, weights } from "./sharing.ts";
import {
  encodeSlots,
  freshSlot,
  masksOf,
  readScalar,
  readScalars,
  residueHolds,
  type Slot,
  standbyPads,
  standbySlots,
  tableProof,
} from "./slots.ts";

/** The sealer revealed the session's true key, and it shows that these authorities lied. */
export class FalseMasks extends Error {
  constructor(readonly authorities: number[]) {
    super("a mask does not match its commitment");
  }
}

const Step = { open: 1, mask: 2, commit: 3, respond: 4 } as const;

export class Session {
  private readonly bases: Generators;
  private readonly slots = new Map<number, Slot>();
  private sealer = 0;
  private readonly opened = new Once<Opened>();
  private readonly drawn = new Once<Drawn>();
  private readonly drawing = this.draw();
  private readonly committed = new Once<Committed>();
  private readonly responded = new Once<Responded>();

  constructor(
    private readonly manifest: Manifest,
    private readonly key: MemberKey,
  ) {
    this.bases = new Generators(manifest);
  }

  /** Member, sealer and E, encoded. */
  get name(): Bytes {
    return this.opened.peek().name;
  }

  /** The authorities that have no slot yet. */
  missing(): number[] {
    return this.manifest.authorities.map((_, i) => i + 1).filter((j) => !this.slots.has(j));
  }

  openRequest(sealer: number, stamp: number, order: Bytes, ticket: Ticket | undefined): Bytes {
    this.sealer = sealer;
    const shown = ticket ? concat(u8(1), encodeTicket(ticket)) : u8(0);
    return this.request(Step.open, sealer, concat(u64(stamp), new Uint8Array(24)), order, shown);
  }

  takeOpenReply(reply: Bytes): void {
    this.opened.value = Reader.whole(Tag.openReply, reply, (input) => {
      const id = input.bytes32();
      check(!decodePoint(id).is0(), "the session id is the identity");
      const blinders = times(this.manifest.layout.bits, () => decodePoint(input.bytes32()));
      return { id, name: concat(u32(this.key.member), u8(this.sealer), id), blinders };
    });
  }

  maskRequest(authority: number, order: Bytes): Bytes {
    return this.request(Step.mask, authority, this.opened.peek().id, u8(this.sealer), order);
  }

  /** Fills a slot, unless it is filled. Invalid is that authority's lie, and the session goes on. */
  takeMask(authority: number, reply: Bytes): void {
    const slot = freshSlot(this.manifest, this.bases, this.name, authority, reply);
    if (!this.slots.has(authority)) this.slots.set(authority, slot);
  }

  /** Fills the slots that these proofs are for, and gives their authorities. */
  takeStandby(proofs: Bytes): number[] {
    const { manifest, bases, key } = this;
    const slots = standbySlots(manifest, key, (j) => standbyPads(manifest, bases, key, j), proofs);
    for (const slot of slots) this.slots.set(slot.authority, slot);
    return slots.map(({ authority }) => authority);
  }

  /** The arithmetic that needs neither a sealer nor her answers, in pieces. The commit does the rest. */
  warmUp(): Generator<void> {
    return this.drawing;
  }

  private *draw(): Generator<void> {
    const { manifest, bases } = this;
    const { layout } = manifest;
    const a = complete(layout, times(layout.sent, randomScalar), 0n);
    const r = randomScalar;
    const blinds = { tau: r(), xi: r(), eta: r(), zeta: r(), c: r() };
    const salt = randomBytes(32);
    const xParts: [Point, Point][] = [];
    let y = secretSum([blinds.eta, bases.h]);
    for (const [q, aq] of a.entries()) {
      yield;
      const ifNo = secretSum([aq, at(bases.u, q)]);
      const ifYes = at(bases.k, q).subtract(ifNo);
      xParts.push([ifNo, ifYes]);
      // a K - a^2 U is a times (K - a U).
      y = y.add(secretSum([aq, ifYes]));
    }
    const z = secretSum(...bases.com(pack(manifest, a.slice(0, layout.answers)), blinds.zeta));
    this.drawn.value = { a, blinds, salt, xParts, x: secretSum([blinds.xi, bases.h]), y, z };
  }

  commit(answers: boolean[]): Bytes {
    const { manifest, bases } = this;
    Array.from(this.drawing);
    const state = { ...this.drawn.take(), ...this.opened.take() };
    const { blinds, name, salt } = state;
    const slots = manifest.authorities.flatMap((_, i) => this.slots.get(i + 1) ?? []);
    const fresh = slots.filter((slot) => slot.kind === "fresh");
    this.slots.clear();
    if (
      slots.length !== manifest.authorities.length ||
      slots.length - fresh.length > manifest.maxStandby
    ) {
      throw new Error("the slots are incomplete");
    }

    const bits = allBits(manifest.layout, answers).map(BigInt);
    const coefficients = times((manifest.threshold - 1) * manifest.lanes, randomScalar);
    const masks = masksOf(manifest, name, slots);
    const shares = plus(
      share(manifest, pack(manifest, answers.map(BigInt)), coefficients),
      masks.flatMap(({ mask }) => mask),
    );
    const t = secretSum(...bases.bind(shares, blinds.tau));
    const doubled = state.blinders.map((blinder) => blinder.double());
    const x = state.xParts.reduce((sum, [ifNo, ifYes], q) => {
      const parts = [ifNo, ifYes.subtract(at(doubled, q))];
      return sum.add(at(parts, Number(bits[q])));
    }, state.x);
    const y = state.y.subtract(secretSum(...terms(state.a, doubled)));
    const points = [...fresh.map((slot) => slot.residue), t, x, y, state.z];
    this.committed.value = { ...state, slots, masks, bits, shares };
    return this.request(
      Step.commit,
      this.sealer,
      state.id,
      encodeSlots(slots, false),
      ...points.map((point) => point.toBytes()),
      hash("voter-challenge", manifest.id, name, encodeScalars(blinds.c), salt).slice(0, 32),
      ...slots
        .filter(({ kind }) => kind === "clear")
        .map(({ authority }) => tableProof(manifest, this.key, authority)),
    );
  }

  respond(commitReply: Bytes): Bytes {
    const { manifest } = this;
    const state = this.committed.take();
    const { slots, blinds, bits } = state;
    const sealed = Reader.whole(Tag.commitReply, commitReply, (input) => {
      const mismatch = input.u8();
      check(mismatch <= 1, "not a commit reply");
      if (mismatch === 1) throw this.judge(state, readScalar(input));
      return input.raw(5 * 32);
    });
    const point = (i: number) => decodePoint(sealed.slice(32 * i, 32 * i + 32));
    const points = { T: point(0), X: point(1), Y: point(2), Z: point(3), N: point(4) };
    const first = sealed.slice(0, 4 * 32);

    const digest = hash("challenge", manifest.id, state.name, encodeSlots(slots, false), first);
    const drawn = expand(digest, 1 + slots.length - manifest.threshold);
    const [e, w] = [at(drawn, 0), weights(manifest, drawn.slice(1))];
    const f = plus(
      bits.slice(0, manifest.layout.sent).map((bit) => bit * e),
      state.a,
    );
    const z1 = blinds.xi * e + blinds.eta;
    const z2 =
      blinds.zeta -
      e *
        dot(
          w,
          state.masks.map(({ rho }) => rho),
        );
    this.responded.value = { ...state, first, points, digest, e, w };
    const body = encodeScalars(...f, z1, z2, blinds.c);
    return this.request(Step.respond, this.sealer, state.id, body, state.salt);
  }

  /** Builds the ballot from her own copies, verifies it and the proof of her masks, and signs. */
  finish(sealReply: Bytes): Bytes {
    const { manifest, bases } = this;
    const state = this.responded.take();
    const { slots, e, w } = state;
    const { T, X, Y, Z, N } = state.points;
    const reply = Reader.whole(Tag.sealReply, sealReply, (input) => ({
      f: readScalars(input, manifest.layout.sent),
      z1: readScalar(input),
      z2: readScalar(input),
      u: readScalar(input),
      tau: readScalar(input),
      delta: readScalars(input, (manifest.threshold - 1) * manifest.lanes),
      seal: input.raw(64),
    }));
    const { z1, z2, seal } = reply;
    const f = complete(manifest.layout, reply.f, e);
    const y = plus(
      state.shares,
      share(
        manifest,
        times(manifest.lanes, () => 0n),
        reply.delta,
      ),
    );
    const tau = state.blinds.tau + reply.tau;
    const responses = encodeScalars(...reply.f, z1, z2);

    const sealerKey = authorityOf(manifest, this.sealer).signingKey;
    checkSignature(sealerKey, "seal", concat(manifest.id, state.digest, responses), seal);
    check(publicSum(...bases.bind(y, tau)).equals(T), "the shares are not those committed to");
    const squares = f.map((fq) => fq * (e - fq));
    const bitSum = publicSum(...terms(f, bases.k), ...terms(squares, bases.u), [z1, bases.h]);
    check(bitSum.equals(publicSum([e, X]).add(Y)), "the bit equation fails");
    const committed = publicSum(
      ...state.masks.flatMap(({ commitment }, j) =>
        commitment.map(([power, point]): Term => [power * at(w, j), point]),
      ),
    );
    const D = publicSum(...bases.com(combine(manifest, w, y), 0n)).subtract(committed);
    const packed = publicSum(...bases.com(pack(manifest, f.slice(0, manifest.layout.answers)), z2));
    check(packed.equals(publicSum([e, D]).add(Z)), "the sharing equation fails");
    const residues = publicSum(
      ...terms(
        w,
        slots.map((slot) => slot.residue),
      ),
    );
    const expected = secretSum([state.blinds.c, residues]).add(N);
    check(secretSum([reply.u, bases.h]).equals(expected), "the proof of her masks fails");

    const shares = encodeScalars(...y, tau);
    const fields = [state.name, encodeSlots(slots, true), state.first, shares, responses, seal];
    return this.signed("ballot", concat(header(Tag.ballot), ...fields));
  }

  /** An authority is blamed only if k is the session's and its residue is wrong. */
  private judge({ id, name, slots }: Committed, k: Scalar): Error {
    check(equal(secretSum([k, Point.BASE]).toBytes(), id), "the revealed key is not the session's");
    const liars = slots.filter(
      (slot) => slot.kind === "fresh" && !residueHolds(this.manifest, this.bases, name, k, slot),
    );
    check(liars.length > 0, "the sealer reported a mismatch where there is none");
    return new FalseMasks(liars.map((slot) => slot.authority));
  }

  private request(step: number, recipient: number, session: Bytes, ...body: Bytes[]): Bytes {
    const heading = [header(Tag.request), u8(step), u8(recipient), u32(this.key.member), session];
    return this.signed("request", concat(...heading, ...body));
  }

  private signed(label: string, message: Bytes): Bytes {
    return concat(message, sign(this.key, label, concat(this.manifest.id, message)));
  }
}
