// All that differs between versions of the ballot protocol. The rest of the verifier sees only this.
import type { Bytes, Reader } from "./bytes.ts";
import type { Equation } from "./equations.ts";

/** A ballot that decodes. It is valid only if all its equations hold. */
export type Ballot = { member: number; equations: Equation[] };

/** `Sums` is plain data, which can pass between processes. */
export interface Protocol<Read extends Ballot = Ballot, Sums = unknown> {
  readonly ballotTag: number;
  readonly openingTag: number;
  /** The roots of the record's standby tables, if it has any. */
  readonly tableRoots: Bytes[];
  /** `listed` is its member's entry in the roll, and then in each table. */
  readBallot(bytes: Bytes, listed: Bytes): Read;
  sum(ballots: Read[]): Sums;
  newTally(): Tally<Sums>;
}

export interface Tally<Sums = unknown> {
  /** In a valid log, all sums come before the first opening. */
  add(sums: Sums): void;
  /**
   * Reads an opening from after its head up to its signature. The function that it returns takes the
   * opening if it is right for `head`, the close head's bytes, and says whether it was.
   */
  readOpening(r: Reader, j: number): (head: Bytes) => boolean;
  /** Null while there are too few right openings. */
  counts(help: Help): Counts | NoResult | null;
}

export type Help = {
  /** Results from anywhere, as parsed JSON. None is trusted. */
  hints: unknown[];
  /** Told of a search's steps so far, and of the most that it can take. */
  progress?: (steps: number, most: number) => void;
};

export type GroupCounts = {
  sections: number[];
  turnout: { ballots: number; weight: number; cast: number[] };
  yes: number[];
};

export type Counts = {
  yes: number[];
  /** For each question, the weight of the ballots that hold it. */
  cast: number[];
  /** Whether the ballots fall short of a quorum in weight. */
  tooLight: boolean;
  used: number[];
  groups?: GroupCounts[];
};

/** The openings fix the counts, and this verifier could not find them. */
export type NoResult = { noResult: string };
