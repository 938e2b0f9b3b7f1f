// Times the voting page on a slow phone: `npm run bench [RUNS [PART OF A CASE'S NAME]]`.
// Every run has a new browser, so nothing is cached. The election has Kestrel's shape, and the site is served as a CDN would.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createSecureServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import type { Page } from "playwright-core";
import { at, times } from "../src/protocol/bytes.ts";
import { answer, cast, heading, launch, newDevice, PHONE } from "../test/support/browser.ts";
import { Cluster, type NodeName } from "../test/support/cluster.ts";
import { arrive } from "../test/support/member.ts";
import { typeOf } from "../test/support/static-site.ts";
import { slowRenderers } from "./slow-cpu.ts";
import { SlowLink } from "./slow-link.ts";

const [SLOWDOWN, ROUND_TRIP, BIT_RATE] = [4, 150, 1_600_000];
const RUNS = Number(process.argv[2] ?? 5);
const WARM_UP_BALLOTS = 60;

interface Case {
  readonly name: string;
  readonly workerToo: boolean;
  /** In seconds. With none, she presses Cast as soon as the page takes it. */
  readonly reviewing: number;
  /** These stay paused for the later cases. */
  readonly paused?: NodeName[];
}

const slowed = { workerToo: true, reviewing: 3 };
const CASES: Case[] = [
  { name: "DevTools throttling", workerToo: false, reviewing: 3 },
  { name: "worker slowed too", ...slowed },
  { name: "worker slowed too, no pause at the review", ...slowed, reviewing: 0 },
  { name: "worker slowed too, 1 authority silent", ...slowed, paused: ["authority-1"] },
  {
    name: "worker slowed too, 3 authorities and 3 replicas silent",
    ...slowed,
    paused: [1, 2, 3].flatMap((n) => [`authority-${n}`, `replica-${n}`] as const),
  },
];

/** How long the page waited for replies on these paths, in all. */
const waitedFor = (page: Page, paths: string) =>
  page.evaluate<number>(`performance.getEntriesByType("resource")
    .filter(({ name }) => /\\/(${paths})$/.test(name))
    .reduce((sum, { duration }) => sum + duration, 0)`);

const WATCH = `globalThis.longest = 0;
  new MutationObserver((_, observer) => {
    if (!document.querySelector("fieldset")) return;
    observer.disconnect();
    requestAnimationFrame(() => setTimeout(() => (globalThis.shown = performance.now())));
  }).observe(document, { childList: true, subtree: true });
  new PerformanceObserver((list) => {
    for (const task of list.getEntries()) if (task.startTime > globalThis.shown) longest = Math.max(longest, task.duration);
  }).observe({ type: "longtask" });`;

const cluster = new Cluster();
const questions = times(18, (q) => `Do you approve motion ${q + 1}?`);
const size = { members: 200, authorities: 7, replicas: 10 };
await cluster.setUp({ title: "Phone", questions, ...size });
const tls = { key: "key.pem", cert: "cert.pem" };
const site = createSecureServer(
  { key: readFileSync(cluster.path(tls.key)), cert: readFileSync(cluster.path(tls.cert)) },
  ({ url }, response) => {
    const name = url.slice(1).replace(/\?.*/, "") || "index.html";
    try {
      const body = gzipSync(readFileSync(cluster.path("site", name)));
      const headers = { "content-encoding": "gzip", "cache-control": "max-age=600" };
      response.writeHead(200, { "content-type": typeOf(name), ...headers }).end(body);
    } catch {
      response.writeHead(404).end();
    }
  },
);
await once(site.listen(0, "127.0.0.1").unref(), "listening");
const host = `127.0.0.1:${(site.address() as AddressInfo).port}`;

/** How long some fixed arithmetic takes in the page's worker. */
const workerPace = (page: Page) =>
  at(page.workers(), 0).evaluate<number>(`(() => {
    const start = performance.now();
    for (let i = 0, x = 3n; i < 300000; i++) x = (x * x + 1n) % (2n ** 255n - 19n);
    return performance.now() - start;
  })()`);

async function run(member: number, { workerToo, reviewing }: Case) {
  const link = new SlowLink([host, ...cluster.addresses.values()], ROUND_TRIP, BIT_RATE);
  const proxy = [`--proxy-server=${await link.start()}`, "--proxy-bypass-list=<-loopback>"];
  const browser = await launch(cluster.certificateHash, proxy);
  const page = await newDevice(browser, PHONE);
  await page.addInitScript(WATCH);
  const devtools = await page.context().newCDPSession(page);
  if (!workerToo) await devtools.send("Emulation.setCPUThrottlingRate", { rate: SLOWDOWN });
  const restore = workerToo ? await slowRenderers(browser, SLOWDOWN) : async () => {};
  await page.goto(`https://${host}/#${at(cluster.codes, member)}`);
  await heading(page, "Your ballot");
  await sleep(5000);
  const longestTask = await page.evaluate<number>("longest");
  const sealed = page.waitForResponse("**/respond").then(() => performance.now());
  await answer(page, (q) => q % 3 === 0);
  const reviewed = performance.now();
  await sleep(1000 * reviewing);
  const receipt = await cast(page);
  const post = await waitedFor(page, "ballots");
  const seal = (await sealed) - reviewed;
  const exchanges = await waitedFor(page, "open|commit|respond");
  const connections = link.connections.filter((to) => to !== host).length;
  const questions = await page.evaluate<number>("shown");
  const slowPace = await workerPace(page);
  await restore();
  const workerSlowdown = slowPace / (await workerPace(page));
  await browser.close();
  return { questions, seal, exchanges, receipt, post, longestTask, connections, workerSlowdown };
}

try {
  await cluster.start(...cluster.addresses.keys());
  let member = 0;
  while (member < WARM_UP_BALLOTS) await arrive(cluster, member++).cast(questions.map(() => true));
  for (const one of CASES.filter(({ name }) => name.includes(process.argv[3] ?? ""))) {
    if (one.paused) {
      cluster.signal("SIGSTOP", ...one.paused);
      await sleep(3000);
    }
    const runs: Awaited<ReturnType<typeof run>>[] = [];
    while (runs.length < RUNS) runs.push(await run(member++, one));
    const range = (name: keyof (typeof runs)[number], digits = 0) => {
      const sorted = runs.map((figures) => figures[name]).sort((a, b) => a - b);
      const [median, least, most] = [RUNS >> 1, 0, RUNS - 1].map((i) =>
        at(sorted, i).toFixed(digits),
      );
      return `${median} (${least} to ${most})`;
    };
    console.log(`${one.name}: median and range of ${RUNS}, at a load of ${at(loadavg(), 0).toFixed(0)}
  link to questions, ms       ${range("questions")}
  review to seal, ms          ${range("seal")}
  of that, the requests       ${range("exchanges")}
  Cast to receipt, ms         ${range("receipt")}
  of that, the post           ${range("post")}
  longest task as she reads   ${range("longestTask")}
  connections to nodes        ${range("connections")}
  the worker's real slowdown  ${range("workerSlowdown", 1)}`);
  }
} finally {
  await cluster.close();
}
process.exit();
