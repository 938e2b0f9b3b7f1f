// How voting ended and what was counted, as far as a browser can learn it. It does not recount.
import { bytesToHex } from "@noble/curves/utils.js";
import { check } from "../protocol/bytes.ts";
import { type Close, readOpener } from "../protocol/entries.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { isUniform, total as sumOf } from "../protocol/sections.ts";
import type { Board } from "./board.ts";
import { hasOpenedSums, isPossible } from "./figures.ts";
import { fetchJson, isCount, type Json, MAX_REPLY_BYTES, MIRROR, type Network } from "./network.ts";
import { areOpened } from "./opened-sums.ts";
import { PublicRecord } from "./record.ts";

/** Sections that were opened together. */
export interface Group {
  readonly sections: number[];
  readonly ballots: number;
  readonly yes: number[];
  readonly weights: { readonly total: number; readonly cast: number[] };
}

/** A count as an authority or a mirror publishes it. */
export interface Result {
  readonly ballots: number;
  /** Those on the roll at the close. */
  readonly members: number;
  /** After any extensions. A result that was stored by an earlier release has none. */
  readonly deadline: number | undefined;
  readonly yes: number[];
  /** The weight cast in all, and on each question. Without them, each is `ballots`. */
  readonly weights?: Group["weights"];
  /** Present with `weights`. */
  readonly groups?: Group[];
  readonly used: number[];
  readonly closeSize: number;
  /** In hex. */
  readonly closeRoot: string;
}

export interface Count {
  /** Present once t authorities, and so an honest one, publish the very same, or the mirror does. */
  readonly result: Result | undefined;
  /** How many authorities publish it: 0 for the mirror's. */
  readonly agreeing: number;
  /** Whether t authorities answered at all. If not, there may be a result that nobody shows. */
  readonly answered: boolean;
  /** Authorities that at least t say signed a wrong opening, and say have not opened. */
  readonly excluded: number[];
  readonly waitingFor: number[];
}

export interface Ending {
  /** Undefined if neither the replicas nor the mirror say. */
  readonly close: Close | "open" | undefined;
  readonly count: Count;
}

const NO_COUNT: Count = {
  result: undefined,
  agreeing: 0,
  answered: false,
  excluded: [],
  waitingFor: [],
};

const list = (value: unknown): unknown[] => (Array.isArray(value) ? value : []);

/** The most that one count takes in JSON. */
const COUNT_BYTES = 20;

/** Each section may be a group, with a count for each answer and paper, and a few more. */
const longestOutcome = ({ layout, sections: { sections, papers } }: Manifest) =>
  MAX_REPLY_BYTES + sections.length * (layout.answers + papers.length + 5) * COUNT_BYTES;

/** The mirror's figures are partly the host's word, so they yield to those of t authorities. */
export async function fetchEnding(board: Board): Promise<Ending> {
  const { manifest, network } = board;
  const record = new PublicRecord(manifest, network);
  const mirrored = await mirroredResult(manifest, network, record);
  const close = mirrored?.close ?? (await board.close()) ?? (await mirroredClose(record));
  if (close === "open") return { close, count: NO_COUNT };
  const outcomes = await Promise.all(
    manifest.authorities.map(({ counter }) => outcomeAt(board, counter)),
  );
  const count = countOf(manifest, outcomes.flat(), manifest.threshold);
  return { close, count: count.result ? count : (mirrored?.count() ?? count) };
}

/** A browser cannot pin a node's key, and another election's counter may have the same address. */
async function outcomeAt({ manifest, network }: Board, counter: string): Promise<Json[]> {
  const [status, outcome] = await Promise.all([
    fetchJson(network, counter, "/status"),
    fetchJson(network, counter, "/result", longestOutcome(manifest)),
  ]);
  return outcome && status?.election === manifest.idHex ? [outcome] : [];
}

/** What the mirror alone knows. It costs the nodes nothing, so it is asked when they are silent. */
export async function fetchMirroredEnding({ manifest, network }: Board): Promise<Ending> {
  const record = new PublicRecord(manifest, network);
  const mirrored = await mirroredResult(manifest, network, record);
  return {
    close: mirrored?.close ?? (await mirroredClose(record)),
    count: mirrored?.count() ?? NO_COUNT,
  };
}

const mirroredClose = async (record: PublicRecord) =>
  (await record.inMirror((log) => record.ending(log)))?.close;

/**
 * The host's result, which must be for the close in a certified log. `count` compares it with the
 * openings there, which is work that is spared while the authorities answer.
 */
