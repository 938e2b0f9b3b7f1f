// Paper ballots (spec/paper.md): the two files beside the record, and the result that they give.

import { isDeepStrictEqual } from "node:util";
import { sha256 } from "@noble/hashes/sha2.js";
import { signed } from "../algebra.ts";
import { type Bytes, type Element, equal, nth, Reader, times } from "../bytes.ts";
import { LAST_CLOSE_MS } from "../definition.ts";
import { demandAll, evaluate } from "../equations.ts";
import { demand } from "../fault.ts";
import type { Head } from "../head.ts";
import type { Election } from "../manifest.ts";
import type { Counts } from "../protocol.ts";
import { answersOf, decide, type Rule } from "../questions.ts";
import { mergeSections } from "./groups.ts";
import { type Band, type Layout, readLayout, total } from "./layout.ts";
import { Parameters } from "./parameters.ts";

const [COUNTS_TAG, ENVELOPES_TAG, DEPUTYS_TAG] = [0x17, 0x18, 0x19];

/** What the log says. `mayUsePaper` holds for an index that is active and has no ballot. */
export type Online = Counts & {
  ballots: number;
  close: Head;
  mayUsePaper(index: number): boolean;
  envelopeKey(letter: number, owner: number): Element;
};

type Votes = { valid: number; counts: number[] };

export function addPaper(election: Election, online: Online, file: Bytes, envelopes: Bytes) {
  const { rules, quorum, paperVoting, id } = election;
  demand(paperVoting, "the election takes no paper ballots");
  const layout = { ...readLayout(election), minimum: paperVoting.minimum };
  const body = file.subarray(0, -64);
  const signature = new Reader(file.subarray(body.length)).signature("the paper counts");
  const r = new Reader(body);
  const tag = r.header();
  const byDeputy = paperVoting.version > 1 && tag === DEPUTYS_TAG;
  demand(byDeputy || tag === COUNTS_TAG, "the paper counts have another format's tag");
  const signer = byDeputy ? readDeputy(election, r) : paperVoting.key;
  demand(
    evaluate(signed(signature, signer, "paper-counts", id, body)).is0(),
    "the paper officer's signature is wrong",
  );
  demand(r.u64("the time") <= LAST_CLOSE_MS, "the time is past the year 9999");
  demand(
    r.u64("the size") === BigInt(online.close.size) &&
      equal(r.bytes(32, "the root"), online.close.root),
    "the paper counts are for another log",
  );
  demand(equal(r.bytes(32, "a hash"), sha256(envelopes)), "the list of envelopes is another");
  const ballots = ballotsByBand(election, layout, online, envelopes);
  const stated = times(r.number(2, "the bands"), () => [
    r.number(2, "a band"),
    r.number(4, "its ballots"),
  ]);
  demand(
    isDeepStrictEqual(
      stated,
      [...ballots.entries()].filter(([, count]) => count > 0),
    ),
    "the numbers of ballots are not those of the envelopes",
  );
  const bands = layout.bands
    .map((band, k) => ({ ...band, ballots: nth(ballots, k) }))
    .filter((band) => band.ballots > 0);
  const groups = bands.length === 0 ? [] : mergeSections(layout, ballots);
  r.number(2, "the number of groups", groups.length, groups.length);
  const counted = groups.map((sections) => readGroup(r, rules, layout, sections, bands));
  r.end("the paper counts");

  const weight = total(bands.map((band) => band.ballots * band.weight));
  const onlineWeight = online.groups
    ? total(online.groups.map((g) => g.turnout.weight))
    : online.ballots;
  const quorate =
    online.ballots + total(ballots) >= quorum && onlineWeight + weight >= layout.quorum;
  const answers = counted.map((group) => group.flatMap(({ counts }) => counts));
  const valid = rules.map((_, q) => total(counted.map((group) => nth(group, q).valid)));
  const posted = byQuestion(layout, bands, (band) => band.ballots * band.weight);
  const totals = decide(
    rules,
    online.yes.map((count, a) => count + total(answers.map((own) => nth(own, a)))),
    online.cast.map((cast, q) => cast + nth(valid, q)),
    quorate,
  ).map((figures, q) => {
    const spoilt = nth(posted, q) - nth(valid, q);
    return { ...figures, ...(spoilt > 0 && { spoilt }) };
  });
  const withheld = withheldQuestions(layout, bands);
  const questions = decide(rules, online.yes, online.cast, quorate).map((alone, q) =>
    withheld.includes(q + 1) ? { ...alone, decisions: nth(totals, q).decisions } : nth(totals, q),
  );
  return { questions, paper: { verified: false, ballots: total(ballots), weight, withheld } };
}

