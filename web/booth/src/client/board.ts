// What a member asks of the board. A certified entry is proof by itself; a replica's own word
// counts only once f + 1 have given it. An honest one says "not yet" only after a quorum has shown
// it to be up to date.
import { type Bytes, check, equal, Reader, Tag } from "../protocol/bytes.ts";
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
import { type Inquiry, type Ruling, settle, tryOnce } from "./inquiry.ts";
import type { Network, Reply } from "./network.ts";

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

export class Board {
  constructor(
    readonly manifest: Manifest,
    readonly network: Network,
  ) {}

  /** Posts these same bytes until the verdict is final. */
  post(member: number, ballot: Bytes): Promise<Verdict> {
    const closed = this.closedBy();
    const invalid = this.vouched<Verdict>({ kind: "invalid" });
    const judge = (reply: Reply): Ruling<Verdict> => {
      const { status, body } = reply;
      const final = this.provenByPost(member, ballot, reply);
      if (final) return { final };
      if (status === 410) return closed(body);
      return [400, 413, 422].includes(status) ? invalid() : "useless";
    };
    return this.settle({ path: "/ballots", body: ballot, member, judge });
  }

  /** Already voted, closed, or "none" for no ballot yet; undefined if nothing is proven just now. */
  lookUp(member: number): Promise<Verdict | "none" | undefined> {
    const closed = this.closedBy();
    const none = this.vouched<"none">("none");
    const judge = (reply: Reply): Ruling<Verdict | "none"> => {
      const { status, body } = reply;
      const final = this.provenByLookUp(member, reply);
      if (final) return { final };
      if (status === 410) return closed(body);
      return status === 404 ? none() : "useless";
    };
    return this.tryOnce({ path: `/members/${member}`, member, judge });
  }

  /** The verdict that a reply to her post proves, whoever sent it. A false proof throws Invalid. */
  provenByPost(member: number, ballot: Bytes, { status, body }: Reply): Verdict | undefined {
    if (status === 200) return { kind: "receipt", logged: this.logged(ballot, body) };
    if (status === 403) return this.revocation(member, body);
    if (status !== 409) return undefined;
    const logged = this.ballotOf(member, body);
    return { kind: equal(logged.entry, ballot) ? "receipt" : "already-voted", logged };
  }

  /** The same for a look-up. */
  provenByLookUp(member: number, { status, body }: Reply): Verdict | undefined {
    if (status === 200) return { kind: "already-voted", logged: this.ballotOf(member, body) };
    return status === 403 ? this.revocation(member, body) : undefined;
  }

  /** Her table entries, from the first replica whose reply `take` accepts. */
  standby<T>(member: number, authorities: number[], take: (proofs: Bytes) => T): Promise<T> {
    return this.settle({ path: `/standby/${member}/${authorities}`, member, judge: ok(take) });
  }

  /** The close entry; "open" if f + 1 replicas have none; undefined if too few answer. */
  close(): Promise<Close | "open" | undefined> {
    const open = this.vouched<"open">("open");
    const found = ok((body) => this.closeEntry(body));
    const judge = (reply: Reply) => (reply.status === 404 ? open() : found(reply));
    return this.tryOnce<Close | "open">({ path: "/close", judge });
  }

  /** Some replica's latest certified head. */
  head(): Promise<TreeHead | undefined> {
    const judge = ok((body) => certifiedHead(this.manifest, signedText(body)));
    return this.tryOnce({ path: "/checkpoint", judge });
  }

  /** The latest deadline that is proven by one of f + 1 replicas, or else the manifest's. */
  async deadline(): Promise<number> {
    let latest = this.manifest.closes;
    const enough = this.vouched(undefined);
    const judge = ({ status, body }: Reply): Ruling<undefined> => {
      if (status === 200) latest = Math.max(latest, readExtension(this.proven(body).entry));
      return status === 200 || status === 404 ? enough() : "useless";
    };
    if (this.manifest.version > 1) await this.tryOnce({ path: "/extension", judge });
    return latest;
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
      if (status !== 200) return "useless";
      try {
        checkConsistency(older, newer, splitHashes(body));
        return { final: "consistent" };
      } catch {
        return conflict();
      }
    };
    const path = `/consistency/${older.size}/${newer.size}`;
    return (await this.tryOnce({ path, judge })) ?? "unproven";
  }

  private settle<T>(inquiry: Inquiry<T>) {
    return settle(this.manifest, this.network, inquiry);
  }

  private tryOnce<T>(inquiry: Inquiry<T>) {
    return tryOnce(this.manifest, this.network, inquiry);
  }

  /** Counts replicas that say the same, and makes it final at f + 1. */
  private vouched<T>(final: T): () => Ruling<T> {
    let count = 0;
    return () => (++count > this.manifest.faults ? { final } : "noted");
  }

  private closedBy(): (body: Bytes) => Ruling<Verdict> {
    const closed = this.vouched<Verdict>({ kind: "closed" });
    return (body) => {
      this.closeEntry(body);
      return closed();
    };
  }

  private closeEntry(body: Bytes): Close {
    const { entry, position } = this.proven(body);
    return readClose(this.manifest, entry, position);
  }

  private revocation(member: number, body: Bytes): Verdict {
    const { revoked, activates } = readAmendment(this.proven(body).entry);
    check(revoked === member, "the amendment does not revoke her code");
    return { kind: activates ? "replaced" : "withdrawn" };
  }

  private ballotOf(member: number, body: Bytes): Logged {
    const logged = this.proven(body);
    check(Reader.of(Tag.ballot, logged.entry).u32() === member, "another member's ballot");
    return logged;
  }

  private proven(body: Bytes): Logged {
    const input = new Reader(body);
    check(input.u8() === 1, "another version");
    return this.logged(input.raw(input.u16()), input.rest());
  }

  private logged(entry: Bytes, proofBytes: Bytes): Logged {
    const proof = signedText(proofBytes);
    const receipt = readReceipt(this.manifest, proof);
    checkLeaf(receipt, leafHash(entry));
    return { ...receipt, entry, proof };
  }
}

function ok<T>(read: (body: Bytes) => T): (reply: Reply) => Ruling<T> {
  return (reply) => (reply.status === 200 ? { final: read(reply.body) } : "useless");
}
