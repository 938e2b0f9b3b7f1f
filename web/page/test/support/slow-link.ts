// Visits over a slow link, in which a busy machine cannot change what she sends.
import type { Browser, CDPSession, Page } from "playwright-core";
import { readAnswer } from "../../src/client/held-answer.ts";
import { MAX_REPLY_BYTES, type Reply, replyOf } from "../../src/client/network.ts";
import { at } from "../../src/protocol/bytes.ts";
import { newDevice } from "./browser.ts";
import { java, ROOT } from "./programs.ts";

/** In milliseconds. */
const ROUND_TRIP = 700;
const SLOW_LINK = {
  offline: false,
  downloadThroughput: -1,
  uploadThroughput: -1,
  latency: ROUND_TRIP,
};

/** Stops the worker's clock, and moves it on by one round trip. */
const ONE_TRIP_LATER = `{
  const later = performance.now() + ${ROUND_TRIP};
  performance.now = () => later;
}`;

/** Chromium's own log may call a request aborted, and drop its body, though she has read it all. */
const COPY_ANSWERS = `{
  const send = fetch;
  globalThis.fetch = async (...request) => {
    const response = await send(...request);
    const { url, status, headers } = response;
    const pass = (body) => copyAnswer(url, { status, headers: [...headers] }, [...new Uint8Array(body)]);
    if (url.startsWith("https:")) response.clone().arrayBuffer().then(pass, () => {});
    return response;
  };
}`;

/** Is told of each answer that she gets. */
export type Hear = (path: string, reply: Reply) => void;

export interface Sent {
  readonly method: string;
  readonly host: string;
  readonly path: string;
  readonly size: number;
  /** Chromium's number for it, once an answer has begun. */
  connection?: number;
}

/** The browser's own log of requests to nodes, which would show a preflight too. */
function watchRequests(devtools: CDPSession, onSent: (request: Sent) => void): void {
  const all = new Map<string, Sent>();
  devtools.on("Network.requestWillBeSent", ({ requestId, request }) => {
    const { protocol, host, pathname: path } = new URL(request.url);
    if (protocol !== "https:") return;
    const size = Buffer.from(request.postDataEntries?.[0]?.bytes ?? "", "base64").length;
    const sent = { method: request.method, host, path, size };
    all.set(requestId, sent);
    onSent(sent);
  });
  devtools.on("Network.responseReceived", ({ requestId, response }) => {
    const sent = all.get(requestId);
    if (sent) sent.connection = response.connectionId;
  });
}

/**
 * By her clock each request to a node takes one round trip, however late its answer is. No time
 * passes otherwise, so she does not ask for the hours again.
 */
export async function deviceOnSlowLink(browser: Browser, hear: Hear, onSent: (it: Sent) => void) {
  const page = await newDevice(browser);
  await page.addInitScript(`Date.now = () => ${Date.now()}`);
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Network.enable");
  await devtools.send("Network.emulateNetworkConditions", SLOW_LINK);
  await devtools.send("Fetch.enable", { patterns: [{ urlPattern: "https://*" }] });
  watchRequests(devtools, onSent);
  devtools.on("Fetch.requestPaused", ({ requestId }) =>
    whileOpen(page, async () => {
      await at(page.workers(), 0).evaluate(ONE_TRIP_LATER);
      // This fails if she has left the request meanwhile.
      await devtools.send("Fetch.continueRequest", { requestId }).catch(() => {});
    }),
  );
  await page.exposeFunction(
    "copyAnswer",
    async (url: string, head: ResponseInit, body: number[]) => {
      const copy = new Response(Uint8Array.from(body), head);
      hear(new URL(url).pathname, replyOf(await readAnswer(copy, MAX_REPLY_BYTES, () => {})));
    },
  );
  await page.addInitScript(COPY_ANSWERS);
  return page;
}

const whileOpen = (page: Page, step: () => Promise<void>) =>
  step().catch((error) => page.isClosed() || Promise.reject(error));

/** The acts and requests of Java's member on such a link, as Twin.java prints them. */
export async function twinOnSlowLink(election: string, code: string, hear: Hear) {
  const twin = `${ROOT}web/page/test/support/Twin.java`;
  const lines = (await java(twin, election, code, String(ROUND_TRIP))).trim().split("\n");
  for (const [word, path = "", status, lookUp, body = ""] of lines.map((it) => it.split(" "))) {
    if (word !== "answer") continue;
    const bytes = Uint8Array.from(Buffer.from(body, "base64"));
    hear(path, { status: Number(status), foundNoBallot: lookUp === "no-ballot", body: bytes });
  }
  return lines.filter((line) => !line.startsWith("answer "));
}
