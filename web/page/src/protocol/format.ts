// Where the versions differ for a reader of the manifest and the log. It needs no curve.
import { check } from "./bytes.ts";

export interface Format {
  /** Whether members can begin ballots. Those of versions 1 and 2 leak, and are only read or sent on. */
  readonly isCurrent: boolean;
  readonly ballotTag: number;
  readonly openingTag: number;
  /** The size of what each authority adds to the manifest: its table's root, or its escrow key. */
  readonly contributionBytes: number;
  /** Whether the definition ends with terms, and the deadline can be extended. */
  readonly hasTerms: boolean;
  /** h: how many slots may be other than fresh. */
  maxAbsent(authorities: number, threshold: number): number;
  /** A number that no count can pass. */
  countLimit(rollSize: number, totalWeight: number): number;
}

const VERSION_3: Format = {
  isCurrent: true,
  ballotTag: 0x07,
  openingTag: 0x08,
  contributionBytes: 32 + 64,
  hasTerms: true,
  maxAbsent: (authorities, threshold) => Math.min(threshold - 1, authorities - threshold),
  countLimit: (_, totalWeight) => totalWeight,
};

const VERSION_2: Format = {
  ...VERSION_3,
  isCurrent: false,
  ballotTag: 0x01,
  openingTag: 0x03,
  contributionBytes: 32,
  countLimit: (rollSize) => rollSize,
};

const VERSION_1: Format = {
  ...VERSION_2,
  hasTerms: false,
  maxAbsent: (_, threshold) => threshold - 1,
};

export function formatOf(version: number): Format {
  const format = [VERSION_1, VERSION_2, VERSION_3][version - 1];
  check(format !== undefined, "another version");
  return format;
}
