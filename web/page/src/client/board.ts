// What the pages read of the board. A certified entry is proof by itself; a replica's own word
// counts only once f + 1 have given it. An honest one says "not yet" only after a quorum has shown
// it to be up to date.
import { type Bytes, check, equal, Reader, unlessInvalid } from "../protocol/bytes.ts";
import { type Close, readAmendment, readClose, readExtension } from "../protocol/entries.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { checkConsistency, leafHash, splitHashes, type TreeHead } from "../tlog/merkle.ts";
import {
  certifiedHead,
  checkLeaf,
  type Receipt,
  readReceipt,
  signedText,
} from "../tlog/receipt.ts";
import { Mailbox } from "./mailbox.ts";
import type { Network, Reply } from "./network.ts";
import { shuffled } from "./random.ts";
import { NEXT_REPLICA, REQUEST } from "./timing.ts";
import { firstInWaves } from "./waves.ts";

/** A log entry under a certified head. */
export interface Logged extends Receipt {
  readonly entry: Bytes;
  /** The receipt, as tlog-proof text. */
  readonly proof: string;
}

/** "closed" proves that she has no ballot. "ended" proves only the close. */
export type Verdict =
  | { readonly kind: "receipt" | "already-voted"; readonly logged: Logged }
  | { readonly kind: "closed" | "ended" | "invalid" | "replaced" | "withdrawn" };

/** A reply's worth: final, or else nothing. Throwing Invalid is the same as nothing. */
type Ruling<T> = { readonly final: T } | undefined;

export class Board {
  /** The latest deadline that has been proven. */
  closes: number;

  constructor(
    readonly manifest: Manifest,
    readonly network: Network,
  ) {
    this.closes = manifest.closes;
  }

  /** The close entry; "open" if f + 1 replicas have none; undefined if too few answer. */
  close(): Promise<Close | "open" | undefined> {
    const open = this.vouched<"open">("open");
    const found = ok((body) => this.closeEntry(body));
    const judge = (reply: Reply) => (reply.status === 404 ? open() : found(reply));
    return this.tryOnce<Close | "open">("/close", judge);
  }

  /** Some replica's latest certified head. */
  head(): Promise<TreeHead | undefined> {
    const judge = ok((body) => certifiedHead(this.manifest, signedText(body)));
    return this.tryOnce("/checkpoint", judge);
  }

  /**
   * The latest deadline that is proven by one of a quorum of replicas, or else the manifest's. Fewer
   * could all be liars, or behind.
   */
  async deadline(): Promise<number> {
    const enough = this.vouched(undefined, this.manifest.quorum);
    const judge = ({ status, body }: Reply): Ruling<undefined> => {
      const hasProof = status === 200 || status === 203;
      if (hasProof) this.takeExtension(body);
      return hasProof || status === 404 ? enough() : undefined;
    };
    if (this.manifest.format.hasTerms) await this.tryOnce("/extension", judge);
    return this.closes;
  }

  /** Whether her code is a spare for which a quorum of replicas have no amendment. */
  async isInactive(member: number): Promise<boolean> {
    if (member < this.manifest.members) return false;
    const enough = this.vouched(true, this.manifest.quorum);
    const found = ok((body) => {
      check(readAmendment(this.proven(body).entry).activated === member, "another spare");
      return false;
    });
    const judge = (reply: Reply) => (reply.status === 404 ? enough() : found(reply));
    return (await this.tryOnce(`/spares/${member}`, judge)) ?? false;
  }

  takeExtension(body: Bytes): void {
    this.closes = Math.max(this.closes, readExtension(this.proven(body).entry));
  }

  /**
   * Whether two heads are of one history. It is "unproven" if no replica answers, and "conflict" if
   * their roots differ at one size or f + 1 replicas each give a proof that fails.
   */
  async compare(a: TreeHead, b: TreeHead): Promise<"consistent" | "conflict" | "unproven"> {
    const [older, newer] = a.size <= b.size ? [a, b] : [b, a];
    if (older.size === newer.size) return equal(a.root, b.root) ? "consistent" : "conflict";
    const conflict = this.vouched<"conflict">("conflict");
    const judge = ({ status, body }: Reply): Ruling<"consistent" | "conflict"> => {
      if (status !== 200) return undefined;
      try {
        checkConsistency(older, newer, splitHashes(body));
        return { final: "consistent" };
      } catch {
        return conflict();
      }
    };
    const path = `/consistency/${older.size}/${newer.size}`;
    return (await this.tryOnce(path, judge)) ?? "unproven";
  }

  /**
   * Takes at most one answer from each replica, whose workers are asked in waves. If f + 1
   * are silent at once, the board may be switched off, so the rest are asked together.
   */
  private async tryOnce<T>(path: string, judge: (reply: Reply) => Ruling<T>) {
    const left = shuffled(this.manifest.replicas).map(({ workers }) => shuffled(workers));
    const mail = new Mailbox<Reply | undefined>();
    const done = new AbortController();
    const ask = (workers: string[]) =>
      firstInWaves(workers, NEXT_REPLICA, async (address) => {
        if (done.signal.aborted) return undefined;
        const reply = await this.network({ address, path, timeout: REQUEST, signal: done.signal });
        return reply.status === 0 || reply.status >= 500 ? undefined : reply;
      });
    try {
      while (left.length > 0 || mail.expected > 0) {
        const next = left.splice(mail.expected > this.manifest.faults ? 0 : -1);
        for (const workers of next) mail.expect(ask(workers));
        const reply = (await mail.next(performance.now() + NEXT_REPLICA))?.value;
        const ruling = reply && unlessInvalid(() => judge(reply));
        if (ruling) return ruling.final;
      }
      return undefined;
    } finally {
      done.abort();
    }
  }

  /** Counts replicas that say the same, and makes it final at f + 1, or as many as given. */
  private vouched<T>(final: T, enough = this.manifest.faults + 1): () => Ruling<T> {
    let count = 0;
    return () => (++count >= enough ? { final } : undefined);
  }

  closeEntry(body: Bytes): Close {
    const { entry, position } = this.proven(body);
    return readClose(this.manifest, entry, position);
  }

  proven(body: Bytes): Logged {
    const input = new Reader(body);
    check(input.u8() === 1, "another version");
    return this.logged(input.raw(input.u16()), input.rest());
  }

  logged(entry: Bytes, proofBytes: Bytes): Logged {
    const proof = signedText(proofBytes);
    const receipt = readReceipt(this.manifest, proof);
    checkLeaf(receipt, leafHash(entry));
    return { ...receipt, entry, proof };
  }
}

function ok<T>(read: (body: Bytes) => T): (reply: Reply) => Ruling<T> {
  return (reply) => (reply.status === 200 ? { final: read(reply.body) } : undefined);
}
