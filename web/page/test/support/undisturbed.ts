// For tests that count what she sends. A node that is late rightly makes her send more.
import assert from "node:assert/strict";
import type { Reply } from "../../src/client/network.ts";
import type { Manifest } from "../../src/protocol/manifest.ts";
import { readMasks, readOpened } from "../../src/protocol/relay.ts";

const MOST_VISITS = 8;

/** Says how a real node has disturbed a visit, if one has. What she sends has no say in that. */
export type Disturb = (how: string | undefined) => void;

/** What a server left out of a good answer, since another node was late. It owes the notes of `due`. */
export function leftOut(manifest: Manifest, path: string, reply: Reply, due: number[]) {
  if (reply.status !== 200) return undefined;
  if (path.endsWith("/look-up") && !reply.foundNoBallot) return "no word from the board";
  const { body } = reply;
  const delivery =
    path === "/mask" ? readMasks(manifest, body) : readOpened(manifest, body)?.delivery;
  const late = due.filter((j) => delivery?.notes.has(j) === false);
  return late.length > 0 ? `no notes from ${late}` : undefined;
}

/** Gives the result of the first visit that is not disturbed. */
export async function firstUndisturbed<T>(visit: (disturb: Disturb) => Promise<T>): Promise<T> {
  const seen: string[] = [];
  while (seen.length < MOST_VISITS) {
    const outcome = await new Promise<{ how: string } | { result: T }>((give, fail) => {
      visit((how) => how && give({ how })).then((result) => give({ result }), fail);
    });
    if ("result" in outcome) return outcome.result;
    seen.push(outcome.how);
  }
  assert.fail(`every visit was disturbed: ${seen.join("; ")}`);
}
