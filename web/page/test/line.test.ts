// Chromium members in a real line. One of two authorities is paused, so the sessions that the other
// has let in get no masks, and its gate shuts. The tests run in order.
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { SessionSteps } from "../src/client/session-steps.ts";
import { at } from "../src/protocol/bytes.ts";
import { FIRST_BEAT } from "../src/protocol/casting-limits.ts";
import { readCode } from "../src/protocol/code.ts";
import { memberKey } from "../src/protocol/credential.ts";
import { EscrowSession } from "../src/protocol/escrow/session.ts";
import { notFresh, watchBallots, watchTickets } from "./support/ballots.ts";
import {
  answer,
  heading,
  launch,
  newDevice,
  PHONE,
  press,
  scan,
  stored,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { manifestOf, nodeNetwork } from "./support/member.ts";
import { eventually, quorate } from "./support/programs.ts";

/** The gate of a server with one core lets in so many, and fewer once a step has been slow. */
const LET_IN = 96;
const AHEAD = 40;

const cluster = new Cluster();
let browser: Browser;
let lastMember = LET_IN + AHEAD;
/** In the order in which they came. */
let crowd: AbortController[] = [];

const line = () => cluster.line("authority-1");
const untilWaiting = (count: number) =>
  eventually(`a line of ${count}`, async () => (await line()).waiting === count);

/** Fills the server with members who only open, until `ahead` of them wait at the gate. */
async function shutGate(ahead: number): Promise<void> {
  cluster.signal("SIGSTOP", "authority-2");
  const [manifest, send] = [manifestOf(cluster), nodeNetwork(cluster)];
  const address = String(cluster.addresses.get("authority-1"));
  const join = async (code: string) => {
    const read = readCode(manifest, code);
    assert.ok("member" in read);
    const open = { kind: "open", session: 1, ticket: undefined, ahead: false } as const;
    const steps = new SessionSteps(
      manifest,
      new EscrowSession(manifest, memberKey(manifest, read)),
    );
    const { path, body } = steps.exchange(1, { ...open, without: [] });
    const own = new AbortController();
    crowd.push(own);
    await new Promise((onBeat) =>
      send({ address, path, body, timeout: 0, signal: own.signal, onBeat }),
    );
  };
  await Promise.all(cluster.codes.slice(0, LET_IN).map(join));
  await Promise.all(cluster.codes.slice(LET_IN, LET_IN + ahead).map(join));
  const joined = await line();
  const { waiting } = await eventually("a gate that is shut", async () => {
    const now = await line();
    return now.short_of === "authorities" && now.longest_wait_ms > joined.longest_wait_ms && now;
  });
  // On a busy machine an earlier test has narrowed the gate, so too many are waiting.
  for (const member of crowd.splice(crowd.length - (waiting - ahead))) member.abort();
  await untilWaiting(ahead);
}

const openGate = () => cluster.signal("SIGCONT", "authority-2");

async function pressCast(page: Page): Promise<void> {
  await answer(page, () => true);
  await press(page, "Cast my ballot");
}

async function arrive(page: Page): Promise<void> {
  await page.goto(`${cluster.site}#${at(cluster.codes, lastMember++)}`);
  await pressCast(page);
}

before(async () => {
  await cluster.setUp({ title: "Line", questions: ["Agreed?"], members: 150, authorities: 2 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

afterEach(async () => {
  for (const member of crowd) member.abort();
  crowd = [];
  openGate();
  await Promise.all(browser.contexts().map((context) => context.close()));
});

after(async () => {
  await browser?.close();
  await cluster.close();
});

test("she is told how long the line is, keeps her place through a reload, and is served", async () => {
  await shutGate(AHEAD);
  const [first, second] = [await newDevice(browser, PHONE), await newDevice(browser, PHONE)];
  const [tickets, ballots] = [watchTickets(first), watchBallots(first)];
  await arrive(first);
  await arrive(second);
  await untilWaiting(AHEAD + 2);
  await first.getByText("no ballot can be cast just now").waitFor();

  // Each who gives up lets another in, so the line moves.
  const quoted = first.getByText(/The wait is about \d+ (seconds|minutes)/);
  while (!(await quoted.isVisible())) {
    (crowd.shift() ?? assert.fail("she was never quoted a wait")).abort();
    await sleep(250);
  }
  await heading(first, "You are in a line");
  await scan(first, "line-phone");

  const budget = async () => JSON.parse(String((await stored(first)).at(-1))).standing.connections;
  const spent = await budget();
  await first.reload();
  await Promise.all([first.waitForRequest("**/open"), pressCast(first)]);
  assert.ok((await budget()) > spent, "her budget goes on from where it was");
  assert.ok(tickets.length > 1);
  assert.equal(new Set(tickets).size, 1, "every open shows the ticket that she got first");

  openGate();
  for (const page of [first, second]) await heading(page, "Your ballot is cast");
  assert.deepEqual(notFresh(ballots, 2), []);
  assert.doesNotMatch(JSON.stringify(await stored(first)), /ticket/);
});

test("she gets through a proxy that holds back her beats", async () => {
  await shutGate(1);
  const page = await newDevice(browser, { ignoreHTTPSErrors: true });
  const tickets = watchTickets(page);
  const types: (string | undefined)[] = [];
  // Or she could be served there as soon as it wakes, with no beats to hold back.
  await page.route(`https://${cluster.addresses.get("authority-2")}/**`, (route) => route.abort());
  await page.route("**/open", async (route) => {
    const response = await route.fetch({ timeout: 0 }).catch(() => undefined);
    if (response === undefined) return;
    types.push(response.headers()["content-type"]);
    await route.fulfill({ response }).catch(() => {});
  });
  await arrive(page);
  // She takes the silence for a failure, and her next open takes the place of her first.
  await eventually("her second open", async () => types.length > 0);
  await sleep(3 * FIRST_BEAT);
  openGate();
  await heading(page, "Your ballot is cast");
  assert.equal(new Set(tickets).size, 1);
  assert.equal(types.at(-1), "application/x-quorate-held");
});

test("the close reaches her in the line, and she asks no replica for it", async () => {
  await shutGate(1);
  const page = await newDevice(browser, PHONE);
  const paths: string[] = [];
  page.on("request", (request) => paths.push(new URL(request.url()).pathname));
  await arrive(page);
  await untilWaiting(2);
  await quorate("close", ...cluster.asOperator("officer"), "--yes", "--now");
  await page.getByText("No ballot was cast from this device").waitFor();
  assert.deepEqual(
    paths.filter((path) => path.startsWith("/members/")),
    [],
  );
  await scan(page, "ended-phone");
  await press(page, "Check whether I voted");
  await page.getByText("holds no ballot for this code").waitFor();
});
