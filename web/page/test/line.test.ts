// Members at the front door, with real lights. A line forms when the two authorities are cut off from
// each other, since the opens that they have let in then keep their seats. The tests run in order.
import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { SessionSteps } from "../src/client/session-steps.ts";
import { at } from "../src/protocol/bytes.ts";
import { readCode } from "../src/protocol/code.ts";
import { memberKey } from "../src/protocol/credential.ts";
import { EscrowSession } from "../src/protocol/escrow/session.ts";
import { notFresh, watchBallots } from "./support/ballots.ts";
import {
  answer,
  cast,
  heading,
  launch,
  newDevice,
  PHONE,
  press,
  scan,
  stored,
  watchWords,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { openTabs, type Tab } from "./support/engines.ts";
import { arrive, manifestOf, nodeNetwork } from "./support/member.ts";
import { quorate } from "./support/programs.ts";

/** More opens than a server with one core has seats. */
const CROWD = 120;

/** In milliseconds. Browsers give a handshake up after 30 s, and so does a server. */
const HELD_FOR = 20_000;

/** A hello and four POSTs. WebKitGTK sends each POST on a new connection, to any server. */
const REQUESTS = 5;

const cluster = new Cluster();
const { doorman } = cluster;
let browser: Browser;
let tabs: Tab[] = [];
let lastMember = CROWD;
let crowd = new AbortController();

const nextLink = () => `${cluster.site}#${at(cluster.codes, lastMember++)}`;
/** By their offers of ciphers. */
const engines = new Map<string, string>();
const hostsOf = ({ engine }: Tab) =>
  doorman.visits.filter(({ ciphers }) => engines.get(ciphers) === engine).map(({ host }) => host);
const tally = () => tabs.map((tab) => `${tab.engine}: ${hostsOf(tab).join(" ")}`).join("; ");
const inEach = (task: (tab: Tab) => Promise<unknown>) => Promise.all(tabs.map(task));

/** Until both servers' lights keep newcomers at home. */
async function formLine(): Promise<void> {
  doorman.partition(true);
  crowd = new AbortController();
  const { signal } = crowd;
  setMaxListeners(0, signal);
  const [manifest, send] = [manifestOf(cluster), nodeNetwork(cluster)];
  const stay = async (code: string, j: number) => {
    const read = readCode(manifest, code);
    assert.ok("member" in read);
    const address = String(cluster.addresses.get(`authority-${j}`));
    const open = { kind: "open", session: 1, ticket: undefined, ahead: false } as const;
    const session = new EscrowSession(manifest, memberKey(manifest, read));
    const { path, body } = new SessionSteps(manifest, session).exchange(j, {
      ...open,
      without: [],
    });
    // An open that has waited for 30 s is refused, and comes again.
    const ask = async () => {
      const { status } = await send({ address, path, body, timeout: 0, signal });
      if (!signal.aborted && (status === 0 || status === 503)) setTimeout(ask, 1000);
    };
    void ask();
  };
  for (const code of cluster.codes.slice(0, CROWD))
    await Promise.all([stay(code, 1), stay(code, 2)]);
  await cluster.untilLights(
    "keep members at home",
    ({ behind, line }) => behind > 3000 && line > 15_000,
  );
}

async function endLine(): Promise<void> {
  crowd.abort();
  doorman.partition(false);
  doorman.release();
  await cluster.untilLights("call everyone", ({ line, behind, silent }) => {
    return line + behind + silent.length === 0;
  });
}

async function pressCast(page: Page): Promise<void> {
  await answer(page, () => true);
  await press(page, "Cast my ballot");
}

before(async () => {
  const questions = ["Agreed?", "And this?", "And that?", "And the last?"];
  const plan = { title: "Line", questions, members: CROWD + 34, authorities: 2, replicas: 1 };
  await cluster.setUp({ ...plan, hasDoorman: true });
  await cluster.start(...cluster.addresses.keys());
  await cluster.startLights();
  // Or the first visit would find cold servers.
  for (const member of [0, 1, 2, 3])
    await arrive(cluster, CROWD + 30 + member).cast([true, true, true, true]);
  // She takes her link for slow, so that no reply is overdue just because this machine is busy.
  cluster.siteHeaders.set("/page.css", { "delay-ms": "1000", "cache-control": "no-store" });
  [browser, tabs] = await Promise.all([
    launch(cluster.certificateHash),
    openTabs(cluster.certificateHash),
  ]);
});

beforeEach(() => void doorman.visits.splice(0));

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  await inEach((tab) => tab.driver.goto("about:blank"));
  doorman.hangUp();
  await endLine();
});

