// Runs both verifiers as an auditor would.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { availableParallelism, tmpdir } from "node:os";
import { after } from "node:test";
import { fileURLToPath } from "node:url";
import type { Report } from "../src/audit.ts";

export const HOME = fileURLToPath(new URL("../../..", import.meta.url));
export const AT_ONCE = { concurrency: Math.min(8, availableParallelism()) };

/** These records are so small that an optimising compiler only doubles the JVM's time. */
const SHORT_RUN = { JAVA_OPTS: "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC", QUORATE_NO_BUILD: "1" };

export type Run = { status: number; stdout: string; stderr: string };

export function run(program: string, args: string[], env = {}): Promise<Run> {
  return new Promise((resolve, reject) => {
    execFile(program, args, { env: { ...process.env, ...env } }, (error, stdout, stderr) => {
      const status = error ? error.code : 0;
      if (typeof status === "number") resolve({ status, stdout, stderr });
      else reject(error);
    });
  });
}

export async function succeed(program: string, ...args: string[]): Promise<void> {
  const { status, stdout, stderr } = await run(program, args);
  assert.equal(status, 0, stdout + stderr);
}

export function verifier(...args: string[]): Promise<Run> {
  return run(process.execPath, ["--import", "tsx", `${HOME}web/verifier/src/main.ts`, ...args]);
}

export const quorate = (...args: string[]) => run(`${HOME}quorate`, args, SHORT_RUN);

export function scratch(): string {
  const folder = mkdtempSync(`${tmpdir()}/quorate-verifier-`);
  after(() => rmSync(folder, { recursive: true, force: true }));
  return folder;
}

/** Asserts that both verifiers give one verdict, result and position. Returns this one's report. */
export async function agreedReport(folder: string): Promise<Report> {
  const verdict = ({ status, stdout, stderr }: Run) => {
    assert.match(stdout, /^\{/, stderr);
    const {
      ok,
      ballots,
      yes,
      questions,
      groups,
      excluded_authorities,
      election,
      proceedings,
      error,
    }: Report = JSON.parse(stdout);
    assert.equal(status === 0, ok, stderr);
    return {
      ok,
      ballots,
      yes,
      questions,
      groups,
      excluded_authorities,
      election,
      proceedings,
      entry: error?.entry,
    };
  };
  const java = await quorate("audit", folder, "--json");
  const ours = await verifier(folder);
  assert.deepEqual(verdict(ours), verdict(java), ours.stdout + java.stdout);
  return JSON.parse(ours.stdout);
}
