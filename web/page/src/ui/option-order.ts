import { shuffled } from "../client/random.ts";
import type { Manifest } from "../protocol/manifest.ts";

/** For each question, its options' indexes in the order in which one member sees them. */
export type Orders = number[][];

/** The draw stays on her device, and her ballot holds the answers in the definition's order. */
export const drawOrders = ({ layout, inRandomOrder }: Manifest): Orders =>
  layout.rules.map(({ options }, q) =>
    inRandomOrder.includes(q) ? shuffled([...options.keys()]) : [...options.keys()],
  );