after(async () => {
  await Promise.all([browser?.close(), inEach((tab) => tab.driver.close())]);
  await cluster.close();
});

async function review(tab: Tab): Promise<void> {
  await tab.see("Review my answers");
  await tab.driver.evaluate(
    `document.querySelectorAll("fieldset label:first-of-type").forEach((one) => one.click())`,
  );
  await tab.press("Review my answers");
}

/** The most connections that one whole visit makes to one server. */
async function connectionsOfAVisit(tab: Tab): Promise<number> {
  await tab.driver.goto(nextLink());
  // She reads until her hello is answered. An open during its handshake would connect again.
  await tab.see(/^(?!.*Not yet checked if you have voted\.(?! That)).*Review my answers/s);
  await review(tab);
  await tab.see(/Cast my ballot\n/);
  for (const { ciphers } of doorman.visits)
    engines.set(ciphers, engines.get(ciphers) ?? tab.engine);
  await tab.press("Cast my ballot");
  await tab.see("Your ballot is cast");
  // On a busy machine a look-up misses or a receipt is overdue, and she calls the other one too.
  const hosts = hostsOf(tab);
  return Math.max(...hosts.map((one) => hosts.filter((host) => host === one).length));
}

test("a whole visit takes one connection to her sealer, or in WebKitGTK one for each request", async (t) => {
  for (const tab of tabs) {
    const most = await connectionsOfAVisit(tab);
    if (tab.engine === "WebKit") assert.ok(most >= 1 && most <= REQUESTS, tally());
    else assert.equal(most, 1, tally());
  }
  t.diagnostic(tally());
});

test("with lights, an open page asks no server for the hours", async () => {
  const page = await newDevice(browser);
  await page.clock.install();
  await Promise.all([page.waitForResponse("**/lights"), page.goto(cluster.site)]);
  await page.getByLabel("Voting code").fill(at(cluster.codes, lastMember++));
  await press(page, "Continue");
  await Promise.all([page.waitForResponse("**/respond"), answer(page, () => true)]);
  const hellos: string[] = [];
  page.on("request", (call) => call.url().includes("/hello/") && hellos.push(call.url()));
  await page.clock.runFor(20_000);
  await cast(page);
  assert.deepEqual(hellos, []);
});

test("each engine waits for a held handshake, and is served", async (t) => {
  doorman.treat = () => "hold";
  await inEach(async (tab) => {
    await tab.driver.goto(nextLink());
    await review(tab);
  });
  // Her hello gives way to her open, which may cost a connection that she has left.
  await sleep(HELD_FOR / 2);
  const waiting = tally();
  await sleep(HELD_FOR / 2);
  assert.equal(tally(), waiting, "none gave up");
  t.diagnostic(waiting);
  // Only the connections that have waited can serve her.
  doorman.release();
  doorman.treat = () => "hold";
  await inEach((tab) => tab.see(/Cast my ballot\n|has not yet been able to check/));
  doorman.release();
  await inEach(async (tab) => {
    await tab.press("Cast my ballot");
    await tab.see("Your ballot is cast");
  });
});

