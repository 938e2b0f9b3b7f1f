// The Web Worker's script. device/worker-link.ts is its other end.
import { expose, proxy, type Remote } from "comlink";
import { Client } from "./client/client.ts";
import { type Call, httpNetwork, type Network, NO_REPLY, type Reply } from "./client/network.ts";
import { followNotices } from "./client/notices.ts";
import type { Bytes } from "./protocol/bytes.ts";
import { readManifest } from "./protocol/manifest.ts";

/** The page's network, in a form that can cross between threads. */
export interface Requests {
  send(id: number, call: Omit<Call, "signal" | "onBeat">, hearsBeats: boolean): Promise<Reply>;
  /** Has every request's beats go to this listener. */
  listen(onBeat: (id: number, beat: Bytes) => void): void;
  abort(id: number): void;
}

function networkOf(page: Remote<Requests>): Network {
  let lastId = 0;
  const listeners = new Map<number, Call["onBeat"]>();
  page.listen(proxy((id: number, beat: Bytes) => listeners.get(id)?.(beat)));
  return async ({ signal, onBeat, ...call }) => {
    if (signal?.aborted) return NO_REPLY;
    const id = ++lastId;
    const abort = () => page.abort(id);
    signal?.addEventListener("abort", abort);
    listeners.set(id, onBeat);
    try {
      return await page.send(id, call, onBeat !== undefined);
    } finally {
      listeners.delete(id);
      signal?.removeEventListener("abort", abort);
    }
  };
}

function connect(entry: Bytes, electionId: string, roundTrip: number, page: Requests) {
  const manifest = readManifest(entry, electionId);
  const listed = networkOf(page as unknown as Remote<Requests>);
  const network = followNotices(manifest, listed, httpNetwork("https://"));
  return proxy(new Client(manifest, network, roundTrip));
}

export type Connect = typeof connect;

expose(connect);