function readDeputy({ id, authorities, n, t }: Election, r: Reader): Element {
  let j = 0;
  const keys = times(t, () => {
    j = r.number(1, "the next authority", j + 1, n);
    const key = r.key("the deputy's key");
    const terms = signed(
      r.signature("an appointment"),
      nth(authorities, j - 1),
      "appointment",
      id,
      key.bytes,
    );
    demand(evaluate(terms).is0(), `authority ${j} has not appointed the deputy`);
    return key;
  });
  demand(
    keys.every(({ bytes }) => equal(bytes, nth(keys, 0).bytes)),
    "the appointments name several deputies",
  );
  return nth(keys, 0);
}

/** So many signatures are checked at once. */
const BATCH = 512;

function readSignatures({ id }: Election, online: Online, r: Reader, owners: number[]): void {
  for (let from = 0; from < owners.length; from += BATCH) {
    demandAll(
      owners.slice(from, from + BATCH).map((owner) => {
        const index = r.bytes(4, "a letter's index");
        const key = online.envelopeKey(new Reader(index).number(4, "a letter's index"), owner);
        const terms = signed(r.signature("an envelope"), key, "signed-envelope", id, index);
        return { terms, cause: `envelope ${owner} is not signed by her letter`, entry: 0 };
      }),
    );
  }
}

function ballotsByBand(
  election: Election,
  layout: Layout,
  online: Online,
  envelopes: Bytes,
): number[] {
  const { n, t, A, rules } = election;
  const parameters = new Parameters(n, t, A, rules, layout);
  const ballots = layout.bands.map(() => 0);
  const r = new Reader(envelopes);
  demand(r.header() === ENVELOPES_TAG, "the envelopes have another format's tag");
  const owners: number[] = [];
  let index = -1;
  for (let left = r.number(4, "the number of envelopes"); left > 0; left--) {
    index = r.number(4, "the next envelope", index + 1);
    demand(online.mayUsePaper(index), `envelope ${index} has voted online, or is not active`);
    owners.push(index);
    const band = parameters.bandOf(index);
    ballots[band] = nth(ballots, band) + 1;
  }
  if (election.paperVoting?.version === 2) readSignatures(election, online, r, owners);
  r.end("the envelopes");
  return ballots;
}

type Posted = Band & { ballots: number };

/** For each question, a figure added over the bands that hold it. */
function byQuestion(
  { papers, sections }: Layout,
  bands: Posted[],
  figure: (band: Posted) => number,
) {
  return papers.flatMap((questions, paper) => {
    const holding = bands.filter(({ section }) => nth(sections, section).includes(paper));
    return Array<number>(questions).fill(total(holding.map(figure)));
  });
}

function readGroup(
  r: Reader,
  rules: Rule[],
  layout: Layout,
  sections: number[],
  all: Posted[],
): Votes[] {
  const named = times(r.number(2, "a group's sections"), () => r.number(2, "a section"));
  demand(isDeepStrictEqual(named, sections), "a group is not the rule's");
  const bands = all.filter(({ section }) => sections.includes(section));
  const cast = byQuestion(layout, bands, (band) => band.ballots * band.weight);
  return rules.map((rule, q) => {
    const valid = Number(r.u64("the valid weight"));
    const counts = times(answersOf(rule), () => (valid === 0 ? 0 : Number(r.u64("a count"))));
    demand(
      valid <= nth(cast, q) && keepsBounds(rule, { valid, counts }),
      `the envelopes cannot give the counts of question ${q + 1}`,
    );
    return { valid, counts };
  });
}

function keepsBounds(rule: Rule, { valid, counts }: Votes): boolean {
  const figures = nth(decide([rule], counts, [valid], true), 0);
  const voting = valid - figures.abstain;
  const inRange = (count: number) => 0 <= count && count <= voting;
  if (counts.some((count) => count > valid) || figures.abstain < 0) return false;
  if ("table" in figures) return figures.table.flat().every(inRange);
  const marks = total(figures.votes);
  return figures.votes.every(inRange) && voting <= marks && marks <= voting * rule.k;
}

/** Their numbers count from 1. */
function withheldQuestions(layout: Layout, bands: Posted[]): number[] {
  const thin = [...new Set(bands.map(({ weight }) => weight))].flatMap((weight) => {
    const alike = bands.filter((band) => band.weight === weight && !band.isPublic);
    return byQuestion(layout, alike, (band) => band.ballots).flatMap((count, q) =>
      0 < count && count < layout.minimum ? [q + 1] : [],
    );
  });
  return [...new Set(thin)].sort((a, b) => a - b);
}
