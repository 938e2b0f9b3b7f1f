import { fromUtf8 } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import type { Network } from "./network.ts";
import { REQUEST } from "./timing.ts";

/** A count as an authority publishes it. A browser does not redo the audit. */
export interface Result {
  readonly ballots: number;
  readonly yes: number[];
  readonly used: number[];
  readonly closeSize: number;
  /** In hex. */
  readonly closeRoot: string;
}

export interface Count {
  /** Present once t authorities, and so an honest one, publish the very same. */
  readonly result: Result | undefined;
  /** How many publish it. */
  readonly agreeing: number;
  /** Authorities that at least t say signed a wrong opening, and say have not opened. */
  readonly excluded: number[];
  readonly waitingFor: number[];
}

export type Json = Record<string, unknown>;

/** A node's JSON object, or undefined if it sends none. */
export async function fetchJson(network: Network, address: string, path: string) {
  const reply = await network({ address, path, timeout: REQUEST });
  try {
    const value: unknown = reply.status === 200 ? JSON.parse(fromUtf8(reply.body)) : undefined;
    return typeof value === "object" && value !== null ? (value as Json) : undefined;
  } catch {
    return undefined;
  }
}

export const isCount = (value: unknown): value is number =>
  Number.isSafeInteger(value) && (value as number) >= 0;

const list = (value: unknown): unknown[] => (Array.isArray(value) ? value : []);

function resultOf({ state, ballots, yes, used, close_size, close_root }: Json): Result[] {
  if (state !== "final" || !isCount(ballots) || !isCount(close_size)) return [];
  return [
    {
      ballots,
      yes: list(yes).filter(isCount),
      used: list(used).filter(isCount),
      closeSize: close_size,
      closeRoot: typeof close_root === "string" ? close_root : "",
    },
  ];
}

export async function fetchCount(manifest: Manifest, network: Network): Promise<Count> {
  const replies = await Promise.all(
    manifest.authorities.map(({ counter }) => fetchJson(network, counter, "/result")),
  );
  const outcomes = replies.filter((reply) => reply !== undefined);
  const results = outcomes.flatMap(resultOf);
  const support = (result: Result) =>
    results.filter((other) => JSON.stringify(other) === JSON.stringify(result)).length;
  const result = results.find((candidate) => support(candidate) >= manifest.threshold);
  const named = (names: (outcome: Json) => unknown[]) =>
    manifest.authorities
      .map((_, i) => i + 1)
      .filter((j) => outcomes.filter((o) => names(o).includes(j)).length >= manifest.threshold);
  return {
    result,
    agreeing: result ? support(result) : 0,
    excluded: named((o) => list(o.excluded).map((entry) => (entry as Json | null)?.authority)),
    waitingFor: named((o) => list(o.waiting_for)),
  };
}
