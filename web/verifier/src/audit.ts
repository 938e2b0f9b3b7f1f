// The public record: what an audit checks.
import { readFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { isDeepStrictEqual } from "node:util";
import { type Bytes, equal, hex, join, nth, utf8, VERSION } from "./bytes.ts";
import { readColumns } from "./columns.ts";
import { Count, type Result } from "./count.ts";
import { demandAll, type EntryEquation } from "./equations.ts";
import { atEntry, demand, Fault } from "./fault.ts";
import { Folder, type MemberFile } from "./files.ts";
import { type Head, Policy } from "./head.ts";
import type { Output, Posted } from "./jobs.ts";
import { type Election, readManifest } from "./manifest.ts";
import type { Place } from "./period.ts";
import { Pool } from "./pool.ts";
import type { Help } from "./protocol.ts";
import { checkReceipt } from "./receipt.ts";
import { readLayout } from "./version-3/layout.ts";
import { addPaper } from "./version-3/paper.ts";

/** Entries in one job: enough to make each point cheap, and few enough to search quickly. */
const BATCH = 512;

/** Starting a process takes longer than checking this many entries or members. */
const SMALL = 256;

/** `batch` is a power of two. */
export type Options = Partial<Help> & {
  id?: string;
  receipts?: string[];
  cores?: number;
  batch?: number;
};

/** A receipt, a mirror's `result` or the paper counts, that did not pass. It says nothing against the record. */
type Finding = { file: string; verdict: "wrong" | "unknown"; cause: string };

export type Report = Result & {
  ok: boolean;
  election?: string;
  /** The position of each receipt that was given, or null if it proves none. */
  receipts?: (number | null)[];
  beside?: Finding[];
  error?: { entry: number | null; cause: string };
};

/** Audits the record in a folder. Throws only if a file that is there cannot be read. */
export async function audit(path: string, options: Options = {}): Promise<Report> {
  try {
    return { ok: true, ...(await check(new Folder(path), options)) };
  } catch (fault) {
    if (!(fault instanceof Fault)) throw fault;
    const error = { entry: fault.entry, cause: fault.message };
    return { ok: false, ballots: 0, yes: null, excluded_authorities: [], error };
  }
}

async function check(
  folder: Folder,
  { id: expectedId, receipts = [], cores, batch: size = BATCH, hints = [], progress }: Options,
) {
  const manifest = folder.read("manifest");
  const election = atEntry(0, () => readManifest(manifest));
  const id = hex(election.id);
  demand(id === (expectedId ?? id), `the record is of election ${id}`, 0);
  const policy = atEntry(0, () => new Policy(election.id, election.replicas));
  const head = policy.certifiedHead(folder.read("checkpoint"));
  demand(equal(folder.read("policy"), utf8(policy.text())), "policy does not match the manifest");
  const small = Math.max(head.size, election.rollSize) <= SMALL;
  const pool = new Pool(manifest, election, cores ?? (small ? 1 : availableParallelism()));
  const isBallot = ({ entry }: Logged) =>
    entry[0] === VERSION && entry[1] === election.protocol.ballotTag;
  let count: Count;
  try {
    const columns = await readColumns(folder, election, pool, 16 * size);
    count = new Count(election, nth(columns, 0));
    const start = ({ entries }: Batch) =>
      pool.run(
        "ballots",
        entries.filter(isBallot).map((each) => posted(each, columns)),
      );
    for await (const [batch, checked] of pool.inOrder(
      batches(folder, head, manifest, size),
      start,
    )) {
      take(count, batch, checked, isBallot);
    }
  } finally {
    pool.close();
  }
  const beside: Finding[] = [];
  const apart = <T>(file: string, work: () => T): T | null => {
    try {
      return work();
    } catch (error) {
      const verdict = error instanceof Fault ? "wrong" : "unknown";
      beside.push({ file, verdict, cause: (error as Error).message });
      return null;
    }
  };
  const positions = receipts.map((file) =>
    apart(file, () => checkReceipt(readFileSync(file), policy, folder, head)),
  );
  const mirrored = apart("result", () => folder.find("result"));
  const claimed = mirrored && parsed(mirrored);
  const { result, published, online } = count.finish({ hints: [...hints, claimed], progress });
  apart("result", () => {
    if (!mirrored) return;
    if (
      isDeepStrictEqual(claimed, published) &&
      online &&
      mirrored.length <= longestResult(election, online.yes.length)
    )
      return;
    const now = policy.certifiedHead(folder.read("checkpoint"));
    if (now.size !== head.size) throw new Error("the record has grown since the audit began");
    throw new Fault("it differs from this count");
  });
  const withPaper = apart("paper", () => {
    const counts = election.paperVoting && folder.find("paper");
    if (!counts || !online) return null;
    const envelopes = folder.find("envelopes");
    if (!envelopes) throw new Error("the file envelopes, which goes with it, is missing");
    return addPaper(election, online, counts, envelopes);
  });
  return {
    ...result,
    ...withPaper,
    election: id,
    ...(receipts.length > 0 && { receipts: positions }),
    ...(beside.length > 0 && { beside }),
  };
}

function longestResult(election: Election, answers: number): number {
  const { sections, papers } = readLayout(election);
  return Math.min(2 ** 18 + 20 * sections.length * (answers + papers.length + 5), 2 ** 28);
}

/** Undefined if it is not JSON. */
function parsed(json: Bytes): unknown {
  try {
    return JSON.parse(new TextDecoder().decode(json));
  } catch {
    return undefined;
  }
}

type Logged = { entry: Bytes } & Place;

/** Entries in a row. A fault in the files ends the last batch, and waits for those before it. */
type Batch = { entries: Logged[]; fault?: Fault };

function* batches(folder: Folder, head: Head, manifest: Bytes, size: number): Generator<Batch> {
  const entries: Logged[] = [];
  try {
    for (const logged of folder.entries(head)) {
      if (logged.position > 0) entries.push(logged);
      else demand(equal(logged.entry, manifest), "the first entry is not the manifest", 0);
      if (entries.length === size) yield { entries: entries.splice(0) };
    }
    yield { entries };
  } catch (fault) {
    if (!(fault instanceof Fault)) throw fault;
    yield { entries, fault };
  }
}

/** A ballot that names no member gets no bytes, and is refused when it is read. */
function posted({ position, entry }: Logged, columns: MemberFile[]): Posted {
  const member = entry.subarray(2, 6).reduce((n, byte) => 256 * n + byte, 0);
  return { position, entry, listed: join(...columns.map((column) => column(member))) };
}

/** Takes a batch in the log's order, so that the fault reported is always the first. */
function take(
  count: Count,
  { entries, fault }: Batch,
  checked: Output<"ballots">,
  isBallot: (logged: Logged) => boolean,
): void {
  count.addSums(checked.sums);
  const members = checked.members.values();
  const pending: EntryEquation[] = [];
  try {
    for (const logged of entries) {
      const { entry, position } = logged;
      if (isBallot(logged)) {
        const member = members.next().value;
        if (member !== undefined) atEntry(position, () => count.addBallot(member));
        if (checked.fault?.entry === position) break;
      } else {
        const equations = atEntry(position, () => count.add(entry, logged));
        pending.push(...equations.map((equation) => ({ ...equation, entry: position })));
      }
    }
  } finally {
    // Also after a fault: a false equation is from an earlier entry, so it is the one to report.
    demandAll(pending);
  }
  if (checked.fault) throw new Fault(checked.fault.cause, checked.fault.entry);
  if (fault) throw fault;
}
