import { times } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { SILENCE_STANDS } from "./session-timing.ts";
import { shuffled } from "./timing.ts";

/** The most by which rounds stretch time-outs, so that recovery after an outage stays quick. */
const MAX_PATIENCE = 4;

/** What she has seen of the authorities. Failures last for a round; verified lies outlast it. */
export class Suspicions {
  readonly liedInMask = new Set<number>();
  readonly liedAsSealer = new Set<number>();
  readonly failedAsSealer = new Set<number>();
  /** Ends the round: no sealer can make up for the masks that she lacks. */
  tooFewMasks = false;
  /** Rounds so far, from 0. */
  round = 0;
  /** The authorities that her latest try found reported, or got no mask from. */
  doubtful: number[] = [];
  private readonly maskFailedAt = new Map<number, number>();

  /** `first` is a sealer that she has a connection to already. It was picked at random too. */
  constructor(
    private readonly manifest: Manifest,
    private readonly first: number | undefined,
  ) {}

  /** The factor on every time-out in this round. */
  get patience(): number {
    return Math.min(2 ** this.round, MAX_PATIENCE);
  }

  /** She asked an authority herself, at all its servers, and got no mask. */
  maskFailed(authority: number): void {
    this.maskFailedAt.set(authority, Date.now());
  }

  /** The authorities that failed her so recently that she need not ask them again. */
  justSilent(): number[] {
    const recent = ([, time]: [number, number]) => Math.abs(Date.now() - time) <= SILENCE_STANDS;
    return [...this.maskFailedAt].filter(recent).map(([j]) => j);
  }

  /** The sealers still worth trying, in random order. Empty when the round is over. */
  sealers(): number[] {
    const { authorities, maxStandby } = this.manifest;
    if (this.tooFewMasks || this.liedInMask.size > maxStandby) return [];
    const unfit = [this.liedInMask, this.liedAsSealer, this.failedAsSealer];
    // One that gave her no mask may have come back since, but it is the last that she tries.
    const rank = (j: number) => (this.doubtful.includes(j) ? 2 : j === this.first ? 0 : 1);
    return shuffled(times(authorities.length, (i) => i + 1))
      .filter((j) => !unfit.some((set) => set.has(j)))
      .sort((a, b) => rank(a) - rank(b));
  }

  newRound(): void {
    this.maskFailedAt.clear();
    this.failedAsSealer.clear();
    this.tooFewMasks = false;
    this.round++;
    if (this.sealers().length === 0) {
      // The lies alone rule out casting. Her only hope is that a liar has been repaired.
      this.liedInMask.clear();
      this.liedAsSealer.clear();
    }
  }
}
