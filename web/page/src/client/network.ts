import { type Bytes, fromUtf8 } from "../protocol/bytes.ts";
import { readAnswer } from "./held-answer.ts";
import { REQUEST } from "./timing.ts";

/** A node's reply. The status is 0 if none came. */
export interface Reply {
  readonly status: number;
  readonly body: Bytes;
  /** The body is the node's own words, and no proof. */
  readonly isText?: boolean;
  /** Names the set of notices that the node has, if it has any. */
  readonly notices?: string | null;
  /** With the answer to an open: her ticket, in base64. */
  readonly ticket?: string | null;
  /** With a greeting or masks: the server has asked a replica, which has no ballot of hers. */
  readonly foundNoBallot?: boolean;
  /** The id of the election that the node serves. */
  readonly election?: string | null;
  /** The kinds of fault that an answer from /health names. */
  readonly faults?: readonly string[] | undefined;
}

export interface Call {
  /** The node's host:port, from the manifest, or MIRROR. */
  readonly address: string;
  /** Calls a server by its name for members who have pressed Cast. */
  readonly byCastName?: boolean;
  readonly path: string;
  /** Makes it a POST. */
  readonly body?: Bytes;
  /** In milliseconds. Only a beat that `onBeat` hears, or a piece of a mirror's file, starts it again. */
  readonly timeout: number;
  /** The longest reply to take, if that is more than MAX_REPLY_BYTES. */
  readonly limit?: number;
  readonly signal?: AbortSignal;
  /** Hears each beat as it comes, and none after the reply. */
  readonly onBeat?: (beat: Bytes) => void;
}

/** Sends one request once. It never rejects. */
export type Network = (call: Call) => Promise<Reply>;

/** Above a ballot with its receipt, so that a lying node cannot fill a phone's memory. */
export const MAX_REPLY_BYTES = 256 * 1024;

/** The address of the copy of the public record that may lie beside the pages. */
export const MIRROR = "record";

export const NO_REPLY: Reply = { status: 0, body: new Uint8Array() };

export const replyOf = ({ headers, ...answer }: Awaited<ReturnType<typeof readAnswer>>): Reply => ({
  ...answer,
  isText: headers.get("content-type")?.startsWith("text/plain"),
  ticket: headers.get("ticket"),
  foundNoBallot: headers.get("look-up") === "no-ballot",
  faults: headers.get("quorate-faults")?.split(","),
  election: headers.get("quorate-election"),
  notices: headers.get("notices"),
});

/** Reaches a node at `prefix + address`: directly when the prefix is "https://". */
export function httpNetwork(prefix: string): Network {
  return async (call) => {
    const { address, path, body, timeout, limit = MAX_REPLY_BYTES, signal, onBeat } = call;
    const host = address === MIRROR ? address : prefix + (call.byCastName ? "cast." : "") + address;
    const own = new AbortController();
    const abort = () => own.abort();
    let timer = setTimeout(abort, timeout);
    const restart = () => {
      clearTimeout(timer);
      timer = setTimeout(abort, timeout);
    };
    signal?.addEventListener("abort", abort);
    try {
      if (signal?.aborted) return NO_REPLY;
      // With no content type, a POST needs no CORS preflight.
      const response = await fetch(host + path, {
        method: body === undefined ? "GET" : "POST",
        body: body?.slice() ?? null,
        cache: "no-store",
        credentials: address === MIRROR ? "same-origin" : "omit",
        redirect: "error",
        signal: own.signal,
      });
      const hear = (beat: Bytes) => {
        if (onBeat === undefined) return;
        restart();
        onBeat(beat);
      };
      const onPiece = address === MIRROR ? restart : undefined;
      return replyOf(await readAnswer(response, limit, hear, onPiece));
    } catch {
      abort();
      return NO_REPLY;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  };
}

export type Json = Record<string, unknown>;

/** A node's JSON object, or undefined if it sends none. */
export async function fetchJson(
  network: Network,
  address: string,
  path: string,
  limit = MAX_REPLY_BYTES,
) {
  const reply = await network({ address, path, timeout: REQUEST, limit });
  try {
    const value: unknown = reply.status === 200 ? JSON.parse(fromUtf8(reply.body)) : undefined;
    return typeof value === "object" && value !== null ? (value as Json) : undefined;
  } catch {
    return undefined;
  }
}

export const isCount = (value: unknown): value is number =>
  Number.isSafeInteger(value) && (value as number) >= 0;
