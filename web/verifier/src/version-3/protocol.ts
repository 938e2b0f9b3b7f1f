// Specification, section 3: escrow keys, which are version 3's part of the manifest.
import { signed } from "../algebra.ts";
import { type Bytes, hex, type Point, type Reader, Tag, times, u8 } from "../bytes.ts";
import type { Definition } from "../definition.ts";
import { evaluate } from "../equations.ts";
import { demand } from "../fault.ts";
import type { Protocol } from "../protocol.ts";
import { type Read, readBallot } from "./ballot.ts";
import { readLayout } from "./layout.ts";
import { Parameters } from "./parameters.ts";
import { BandSums, type Sums } from "./sums.ts";
import { TallyOfPoints } from "./tally.ts";

/** `r` is at the end of the roll's root in the manifest. */
export function readProtocol(definition: Definition, id: Bytes, r: Reader): Protocol<Read, Sums> {
  const { n, t, A, rules, authorities, members, spares } = definition;
  const parameters = new Parameters(n, t, A, rules, readLayout(definition));
  const escrowKeys = readEscrowKeys(r, definition);
  const context = { id, voters: members + spares, authorities, escrowKeys, parameters };
  return {
    ballotTag: Tag.ballot,
    openingTag: Tag.opening,
    tableRoots: [],
    readBallot: (bytes, listed) => readBallot(bytes, context, listed),
    sum(ballots) {
      const sums = new BandSums();
      for (const ballot of ballots) sums.addBallot(ballot);
      return sums.encoded();
    },
    newTally: () => new TallyOfPoints(context, definition.layoutTerm !== undefined),
  };
}

function readEscrowKeys(r: Reader, { n, hash }: Definition): Point[] {
  const keys = times(n, (k) => {
    const name = `authority ${k + 1}'s escrow key`;
    const key = r.key(name);
    const proof = r.signature(`the proof of ${name}`);
    const terms = signed(proof, key, "escrow-key-proof", hash, u8(k + 1));
    demand(evaluate(terms).is0(), `the proof of ${name} is wrong`);
    return key;
  });
  demand(new Set(keys.map(({ bytes }) => hex(bytes))).size === n, "an escrow key appears twice");
  return keys.map(({ point }) => point);
}
