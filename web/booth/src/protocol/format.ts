// Where the versions differ for a reader of the manifest and the log. It needs no curve.
import { check } from "./bytes.ts";
import { VERSION_3 } from "./escrow/format.ts";
import { VERSION_1, VERSION_2 } from "./standby/format.ts";

export interface Format {
  /** How a ballot carries an absent authority's share. It names the code that makes ballots. */
  readonly scheme: "standby" | "escrow";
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

export function formatOf(version: number): Format {
  const format = [VERSION_1, VERSION_2, VERSION_3][version - 1];
  check(format !== undefined, "another version");
  return format;
}
