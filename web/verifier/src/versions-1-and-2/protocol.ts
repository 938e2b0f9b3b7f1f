// Versions 1 and 2: their limits, and their part of the manifest.
import { type Bytes, MAX_ENTRY_BYTES, type Reader, Tag, times } from "../bytes.ts";
import type { Definition } from "../definition.ts";
import { demand } from "../fault.ts";
import type { Protocol } from "../protocol.ts";
import { Questions } from "../questions.ts";
import { type Read, readBallot } from "./ballot.ts";
import { Parameters } from "./parameters.ts";
import { type Sums, sumBallots, TallyOfNumbers } from "./tally.ts";

/** `r` is at the end of the roll's root in the manifest. */
export function readProtocol(definition: Definition, id: Bytes, r: Reader): Protocol<Read, Sums> {
  const { n, t, A, rollSize } = definition;
  const questions = new Questions(definition.rules);
  demand(A <= questions.N, "a lane holds more answers than there are");
  const ballotBytes = 391 + n * (113 + 32 * Math.ceil(questions.N / A)) + 32 * questions.F;
  demand(ballotBytes <= MAX_ENTRY_BYTES, "a ballot would be too long");
  const parameters = new Parameters(n, t, questions, A, rollSize);
  demand(A * parameters.b <= 252, "a lane holds too many answers");
  const election = { ...definition, id, parameters };
  return {
    ballotTag: Tag.ballotVersion2,
    openingTag: Tag.openingVersion2,
    tableRoots: times(n, () => r.bytes(32, "a table's root")),
    readBallot: (bytes, listed) => readBallot(bytes, election, listed),
    sum: (ballots) => sumBallots(parameters, ballots),
    newTally: () => new TallyOfNumbers(parameters),
  };
}
