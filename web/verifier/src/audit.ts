// The public record: what an audit checks.
import { readFileSync } from "node:fs";
import { equal, hex, utf8 } from "./bytes.ts";
import { Count, type Result } from "./count.ts";
import { demandAll, type EntryEquation } from "./equations.ts";
import { atEntry, demand, Fault } from "./fault.ts";
import { Folder } from "./files.ts";
import { Policy } from "./head.ts";
import { readManifest } from "./manifest.ts";
import { checkReceipt } from "./receipt.ts";

/** About 256 ballots: enough to make each point cheap, and few enough to search quickly. */
const EQUATIONS_PER_BATCH = 3072;

export type Report = Result & {
  ok: boolean;
  election?: string;
  /** The position of each receipt that was given. */
  receipts?: number[];
  error?: { entry: number | null; cause: string };
};

/** Audits the record in a folder. Throws only if a file that is there cannot be read. */
export function audit(path: string, expectedId?: string, receipts: string[] = []): Report {
  try {
    return { ok: true, ...check(new Folder(path), receipts, expectedId) };
  } catch (fault) {
    if (!(fault instanceof Fault)) throw fault;
    const error = { entry: fault.entry, cause: fault.message };
    return { ok: false, ballots: 0, yes: null, excluded_authorities: [], error };
  }
}

function check(folder: Folder, receipts: string[], expectedId?: string) {
  const manifest = folder.read("manifest");
  const election = atEntry(0, () => readManifest(manifest));
  const id = hex(election.id);
  demand(id === (expectedId ?? id), `the record is of election ${id}`, 0);
  const policy = atEntry(0, () => new Policy(election.id, election.replicas));
  const head = policy.certifiedHead(folder.read("checkpoint"));
  demand(equal(folder.read("policy"), utf8(policy.text())), "policy does not match the manifest");
  const { members } = election.parameters;
  const roll = folder.roll(members, election.rollRoot);
  const tables = election.tableRoots.map((root, k) =>
    folder.memberFile(`tables/${k + 1}`, "table", members, root),
  );

  const count = new Count(election, roll, tables);
  const pending: EntryEquation[] = [];
  try {
    for (const { entry, position, rootAt } of folder.entries(head)) {
      if (position === 0) {
        demand(equal(entry, manifest), "the first entry is not the manifest", 0);
        continue;
      }
      const equations = atEntry(position, () => count.add(entry, { position, rootAt }));
      pending.push(...equations.map((equation) => ({ ...equation, entry: position })));
      if (pending.length >= EQUATIONS_PER_BATCH) demandAll(pending.splice(0));
    }
  } finally {
    // Also after a fault: a false equation is from an earlier entry, so it is the one to report.
    demandAll(pending);
  }
  const positions = receipts.map((file) => {
    try {
      return checkReceipt(readFileSync(file), policy, folder, head);
    } catch (fault) {
      throw fault instanceof Fault ? new Fault(`${file}: ${fault.message}`) : fault;
    }
  });
  return { ...count.result(), election: id, ...(receipts.length > 0 && { receipts: positions }) };
}
