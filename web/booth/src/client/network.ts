import { type Bytes, concat } from "../protocol/bytes.ts";

/** A node's reply. The status is 0 if none came. */
export interface Reply {
  readonly status: number;
  readonly body: Bytes;
  /** The node's retry hint, in milliseconds. */
  readonly hint: number;
}

export interface Call {
  /** The node's host:port, from the manifest. */
  readonly address: string;
  readonly path: string;
  /** Makes it a POST. */
  readonly body?: Bytes;
  readonly timeout: number;
  readonly signal?: AbortSignal;
}

/** Sends one request once. It never rejects. */
export type Network = (call: Call) => Promise<Reply>;

/** Above a ballot with its receipt, so that a lying node cannot fill a phone's memory. */
const MAX_REPLY_BYTES = 256 * 1024;

export const NO_REPLY: Reply = { status: 0, body: new Uint8Array(), hint: 0 };

export const isBusy = (reply: Reply) => reply.status === 503 || reply.status === 429;

/** Reaches a node at `prefix + address`: directly when the prefix is "https://". */
export function httpNetwork(prefix: string): Network {
  return async ({ address, path, body, timeout, signal }) => {
    const own = new AbortController();
    const abort = () => own.abort();
    const timer = setTimeout(abort, timeout);
    signal?.addEventListener("abort", abort);
    try {
      if (signal?.aborted) return NO_REPLY;
      // With no content type, a POST needs no CORS preflight.
      const response = await fetch(prefix + address + path, {
        method: body === undefined ? "GET" : "POST",
        body: body?.slice() ?? null,
        cache: "no-store",
        credentials: "omit",
        redirect: "error",
        signal: own.signal,
      });
      const hint = Number(response.headers.get("retry-after-ms")) || 0;
      return { status: response.status, body: await bounded(response), hint };
    } catch {
      abort();
      return NO_REPLY;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  };
}

async function bounded(response: Response): Promise<Bytes> {
  const reader = response.body?.getReader();
  const chunks: Bytes[] = [];
  let size = 0;
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    size += chunk.value.length;
    if (size > MAX_REPLY_BYTES) throw new RangeError("the reply is too long");
    chunks.push(chunk.value);
  }
  return concat(...chunks);
}