async function mirroredResult(manifest: Manifest, network: Network, record: PublicRecord) {
  const outcome = await fetchJson(network, MIRROR, "/result", longestOutcome(manifest));
  const count = countOf(manifest, outcome ? [outcome] : [], 1);
  const { result } = count;
  if (result === undefined) return undefined;
  return record.inMirror(async (log) => {
    const ending = await record.ending(log);
    check(ending?.close.position === result.closeSize - 1, "the result is for another close");
    const openers = new Set(ending.openings.map((entry) => readOpener(manifest, entry)));
    check(openers.size >= manifest.threshold, "too few authorities have opened");
    check(bytesToHex(await log.rootAt(result.closeSize)) === result.closeRoot, "another history");
    const groups = result.groups ?? [{ sections: [0], yes: result.yes }];
    const holds = () =>
      !hasOpenedSums(manifest) ||
      areOpened(manifest, ending.openings, groups, result.used, count.excluded);
    return { close: ending.close, count: () => (holds() ? { ...count, agreeing: 0 } : undefined) };
  });
}

/** An election with sections gives the weight cast in each group of them, and on each paper there. */
function weightsOf({ sections }: Manifest, groups: unknown[]): Result["weights"] {
  const turnouts = groups.map((group) => ((group as Json | null)?.turnout ?? {}) as Json);
  const sum = (part: (turnout: Json) => unknown) =>
    turnouts.map(part).reduce((all: number, one) => all + (isCount(one) ? one : Number.NaN), 0);
  const total = sum(({ weight }) => weight);
  const cast = sections.papers.flatMap((questions, paper) => {
    const weight = sum((turnout) => list(turnout.cast)[paper]);
    return questions.map(() => weight);
  });
  return groups.length > 0 && [total, ...cast].every(isCount) ? { total, cast } : undefined;
}

/** The groups, if each is well formed and together they make the election's counts. Or else none. */
function groupsOf(manifest: Manifest, outcome: Json): Group[] {
  const listed = list(outcome.groups);
  const groups = listed.flatMap((group): Group[] => {
    const weights = weightsOf(manifest, [group]);
    if (!weights) return [];
    const { sections, turnout, yes } = group as Json;
    const ballots = (turnout as Json).ballots as number;
    return [{ sections: list(sections) as number[], ballots, yes: list(yes) as number[], weights }];
  });
  const isSection = (s: number) => isCount(s) && s < manifest.sections.sections.length;
  const isWellFormed = ({ sections, ballots, yes }: Group) =>
    sections.length > 0 &&
    sections.every(isSection) &&
    yes.length === manifest.layout.answers &&
    [ballots, ...yes].every(isCount);
  const isTheirSum = (count: unknown, answer: number) =>
    count === groups.reduce((sum, { yes }) => sum + (yes[answer] ?? 0), 0);
  return groups.every(isWellFormed) && list(outcome.yes).every(isTheirSum) ? groups : [];
}

function resultOf(manifest: Manifest, outcome: Json): Result[] {
  const { state, ballots, proceedings, yes, used, close_size, close_root } = outcome;
  if (state !== "final" || !isCount(ballots) || !isCount(close_size)) return [];
  const weights = weightsOf(manifest, list(outcome.groups));
  if (!weights && !isUniform(manifest.sections)) return [];
  const { amendments, deadline } = (proceedings ?? {}) as Json;
  const { added, revoked, replaced } = (amendments ?? {}) as Json;
  // The manifest, the close, the ballots and the amendments are all but the extensions.
  const extensions = close_size - 2 - ballots - sumOf([added, revoked, replaced].filter(isCount));
  const wasExtended = Date.parse(`${deadline}`) > manifest.closes;
  if (amendments && Math.sign(extensions) !== Number(wasExtended)) return [];
  const result = {
    ballots,
    members: manifest.members + (isCount(added) && isCount(revoked) ? added - revoked : 0),
    deadline: (typeof deadline === "string" && Date.parse(deadline)) || undefined,
    yes: list(yes) as number[],
    ...(weights && { weights, groups: groupsOf(manifest, outcome) }),
    used: list(used) as number[],
    closeSize: close_size,
    closeRoot: typeof close_root === "string" ? close_root : "",
  };
  return isPossible(manifest, result) ? [result] : [];
}

/** What at least `enough` of these outcomes say. */
function countOf(manifest: Manifest, outcomes: Json[], enough: number): Count {
  const results = outcomes.flatMap((outcome) => resultOf(manifest, outcome));
  const support = (result: Result) =>
    results.filter((other) => JSON.stringify(other) === JSON.stringify(result)).length;
  const result = results.find((candidate) => support(candidate) >= enough);
  const named = (names: (outcome: Json) => unknown[]) =>
    manifest.authorities
      .map((_, i) => i + 1)
      .filter((j) => outcomes.filter((o) => names(o).includes(j)).length >= enough);
  return {
    result,
    agreeing: result ? support(result) : 0,
    answered: outcomes.length >= enough,
    excluded: named((o) => list(o.excluded).map((entry) => (entry as Json | null)?.authority)),
    waitingFor: named((o) => list(o.waiting_for)),
  };
}
