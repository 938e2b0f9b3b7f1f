// Reads a log from C2SP tiles, as replicas and mirrors serve them, and proves all that it returns.
import { type Bytes, check, equal, Reader } from "../protocol/bytes.ts";
import { leafHash, leftSize, nodeHash, type TreeHead } from "./merkle.ts";

const WIDTH = 256;

/** A file of the record, or undefined if this source does not give it. */
export type Files = (path: string) => Promise<Bytes | undefined>;

/** The C2SP path of a tile: number 1234 is x001/234. */
export function tilePath(level: number | "entries", index: number, width: number): string {
  const digits = String(index);
  const groups = digits.padStart(Math.ceil(digits.length / 3) * 3, "0");
  const path = groups.replace(/\d{3}(?=\d)/g, "x$&/");
  return `/tile/${level}/${path}${width < WIDTH ? `.p/${width}` : ""}`;
}

/** One source's log under a certified head. It throws Invalid if the source is wrong or lacking. */
export class TiledLog {
  private readonly tiles = new Map<string, Promise<Bytes>>();

  /** With `singly`, the source gives one entry by itself, as a replica does. A bundle is large. */
  constructor(
    readonly head: TreeHead,
    private readonly files: Files,
    private readonly singly = false,
  ) {}

  /** The root that the log had at this size. */
  rootAt(size: number): Promise<Bytes> {
    return this.provenHash(0, size);
  }

  async entry(position: number): Promise<Bytes> {
    const [bundle, leaf] = await Promise.all([
      this.singly
        ? this.files(`/entries/${position}/${position + 1}`)
        : this.tile("entries", Math.floor(position / WIDTH)),
      this.provenHash(position, position + 1),
    ]);
    check(bundle !== undefined, "an entry is missing");
    const input = new Reader(bundle);
    for (let i = 0; !this.singly && i < position % WIDTH; i++) input.raw(input.u16());
    const entry = input.raw(input.u16());
    check(equal(leafHash(entry), leaf), "an entry differs from its hash");
    return entry;
  }

  /** The hashes that lead from an entry to the head, lowest first. The caller checks them. */
  async path(position: number, start = 0, end = this.head.size): Promise<Bytes[]> {
    if (end - start === 1) return [];
    const middle = start + leftSize(end - start);
    return position < middle
      ? [...(await this.path(position, start, middle)), await this.hash(middle, end, [])]
      : [...(await this.path(position, middle, end)), await this.hash(start, middle, [])];
  }

  /**
   * Whether a checked path under a later head, of `end` entries, agrees with this log in every hash
   * whose entries are all here.
   */
  async agreesWith(position: number, path: Bytes[], end: number, start = 0): Promise<boolean> {
    const sibling = path.at(-1);
    if (sibling === undefined) return true;
    const middle = start + leftSize(end - start);
    const [from, to] = position < middle ? [middle, end] : [start, middle];
    if (to <= this.head.size && !equal(await this.provenHash(from, to), sibling)) return false;
    return position < middle
      ? this.agreesWith(position, path.slice(0, -1), middle, start)
      : this.agreesWith(position, path.slice(0, -1), end, middle);
  }

  /** The head's root is made of the same stored hashes as the range's, which proves them. */
  private async provenHash(start: number, end: number): Promise<Bytes> {
    check(0 <= start && start < end && end <= this.head.size, "the range is past the head");
    const whole = await this.hash(0, this.head.size, [start, end]);
    check(equal(whole, this.head.root), "the tiles do not give the head's root");
    return this.hash(start, end, []);
  }

  /** From the largest stored hashes that no cut runs through. */
  private async hash(start: number, end: number, cuts: number[]): Promise<Bytes> {
    const size = end - start;
    const level = [1, WIDTH, WIDTH ** 2, WIDTH ** 3, WIDTH ** 4].indexOf(size);
    if (level >= 0 && !cuts.some((cut) => start < cut && cut < end)) {
      const index = start / size;
      const tile = await this.tile(level, Math.floor(index / WIDTH));
      return new Reader(tile.subarray(32 * (index % WIDTH))).bytes32();
    }
    const middle = start + leftSize(size);
    const halves = [this.hash(start, middle, cuts), this.hash(middle, end, cuts)] as const;
    return nodeHash(...(await Promise.all(halves)));
  }

  private tile(level: number | "entries", index: number): Promise<Bytes> {
    const count = Math.floor(this.head.size / WIDTH ** (level === "entries" ? 0 : level));
    const path = tilePath(level, index, count - index * WIDTH);
    const full = tilePath(level, index, WIDTH);
    const read = async () => {
      // A mirror deletes a partial tile once it has the full one.
      const bytes =
        (await this.files(path)) ?? (path === full ? undefined : await this.files(full));
      check(bytes !== undefined, "a tile is missing");
      return bytes;
    };
    const tile = this.tiles.get(path) ?? read();
    this.tiles.set(path, tile);
    return tile;
  }
}
