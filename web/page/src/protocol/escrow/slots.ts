// A ballot's slots, and its shares as they are written.
import { at, type Bytes, concat, type Reader, times, u8 } from "../bytes.ts";
import type { FreshSlot } from "../fresh-slot.ts";
import { encodeScalars, type Point, readPoint, readScalars, type Scalar } from "../group.ts";
import type { Manifest } from "../manifest.ts";
import { combine, lagrange } from "../sharing.ts";

const ESCROW = 0x04;

/** Each list has an item for each lane. */
export interface Shares {
  /** y_j for each fresh slot. An anchor's is zero. */
  readonly y: Scalar[][];
  /** Empty without escrow slots. */
  readonly eph: Point[];
  /** Enc_j for each escrow slot. */
  readonly enc: Point[][];
}

export class Slots {
  /** Both ascending. */
  readonly fresh: FreshSlot[];
  readonly escrow: number[];
  private readonly all: (FreshSlot | undefined)[];
  private readonly anchors: FreshSlot[];

  /** Every authority with no mask in `masks` gets an escrow slot. */
  constructor(
    manifest: Manifest,
    private readonly lanes: number,
    masks: Map<number, FreshSlot>,
  ) {
    this.all = manifest.authorities.map((_, i) => masks.get(i + 1));
    this.fresh = this.all.flatMap((slot) => slot ?? []);
    this.escrow = this.all.flatMap((slot, i) => (slot ? [] : i + 1));
    this.anchors = this.fresh.slice(0, manifest.threshold - 1);
    if (this.escrow.length > manifest.maxAbsent) throw new Error("too few slots are fresh");
  }

  get hasEscrow(): boolean {
    return this.escrow.length > 0;
  }

  bare(): Bytes {
    return concat(...this.all.map((slot) => slot?.bare ?? u8(ESCROW)));
  }

  signed(): Bytes {
    return concat(...this.all.flatMap((slot) => (slot ? [slot.bare, slot.signature] : u8(ESCROW))));
  }

  /** Through(constant, m)(j): authority j's share, of the sharing that cancels the anchors' masks. */
  through(constant: Scalar[], j: number): Scalar[] {
    const nodes = [0, ...this.anchors.map(({ authority }) => authority)];
    const values = [constant, ...this.anchors.map(({ mask }) => mask.map((m) => -m))];
    return combine(
      nodes.map((node) => lagrange(nodes, node, j)),
      values,
    );
  }

  /** The scalars with which `shares` begins. */
  written(y: Scalar[][]): Bytes {
    return encodeScalars(...y.slice(this.anchors.length).flat());
  }

  readShares(input: Reader, readCiphertext = readPoint): Shares {
    const { lanes, anchors } = this;
    const points = () => times(lanes, () => readCiphertext(input));
    return {
      y: this.fresh.map((_, i) =>
        i < anchors.length ? times(lanes, () => 0n) : readScalars(input, lanes),
      ),
      eph: this.hasEscrow ? points() : [],
      enc: this.escrow.map(points),
    };
  }

  /** The items of a list for all authorities that belong to fresh slots. */
  ofFresh(list: Scalar[]): Scalar[] {
    return this.fresh.map(({ authority }) => at(list, authority - 1));
  }

  ofEscrow(list: Scalar[]): Scalar[] {
    return this.escrow.map((j) => at(list, j - 1));
  }
}
