import type { Format } from "../format.ts";

export const VERSION_3: Format = {
  scheme: "escrow",
  ballotTag: 0x07,
  openingTag: 0x08,
  contributionBytes: 32 + 64,
  hasTerms: true,
  maxAbsent: (authorities, threshold) => Math.min(threshold - 1, authorities - threshold),
  countLimit: (_, totalWeight) => totalWeight,
};