test("each engine waits at home in a real line, is told of it, and is served", async (t) => {
  await formLine();
  await inEach(async (tab) => {
    await tab.driver.goto(nextLink());
    await tab.see("That is done as you finish the questions");
    await review(tab);
    await tab.press("Cast my ballot, unless I have voted");
    await tab.see(/You are in a line.*you came at \d.*The wait is about \d+ (seconds|minutes)/s);
  });
  assert.deepEqual(doorman.visits, [], "nobody connects before she is called");
  await endLine();
  await inEach((tab) => tab.see("Your ballot is cast"));
  t.diagnostic(tally());
});

test("she keeps her place through a reload, and her earlier vote is found in her turn", async () => {
  const [voter, votersLink] = [await newDevice(browser, PHONE), nextLink()];
  await voter.goto(votersLink);
  await answer(voter, () => true);
  await cast(voter);
  await formLine();
  const [page, again] = [await newDevice(browser, PHONE), await newDevice(browser, PHONE)];
  const ballots = watchBallots(page);
  await page.goto(nextLink());
  await page.getByText("That is done as you finish the questions").waitFor();
  await scan(page, "unchecked-later-phone");
  await answer(page, () => true);
  await page.getByText(/The wait is about \d+ (seconds|minutes)/).waitFor();
  assert.equal(await page.getByRole("button", { name: "Check whether" }).count(), 0);
  await scan(page, "line-review-phone");
  await press(page, "Cast my ballot");
  await heading(page, "You are in a line");
  await scan(page, "line-phone");

  const place = () =>
    page
      .getByText(/you came at/)
      .innerText()
      .then((it) => /at (.*?)\./.exec(it)?.[1]);
  const kept = async () => JSON.parse(String((await stored(page)).at(-1))).kept;
  const [before, { since, sealers }] = [await place(), await kept()];
  await page.reload();
  await pressCast(page);
  assert.equal(await place(), before);
  assert.deepEqual([(await kept()).since, (await kept()).sealers], [since, sealers]);

  const seen = await watchWords(again);
  await again.goto(votersLink);
  await answer(again, () => false);
  await endLine();
  await heading(page, "Your ballot is cast");
  assert.deepEqual(notFresh(ballots, 2), []);
  assert.doesNotMatch(JSON.stringify(await stored(page)), /ticket/);
  await heading(again, "You have already voted");
  assert.doesNotMatch(await seen(), /Cast my ballot(?!, unless)/);
});

test("at a peak she connects when two questions are left, or asks if she has voted, or hides the tab", async () => {
  await formLine();
  const [reader, asker] = [await newDevice(browser), await newDevice(browser)];
  const sleeper = await newDevice(browser);
  for (const page of [reader, asker, sleeper]) {
    await page.goto(nextLink());
    await page.getByText("That is done as you finish the questions").waitFor();
  }
  const paths: string[] = [];
  reader.on(
    "request",
    (call) => call.url().startsWith("https:") && paths.push(new URL(call.url()).pathname),
  );
  await reader.getByRole("radio", { name: "Yes" }).first().check();
  await endLine();
  await press(asker, "Check whether I voted");
  await asker.getByText("Not yet checked").waitFor({ state: "detached" });
  await sleeper.evaluate(`Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"))`);
  await sleeper.waitForFunction(() => Object.values(sessionStorage).join().includes("ticket"));
  assert.deepEqual(paths, []);

  const last = reader.getByRole("radio", { name: "Yes" }).last();
  const top = () => last.evaluate((box) => box.getBoundingClientRect().top + scrollY);
  const before = await top();
  await reader.getByRole("radio", { name: "Yes" }).nth(1).check();
  await reader.getByText("Not yet checked").waitFor({ state: "detached" });
  assert.equal(paths[0], "/ahead/open/look-up");
  assert.equal(await top(), before, "no answer moves under her finger");
});

