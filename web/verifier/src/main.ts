import { readFileSync, statSync } from "node:fs";
import { parseArgs } from "node:util";
import { audit } from "./audit.ts";

const USAGE = `Usage: npx tsx src/main.ts DIR [--id ID] [--receipt FILE]... [--hint FILE] [--cores N]
Checks the public record in DIR and any receipts, and prints one line of JSON.
A hint is a published result. Its counts are checked, which saves a search for them.
Exits 0 if the record is valid, 1 if it is not, and 2 if something could not be checked.
Exits 3 if the record is valid, and a receipt or the file "result" or "paper" beside it is wrong.`;

/** A search that ends sooner shows nothing. */
const PROGRESS_MS = 2000;

function readHint(file: string): unknown {
  const text = new TextDecoder().decode(readFileSync(file));
  try {
    return JSON.parse(text);
  } catch {
    throw new Error(`the hint ${file} is not JSON in UTF-8`);
  }
}

function showProgress(): (steps: number, most: number) => void {
  let last: number | undefined;
  return (steps, most) => {
    last ??= performance.now();
    if (performance.now() - last < PROGRESS_MS) return;
    last = performance.now();
    const [done, all] = [steps, most].map((count) => count.toLocaleString("en"));
    console.error(
      `verifier: searching for counts that no hint gave: ${done} of at most ${all} steps`,
    );
  };
}

async function run(): Promise<number> {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      id: { type: "string" },
      election: { type: "string" }, // The earlier name of --id.
      hint: { type: "string" },
      cores: { type: "string" },
      receipt: { type: "string", multiple: true },
      help: { type: "boolean", short: "h" },
    },
  });
  if (values.help) {
    console.log(USAGE);
    return 0;
  }
  const [folder, ...rest] = positionals;
  const id = (values.id ?? values.election)?.toLowerCase();
  if (folder === undefined || rest.length > 0) throw new Error(`name one folder\n${USAGE}`);
  if (id !== undefined && !/^[0-9a-f]{64}$/.test(id))
    throw new Error("an election id is 64 hex digits");
  if (!statSync(folder, { throwIfNoEntry: false })?.isDirectory()) {
    throw new Error(`${folder} is not a folder. Copy a remote record first, with quorate mirror.`);
  }
  if (!/^[1-9]\d{0,2}$/.test(values.cores ?? "1")) throw new Error("--cores is from 1 to 999");
  const cores = values.cores === undefined ? undefined : Number(values.cores);
  const hints = values.hint === undefined ? [] : [readHint(values.hint)];
  const progress = showProgress();
  const report = await audit(folder, { id, receipts: values.receipt, cores, hints, progress });
  console.log(JSON.stringify(report));
  const { beside = [] } = report;
  for (const { file, cause } of beside) console.error(`verifier: ${file}: ${cause}`);
  if (report.no_result) console.error(`verifier: no result: ${report.no_result}`);
  if (beside.some(({ verdict }) => verdict === "wrong")) return 3;
  if (beside.length > 0 || report.no_result) return 2;
  if (!report.error) return 0;
  const { entry, cause } = report.error;
  console.error(`verifier: ${entry === null ? "" : `entry ${entry}: `}${cause}`);
  return 1;
}

try {
  process.exitCode = await run();
} catch (error) {
  console.error(`verifier: ${error instanceof Error ? error.message : error}`);
  process.exitCode = 2;
}
