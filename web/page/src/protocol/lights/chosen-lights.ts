import { at } from "../bytes.ts";
import { type Light, waitOf } from "./light.ts";

/** A proven wait of more milliseconds is a backlog. */
const BACKLOG = 1000;

type Figure = (light: Light) => number;

/** The greatest figure that so many lights reach. */
export const greatest = (lights: readonly Light[], count: number, figure: Figure) =>
  at(
    lights.map(figure).sort((a, b) => b - a),
    count - 1,
  );

/** One light of each of at least t authorities, and what follows from them together. */
export class ChosenLights {
  readonly provenWait: number;
  /** A proven figure is the greatest that so many of the lights reach. */
  private readonly provers: number;
  private readonly out: number[];
  /** The wait against which others are far longer. Some authority that is not out has no more. */
  private readonly fairWait: number;

  constructor(
    readonly lights: readonly Light[],
    private readonly threshold: number,
    /** A wait is far longer than another when it is over twice that, and this much more. */
    private readonly slack: number,
  ) {
    const named = lights
      .flatMap(({ silent }) => silent)
      .filter((j) => this.isAgreed(({ silent }) => silent.includes(j)));
    // With only t left, the t-th greatest wait would be the shortest, and all would go there.
    const gone = new Set(named.filter((j) => !this.of(j))).size;
    this.provers = Math.max(1, threshold - Math.ceil(gone / 2));
    this.provenWait = this.proven(waitOf);
    const waits = lights.filter(({ authority }) => !named.includes(authority)).map(waitOf);
    // If all who have a light are named, the names tell her nothing.
    const allNamed = waits.length === 0;
    // In a backlog every sealer is needed, so then none that has a light is out.
    this.out = allNamed ? [] : named.filter((j) => this.provenWait <= BACKLOG || !this.of(j));
    this.fairWait = allNamed ? this.provenWait : Math.max(Math.min(...waits), this.provenWait);
  }

  of(authority: number): Light | undefined {
    return this.lights.find((light) => light.authority === authority);
  }

  isOut(authority: number): boolean {
    return this.out.includes(authority);
  }

  isUsable(authority: number): boolean {
    const light = this.of(authority);
    return !this.isOut(authority) && (!light || waitOf(light) <= 2 * this.fairWait + this.slack);
  }

  /** Whether it holds for t of them. */
  isAgreed(holds: (light: Light) => boolean): boolean {
    return this.lights.filter(holds).length >= this.threshold;
  }

  proven(figure: Figure): number {
    return greatest(this.lights, this.provers, figure);
  }

  agreed(figure: Figure): number {
    return greatest(this.lights, this.threshold, figure);
  }
}
