import type { Format } from "../format.ts";

export const VERSION_2: Format = {
  scheme: "standby",
  ballotTag: 0x01,
  openingTag: 0x03,
  contributionBytes: 32,
  hasTerms: true,
  maxAbsent: (authorities, threshold) => Math.min(threshold - 1, authorities - threshold),
  countLimit: (rollSize) => rollSize,
};

export const VERSION_1: Format = {
  ...VERSION_2,
  hasTerms: false,
  maxAbsent: (_, threshold) => threshold - 1,
};
