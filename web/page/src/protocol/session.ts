// One attempt to make a ballot, with no I/O. This part has the requests' frame, the
// open, the fresh slots and blame. A step that throws Invalid has caught the sealer in a lie.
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
import { type FreshSlot, readFreshSlot } from "./fresh-slot.ts";
import { Generators } from "./generators.ts";
import {
  checkSignature,
  decodePoint,
  encodeScalars,
  Point,
  readPoint,
  readScalar,
  type Scalar,
  secretProduct,
  sign,
} from "./group.ts";
import { hash } from "./hash.ts";
import { encodeTicket, type Ticket } from "./line.ts";
import { authorityOf, type Manifest } from "./manifest.ts";
import { Once } from "./once.ts";
import { type Shape, shapeOf } from "./shape.ts";

/** The sealer revealed the session's true key, and it shows that these authorities lied. */
export class FalseMasks extends Error {
  constructor(readonly authorities: number[]) {
    super("a mask does not match its commitment");
  }
}

/** s_j, of k D_j. */
export const seedOf = (manifest: Manifest, authority: number, product: Point): Bytes =>
  hash("hidden-seed", manifest.id, u8(authority), product.toBytes()).slice(0, 32);

/** h_j, of s_j. */
export const hashOfSeed = (manifest: Manifest, authority: number, seed: Bytes): Bytes =>
  hash("hidden-seed-hash", manifest.id, u8(authority), seed).slice(0, 32);

export const Step = { open: 1, mask: 2, commit: 3, respond: 4, test: 5 } as const;

export interface Opened {
  /** E. */
  readonly id: Bytes;
  /** Member, sealer and E, encoded. */
  readonly name: Bytes;
  /** B_q. */
  readonly blinders: Point[];
  /** h_j, for each authority in order. */
  readonly seedHashes: Bytes[];
  /** By authority. They go with the rest when she commits, so they serve no other commit. */
  readonly fresh: Map<number, FreshSlot>;
}

export abstract class Session {
  protected readonly shape: Shape;
  protected readonly bases: Generators;
  protected readonly opened = new Once<Opened>();
  protected sealer = 0;

  constructor(
    protected readonly manifest: Manifest,
    protected readonly key: MemberKey,
  ) {
    this.shape = shapeOf(manifest, key.member);
    this.bases = new Generators(this.shape);
  }

  /** The arithmetic that needs neither a sealer nor her answers, in pieces. The commit does the rest. */
  abstract warmUp(): Generator<void>;

  /** There is one of `answers` for each answer of her shape. */
  abstract commit(answers: boolean[]): Bytes;

  abstract respond(commitReply: Bytes): Bytes;

  /** Builds the ballot from her own copies, verifies it and the sealer's proof to her, and signs. */
  abstract finish(sealReply: Bytes): Bytes;

  /** Whether a slot's commitment holds her mask, given its hidden seed, s_j. */
  protected abstract maskHolds(name: Bytes, slot: FreshSlot, hiddenSeed: Bytes): boolean;

  /** Member, sealer and E, encoded. */
  get name(): Bytes {
    return this.opened.peek().name;
  }

  /** h_j. */
  seedHash(authority: number): Bytes {
    return at(this.opened.peek().seedHashes, authority - 1);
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
      const blinders = times(this.shape.layout.bits, () => readPoint(input));
      const seedHashes = this.manifest.authorities.map(() => input.bytes32());
      const name = concat(u32(this.key.member), u8(this.sealer), id);
      return { id, name, blinders, seedHashes, fresh: new Map() };
    });
  }

  maskRequest(authority: number, order: Bytes): Bytes {
    return this.request(Step.mask, authority, this.opened.peek().id, u8(this.sealer), order);
  }

  /** Fills a slot, unless it is filled. Invalid is that authority's lie, and the session goes on. */
  takeMask(authority: number, reply: Bytes): void {
    const { name, fresh } = this.opened.peek();
    const slot = readFreshSlot(this.manifest, this.shape.lanes.length, name, authority, reply);
    if (!fresh.has(authority)) fresh.set(authority, slot);
  }

  /** hc. */
  protected hashOfChallenge(name: Bytes, c: Scalar, salt: Bytes): Bytes {
    return hash("voter-challenge", this.manifest.id, name, encodeScalars(c), salt).slice(0, 32);
  }

  /** Reads the sealer's first move, or throws at whoever the session's revealed key shows to have lied. */
  protected readCommitReply<T>(
    { id, name, seedHashes }: Opened,
    slots: FreshSlot[],
    reply: Bytes,
    read: (input: Reader) => T,
  ): T {
    return Reader.whole(Tag.commitReply, reply, (input) => {
      const mismatch = input.u8();
      check(mismatch <= 1, "not a commit reply");
      if (mismatch === 0) return read(input);
      const k = readScalar(input);
      const revealed = secretProduct(k, Point.BASE).toBytes();
      check(equal(revealed, id), "the revealed key is not the session's");
      const seeds = this.manifest.authorities.map(({ sessionKey }, i) =>
        seedOf(this.manifest, i + 1, secretProduct(k, decodePoint(sessionKey))),
      );
      const told = seeds.every((seed, i) =>
        equal(hashOfSeed(this.manifest, i + 1, seed), at(seedHashes, i)),
      );
      check(told, "the sealer gave out seeds that are not the session's");
      const liars = slots.filter(
        (slot) => !this.maskHolds(name, slot, at(seeds, slot.authority - 1)),
      );
      check(liars.length > 0, "the sealer reported a mismatch where there is none");
      throw new FalseMasks(liars.map((slot) => slot.authority));
    });
  }

  protected checkSeal(digest: Bytes, proof: Bytes, seal: Bytes): void {
    const { signingKey } = authorityOf(this.manifest, this.sealer);
    checkSignature(signingKey, "seal", concat(this.manifest.id, digest, proof), seal);
  }

  protected request(step: number, recipient: number, session: Bytes, ...body: Bytes[]): Bytes {
    const heading = [header(Tag.request), u8(step), u8(recipient), u32(this.key.member), session];
    return this.signed("request", concat(...heading, ...body));
  }

  protected signedBallot(...fields: Bytes[]): Bytes {
    return this.signed("ballot", concat(header(this.manifest.format.ballotTag), ...fields));
  }

  private signed(label: string, message: Bytes): Bytes {
    return concat(message, sign(this.key, label, concat(this.manifest.id, message)));
  }
}
