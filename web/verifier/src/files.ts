// The public record: the Merkle tree, the roll and tables, and tiles.
import { hash } from "node:crypto";
import { readFileSync } from "node:fs";
import { type Bytes, equal, join, nth, Reader, times, u8 } from "./bytes.ts";
import { atEntry, demand } from "./fault.ts";
import type { Head } from "./head.ts";
import type { Place } from "./period.ts";

export const TILE_WIDTH = 256;

const sha256 = (bytes: Bytes): Bytes => hash("sha256", bytes, "buffer");

export const leafHash = (entry: Bytes): Bytes => sha256(join(u8(0), entry));
export const nodeHash = (left: Bytes, right: Bytes): Bytes => sha256(join(u8(1), left, right));

/** The RFC 6962 root over the hashes from `start` up to `end`, of which there is at least one. */
export function root(hash: (index: number) => Bytes, start: number, end: number): Bytes {
  if (end - start === 1) return hash(start);
  const split = start + 2 ** (31 - Math.clz32(end - start - 1));
  return nodeHash(root(hash, start, split), root(hash, split, end));
}

export const rootOf = (hashes: Bytes[]) => root((k) => nth(hashes, k), 0, hashes.length);

export function tilePath(level: number | "entries", index: number, width: number): string {
  const digits = String(index);
  const padded = digits.padStart(Math.ceil(digits.length / 3) * 3, "0");
  const groups = padded.replace(/(\d{3})(?=\d)/g, "x$1/");
  return `tile/${level}/${groups}${width < TILE_WIDTH ? `.p/${width}` : ""}`;
}

/** The 32 bytes that the roll or a table holds for a member. */
export type MemberFile = (member: number) => Bytes;

export class Folder {
  constructor(private readonly path: string) {}

  read(name: string): Bytes {
    const bytes = this.find(name);
    demand(bytes, `${name} is missing`);
    return bytes;
  }

  /**
   * Yields each entry with a function for the root of the log up to and including it. Only a run to
   * the end shows that the entries and all the tiles belong to the head.
   */
  *entries(head: Head): Generator<{ entry: Bytes } & Place> {
    const bundleRoots: Bytes[] = [];
    // A bundle is a whole subtree, so the roots of bundles join as leaves do.
    const rootAt = (size: number) => {
      const whole = Math.floor((size - 1) / TILE_WIDTH);
      const last = this.row(0, whole, head).slice(0, size - whole * TILE_WIDTH);
      return rootOf([...bundleRoots.slice(0, whole), rootOf(last)]);
    };
    for (let first = 0; first < head.size; first += TILE_WIDTH) {
      const index = first / TILE_WIDTH;
      const width = Math.min(TILE_WIDTH, head.size - first);
      const entries = atEntry(first, () => this.tile("entries", index, width));
      const leaves = atEntry(first, () => this.tile(0, index, width));
      for (const [k, entry] of entries.entries()) {
        const position = first + k;
        demand(
          equal(leafHash(entry), nth(leaves, k)),
          "the entry and its hash tile differ",
          position,
        );
        yield { entry, position, rootAt };
      }
      bundleRoots.push(rootOf(leaves));
    }
    demand(equal(rootOf(bundleRoots), head.root), "the entries do not give the checkpoint's root");
    this.checkLevel(1, bundleRoots.slice(0, Math.floor(head.size / TILE_WIDTH)));
  }

  /** A leaf's hash, in a record whose tiles have been checked. */
  leaf(position: number, record: Head): Bytes {
    return nth(this.row(0, Math.floor(position / TILE_WIDTH), record), position % TILE_WIDTH);
  }

  /** The root of the first `size` entries, in a record whose tiles have been checked. */
  rootAt(size: number, record: Head): Bytes {
    const whole = Math.floor(size / TILE_WIDTH);
    const bundles = times(Math.ceil(whole / TILE_WIDTH), (k) => this.row(1, k, record)).flat();
    const rest = size % TILE_WIDTH;
    const last = rest === 0 ? [] : [rootOf(this.row(0, whole, record).slice(0, rest))];
    return rootOf([...bundles.slice(0, whole), ...last]);
  }

  private row(level: number, index: number, record: Head): Bytes[] {
    const hashes = Math.floor(record.size / TILE_WIDTH ** level);
    return this.tile(level, index, Math.min(TILE_WIDTH, hashes - index * TILE_WIDTH));
  }

  private checkLevel(level: number, hashes: Bytes[]): void {
    const above: Bytes[] = [];
    for (let index = 0; index * TILE_WIDTH < hashes.length; index++) {
      const expected = hashes.slice(index * TILE_WIDTH, (index + 1) * TILE_WIDTH);
      const same = equal(join(...this.tile(level, index, expected.length)), join(...expected));
      demand(same, `${tilePath(level, index, expected.length)} does not match the entries`);
      if (expected.length === TILE_WIDTH) above.push(rootOf(expected));
    }
    if (above.length > 0) this.checkLevel(level + 1, above);
  }

  /** A tile's items. The full tile stands in for a partial one that is gone. */
  private tile(level: number | "entries", index: number, width: number): Bytes[] {
    for (const stored of [width, TILE_WIDTH]) {
      const name = tilePath(level, index, stored);
      const bytes = this.find(name);
      if (!bytes) continue;
      const r = new Reader(bytes);
      const items = times(stored, () =>
        r.bytes(level === "entries" ? r.number(2, name) : 32, name),
      );
      r.end(name);
      return items.slice(0, width);
    }
    demand(false, `${tilePath(level, index, width)} is missing`);
  }

  find(name: string): Bytes | null {
    try {
      return readFileSync(`${this.path}/${name}`);
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === "ENOENT") return null;
      throw error;
    }
  }
}
