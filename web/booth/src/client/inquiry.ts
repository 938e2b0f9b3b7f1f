import { at, type Bytes, Invalid, times } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { Mailbox } from "./mailbox.ts";
import type { Network, Reply } from "./network.ts";
import { afterFailure, NEXT_REPLICA, POST_REQUEST, REQUEST, shuffled } from "./timing.ts";

/** A reply ends the inquiry, counts towards f + 1 alike, or is worth nothing. */
export type Ruling<T> = { readonly final: T } | "noted" | "useless";

export interface Inquiry<T> {
  readonly path: string;
  readonly body?: Bytes;
  /** Picks among a replica's workers. */
  readonly member?: number;
  /** Throwing Invalid is the same as ruling a reply useless. */
  readonly judge: (reply: Reply) => Ruling<T>;
}

/** Puts a request to one replica after another until the replies settle it. Never gives up. */
export async function settle<T>(manifest: Manifest, network: Network, inquiry: Inquiry<T>) {
  const settled = await run(manifest, network, inquiry, true);
  if (settled === undefined) throw new Error("the replicas' refusals disagree");
  return settled.final;
}

/** The same, but asks each replica at most once. */
export async function tryOnce<T>(manifest: Manifest, network: Network, inquiry: Inquiry<T>) {
  return (await run(manifest, network, inquiry, false))?.final;
}

/** At most f + 1 requests are in flight, since one of those is with an honest replica. */
async function run<T>(manifest: Manifest, network: Network, inquiry: Inquiry<T>, again: boolean) {
  const { path, body, member = 0, judge } = inquiry;
  const timeout = body === undefined ? REQUEST : POST_REQUEST;
  const turns = shuffled(times(manifest.replicas.length, (r) => r));
  const timesAsked = turns.map(() => 0);
  const mail = new Mailbox<Reply>();
  const done = new AbortController();
  const mayAsk = () => turns.length > 0 && mail.expected <= manifest.faults;
  const began = performance.now();
  let failures = 0;
  let nextAsk = 0;
  try {
    while (turns.length > 0 || mail.expected > 0) {
      if (mayAsk() && performance.now() >= nextAsk) {
        const replica = at(turns.splice(0, 1), 0);
        const { workers } = at(manifest.replicas, replica);
        const address = at(workers, (member + at(timesAsked, replica)) % workers.length);
        timesAsked[replica] = at(timesAsked, replica) + 1;
        mail.expect(replica, network({ address, path, body, timeout, signal: done.signal }));
        nextAsk = performance.now() + NEXT_REPLICA;
      }
      const letter = await mail.next(mayAsk() ? nextAsk : performance.now() + timeout);
      if (letter === undefined) continue;
      const ruling = rule(judge, letter.value);
      if (typeof ruling === "object") return ruling;
      nextAsk = performance.now();
      if (ruling === "useless" && again) {
        turns.push(letter.from);
        const beyondFaults = ++failures - manifest.faults;
        if (beyondFaults > 0)
          nextAsk += afterFailure(beyondFaults, letter.value.hint, nextAsk - began);
      }
    }
    return undefined;
  } finally {
    done.abort();
  }
}

function rule<T>(judge: (reply: Reply) => Ruling<T>, reply: Reply): Ruling<T> {
  try {
    return judge(reply);
  } catch (error) {
    if (error instanceof Invalid) return "useless";
    throw error;
  }
}
