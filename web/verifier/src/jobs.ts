// The costly checks, as jobs that need nothing but their own bytes and can run on any core.
import { type Bytes, Reader } from "./bytes.ts";
import { demandAll, type EntryEquation } from "./equations.ts";
import { atEntry, Fault } from "./fault.ts";
import { leafHash, root } from "./files.ts";
import type { Election } from "./manifest.ts";
import type { Ballot } from "./protocol.ts";

/** A ballot, with what the roll and then each table hold for the member that it names. */
export type Posted = { position: number; entry: Bytes; listed: Bytes };

/** A fault as plain data, which can pass between processes. */
export type Finding = { cause: string; entry: number | null };

function finding(work: () => void): Finding | null {
  try {
    work();
    return null;
  } catch (fault) {
    if (!(fault instanceof Fault)) throw fault;
    return { cause: fault.message, entry: fault.entry };
  }
}

/** Checks each ballot by itself, and adds them up. The sums are of use only without a fault. */
function ballots({ protocol }: Election, posted: Posted[]) {
  const read: Ballot[] = [];
  const equations: EntryEquation[] = [];
  const unreadable = finding(() => {
    for (const { position, entry, listed } of posted) {
      const ballot = atEntry(position, () => protocol.readBallot(entry, listed));
      read.push(ballot);
      for (const equation of ballot.equations) equations.push({ ...equation, entry: position });
    }
  });
  return {
    // A false equation is from an earlier entry than an unreadable one.
    fault: finding(() => demandAll(equations)) ?? unreadable,
    members: read.map(({ member }) => member),
    sums: protocol.sum(read),
  };
}

/** The root of a stretch of the roll or a table. `firstKey` is its first index, if it is the roll's. */
function stretch(_: Election, { bytes, firstKey }: { bytes: Bytes; firstKey: number | null }) {
  const entry = (i: number) => bytes.subarray(32 * i, 32 * (i + 1));
  const count = bytes.length / 32;
  const fault = finding(() => {
    for (let i = 0; firstKey !== null && i < count; i++) {
      new Reader(entry(i)).key(`roll key ${firstKey + i}`);
    }
  });
  return { fault, root: root((i) => leafHash(entry(i)), 0, count) };
}

export const JOBS = { ballots, stretch };

export type JobName = keyof typeof JOBS;
export type Input<Name extends JobName> = Parameters<(typeof JOBS)[Name]>[1];
export type Output<Name extends JobName> = ReturnType<(typeof JOBS)[Name]>;

export function runJob<Name extends JobName>(election: Election, name: Name, input: Input<Name>) {
  return JOBS[name](election, input as never) as Output<Name>;
}
