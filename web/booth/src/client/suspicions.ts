import { times } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { shuffled } from "./timing.ts";

/** The most by which rounds stretch time-outs, so that recovery after an outage stays quick. */
const MAX_PATIENCE = 4;

/** What she has seen of the authorities. Failures last for a round; verified lies outlast it. */
export class Suspicions {
  readonly liedInMask = new Set<number>();
  readonly liedAsSealer = new Set<number>();
  readonly failedMask = new Set<number>();
  readonly failedAsSealer = new Set<number>();
  /** The factor on every time-out in this round. */
  patience = 1;
  private readonly all: number[];

  constructor(private readonly manifest: Manifest) {
    this.all = times(manifest.authorities.length, (i) => i + 1);
  }

  /** The authorities whose slots will not be fresh. */
  standby(): number[] {
    return this.all.filter((j) => this.liedInMask.has(j) || this.failedMask.has(j));
  }

  /** The authorities to ask for a mask; none if too many are on standby to make a ballot. */
  usable(): number[] {
    const standby = this.standby();
    if (standby.length > this.manifest.maxStandby) return [];
    return this.all.filter((j) => !standby.includes(j));
  }

  /** The sealers still worth trying, in random order. */
  sealers(): number[] {
    return shuffled(
      this.usable().filter((j) => !this.liedAsSealer.has(j) && !this.failedAsSealer.has(j)),
    );
  }

  newRound(): void {
    this.failedMask.clear();
    this.failedAsSealer.clear();
    this.patience = Math.min(2 * this.patience, MAX_PATIENCE);
    if (this.sealers().length === 0) {
      // The lies alone rule out casting. Her only hope is that a liar has been repaired.
      this.liedInMask.clear();
      this.liedAsSealer.clear();
    }
  }
}
