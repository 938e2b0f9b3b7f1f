// What a member asks of the board. A certified entry is proof by itself; a replica's own word
// counts only once f + 1 have given it. An honest one says "not yet" only after a quorum has shown
// it to be up to date.
import { type Bytes, check, equal, Reader, Tag } from "../protocol/bytes.ts";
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

export type Verdict =
  | { readonly kind: "receipt" | "already-voted"; readonly logged: Logged }
  | { readonly kind: "closed" | "invalid" };

const TILE_WIDTH = 256;

export class Board {
  constructor(
    readonly manifest: Manifest,
    readonly network: Network,
  ) {}

  /** Posts these same bytes until the verdict is final. */
  post(member: number, ballot: Bytes): Promise<Verdict> {
    const closed = this.closedBy();
    const invalid = this.vouched<Verdict>({ kind: "invalid" });
    const judge = ({ status, body }: Reply): Ruling<Verdict> => {
      if (status === 200) return { final: { kind: "receipt", logged: this.logged(ballot, body) } };
      if (status === 409) {
        const logged = this.ballotOf(member, body);
        return {
          final: { kind: equal(logged.entry, ballot) ? "receipt" : "already-voted", logged },
        };
      }
      if (status === 410) return closed(body);
      return [400, 413, 422].includes(status) ? invalid() : "useless";
    };
    return this.settle({ path: "/ballots", body: ballot, member, judge });
  }

  /** Already voted, closed, or "none" for no ballot yet; undefined if nothing is proven just now. */
  lookUp(member: number): Promise<Verdict | "none" | undefined> {
    const closed = this.closedBy();
    const none = this.vouched<"none">("none");
    const judge = ({ status, body }: Reply): Ruling<Verdict | "none"> => {
      if (status === 200) {
        return { final: { kind: "already-voted", logged: this.ballotOf(member, body) } };
      }
      if (status === 410) return closed(body);
      return status === 404 ? none() : "useless";
    };
    return this.tryOnce({ path: `/members/${member}`, member, judge });
  }

  /** Her table entries, from the first replica whose reply `take` accepts. */
  standby<T>(member: number, authorities: number[], take: (proofs: Bytes) => T): Promise<T> {
    return this.settle({ path: `/standby/${member}/${authorities}`, member, judge: ok(take) });
  }

  /** The close entry; "open" if f + 1 replicas have none; undefined if too few answer. */
  close(): Promise<Logged | "open" | undefined> {
    const open = this.vouched<"open">("open");
    const found = ok((body) => this.closeEntry(body));
    const judge = (reply: Reply) => (reply.status === 404 ? open() : found(reply));
    return this.tryOnce<Logged | "open">({ path: "/close", judge });
  }

  /** Some replica's latest certified head. */
  head(): Promise<TreeHead | undefined> {
    const judge = ok((body) => certifiedHead(this.manifest, signedText(body)));
    return this.tryOnce({ path: "/checkpoint", judge });
  }

  /** Whether some replica holds, at the receipt's position, the leaf that the receipt proves. */
  async holds(receipt: Receipt): Promise<boolean> {
    const tile = Math.floor(receipt.position / TILE_WIDTH);
    const width = Math.min(TILE_WIDTH, receipt.head.size - tile * TILE_WIDTH);
    const judge = ok((body) => {
      const leaf = splitHashes(body)[receipt.position % TILE_WIDTH];
      check(leaf !== undefined, "the tile is too short");
      checkLeaf(receipt, leaf);
      return true;
    });
    return (await this.tryOnce({ path: tilePath(tile, width), judge })) ?? false;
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

  private closeEntry(body: Bytes): Logged {
    const logged = this.proven(body);
    Reader.of(Tag.close, logged.entry);
    return logged;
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

/** The C2SP path of a tile of leaf hashes: tile 1234 is x001/234. */
export function tilePath(index: number, width: number): string {
  const digits = String(index);
  const groups = digits.padStart(Math.ceil(digits.length / 3) * 3, "0");
  const path = groups.replace(/\d{3}(?=\d)/g, "x$&/");
  return `/tile/0/${path}${width < TILE_WIDTH ? `.p/${width}` : ""}`;
}
