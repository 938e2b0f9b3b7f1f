// Starts the client in a Web Worker, so that its arithmetic never holds up the page. The worker
// sends its requests through this thread, where the page's content security policy applies, except
// those to addresses that a signed notice gives.
import { proxy, type Remote, wrap } from "comlink";
import type { Client } from "../client/client.ts";
import { httpNetwork } from "../client/network.ts";
import type { Bytes } from "../protocol/bytes.ts";
import type { Connect, Requests } from "../worker.ts";
import { workerAddress } from "./browser.ts";

export type RemoteClient = Remote<Client>;

function requests(prefix: string): Requests {
  const network = httpNetwork(prefix);
  const inFlight = new Map<number, AbortController>();
  let onBeat = (_id: number, _beat: Bytes) => {};
  return {
    listen(listener) {
      onBeat = listener;
    },
    async send(id, call, hearsBeats) {
      const own = new AbortController();
      inFlight.set(id, own);
      const reply = await network({
        ...call,
        signal: own.signal,
        onBeat: hearsBeats ? (beat) => onBeat(id, beat) : undefined,
      });
      inFlight.delete(id);
      return reply;
    },
    abort: (id) => inFlight.get(id)?.abort(),
  };
}

/** What is known of her link, from the wait for this site's files. A cached file says nothing. */
function roundTrip(): number {
  const files = ["navigation", "resource"].flatMap((type) => performance.getEntriesByType(type));
  const waits = (files as PerformanceResourceTiming[]).map((f) => f.responseStart - f.requestStart);
  const { connection } = navigator as { connection?: { rtt?: number } };
  return Math.round(Math.max(connection?.rtt ?? 0, ...waits));
}

/** `prefix` goes before a node's address. The result is a proxy, which must not be awaited again. */
export async function startClient(
  manifest: Promise<Bytes>,
  electionId: string,
  prefix: string,
): Promise<RemoteClient> {
  const worker = new Worker(workerAddress("worker.js"));
  const broken = new Promise<never>((_, reject) => {
    worker.onerror = () => reject(new Error("worker.js did not load"));
  });
  const connect = wrap<Connect>(worker);
  const connected = manifest.then((bytes) =>
    connect(bytes, electionId, roundTrip(), proxy(requests(prefix))),
  );
  return Promise.race([connected, broken]);
}
