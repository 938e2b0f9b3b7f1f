// The public record: the roll and the tables.
import { type Bytes, equal, hex, times, utf8 } from "./bytes.ts";
import { demand, Fault } from "./fault.ts";
import { type Folder, type MemberFile, rootOf } from "./files.ts";
import type { Election } from "./manifest.ts";
import type { Pool } from "./pool.ts";

/**
 * Returns the roll and then each table, once all are shown to be the manifest's. A job takes
 * `stretch` entries, which is a power of two, so that the jobs' roots join as leaves do.
 */
export async function readColumns(folder: Folder, election: Election, pool: Pool, stretch: number) {
  const { rollSize, rollRoot, protocol } = election;
  const columns: MemberFile[] = [];
  for (const [k, expected] of [rollRoot, ...protocol.tableRoots].entries()) {
    const [name, kind] = k === 0 ? ["roll", "roll"] : [`tables/${k}`, "table"];
    const file = folder.read(name);
    const header = utf8(`quorate-${kind}/1\n`.padEnd(32, "\0"));
    demand(equal(file.subarray(0, 32), header), `${name} has the wrong header`);
    demand(file.length === 32 * (rollSize + 1), `${name} has the wrong length`);
    const entries = (from: number, count: number) =>
      file.subarray(32 * (from + 1), 32 * (from + count + 1));
    const firsts = times(Math.ceil(rollSize / stretch), (s) => s * stretch);
    const start = (first: number) =>
      pool.run("stretch", { bytes: entries(first, stretch), firstKey: k === 0 ? first : null });
    const outputs = [];
    for await (const [, output] of pool.inOrder(firsts, start)) outputs.push(output);
    const actual = rootOf(outputs.map(({ root }) => root));
    demand(equal(actual, expected), `${name} does not have the manifest's root`);
    for (const { fault } of outputs) if (fault) throw new Fault(fault.cause);
    if (k === 0) demandDistinct(entries(0, rollSize));
    columns.push((member) => entries(member, 1));
  }
  return columns;
}

/** Sorts eight bytes of each key, and compares whole keys only where those repeat. */
function demandDistinct(keys: Bytes): void {
  const view = new DataView(keys.buffer, keys.byteOffset, keys.length);
  const parts = new BigUint64Array(keys.length / 32).map((_, i) => view.getBigUint64(32 * i + 8));
  const repeated = new Set(parts.toSorted().filter((part, i, sorted) => part === sorted[i + 1]));
  const seen = new Set<string>();
  for (const [i, part] of parts.entries()) {
    if (!repeated.has(part)) continue;
    const key = hex(keys.subarray(32 * i, 32 * (i + 1)));
    demand(!seen.has(key), `roll key ${i} repeats an earlier one`);
    seen.add(key);
  }
}