test("an open whose look-up misses is followed by a hello", async () => {
  const [voter, link] = [await newDevice(browser), nextLink()];
  await voter.goto(link);
  await answer(voter, () => true);
  await cast(voter);
  const page = await newDevice(browser);
  const seen = await watchWords(page);
  await page.route("**/open/look-up", (route) =>
    route.continue({ url: route.request().url().replace("/look-up", "") }),
  );
  await formLine();
  await page.goto(link);
  await page.getByText("That is done as you finish the questions").waitFor();
  await answer(page, () => false);
  await endLine();
  await heading(page, "You have already voted");
  assert.match(await seen(), /has not yet been able to check/);
});

for (const fails of [false, true]) {
  test(`her connection is dead at Cast, and the second name ${fails ? "fails" : "works"}`, async () => {
    const page = await newDevice(browser);
    await page.goto(nextLink());
    await Promise.all([page.waitForResponse("**/respond"), answer(page, () => true)]);
    doorman.visits.length = 0;
    doorman.deafen();
    doorman.treat = (name) => (fails && name.startsWith("cast.") ? "refuse" : "pass");
    const receipt = page.waitForResponse("**/ballots");
    await cast(page);
    const { hostname, port } = new URL((await receipt).url());
    assert.equal(hostname, fails ? "localhost" : "cast.localhost");
    assert.equal(doorman.visits[0]?.host, `cast.localhost:${port}`);
  });
}

test("she gets through a proxy that holds back her acks", async () => {
  const page = await newDevice(browser, { ignoreHTTPSErrors: true });
  const types: (string | undefined)[] = [];
  const ballots = watchBallots(page);
  await page.route("**/ballots", async (route) => {
    const url = route.request().url().replace("cast.", "");
    const response = await route.fetch({ url, timeout: 0 }).catch(() => undefined);
    if (response === undefined) return;
    types.push(response.headers()["content-type"]);
    await route.fulfill({ response }).catch(() => {});
  });
  await page.goto(nextLink());
  await Promise.all([page.waitForResponse("**/respond"), answer(page, () => true)]);
  cluster.signal("SIGSTOP", "replica-1");
  // She takes the silence for a failure, and posts to the other authority too.
  const second = page.waitForRequest("https://cast.localhost:*/ballots");
  await press(page, "Cast my ballot");
  await second.finally(() => cluster.signal("SIGCONT", "replica-1"));
  await heading(page, "Your ballot is cast");
  assert.equal(ballots.size, 1);
  assert.equal(types[0], "application/x-quorate-held");
});

test("while a server holds her post, she is not told to try another network", async (t) => {
  const page = await newDevice(browser, PHONE);
  await page.goto(nextLink());
  await Promise.all([page.waitForResponse("**/respond"), answer(page, () => true)]);
  cluster.signal("SIGSTOP", "replica-1");
  t.after(() => cluster.signal("SIGCONT", "replica-1"));
  await press(page, "Cast my ballot");
  await page.getByText("A server says that it has your ballot").waitFor();
  assert.doesNotMatch(await page.getByRole("main").innerText(), /another network/);
  await scan(page, "held-phone");
  cluster.signal("SIGCONT", "replica-1");
  await heading(page, "Your ballot is cast");
});

test("the close reaches her in the line, and she asks no replica about her code", async () => {
  await formLine();
  const page = await newDevice(browser, PHONE);
  const paths: string[] = [];
  page.on("request", (request) => paths.push(new URL(request.url()).pathname));
  await page.goto(nextLink());
  await pressCast(page);
  await heading(page, "You are in a line");
  await quorate("close", ...cluster.asOperator("officer"), "--yes", "--now");
  await page.getByText("No ballot was cast from this device").waitFor();
  assert.deepEqual(
    paths.filter((path) => path.startsWith("/members/")),
    [],
    `after ${paths.filter((path) => path !== "/lights")}`,
  );
  await scan(page, "ended-phone");
  await press(page, "Check whether I voted");
  await page.getByText("holds no ballot for this code").waitFor();
});
