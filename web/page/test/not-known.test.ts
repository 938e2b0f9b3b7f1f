// What the page says and does while it does not know: whether she has voted, and whose connection
// has failed.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser, Page, Route } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import {
  answer,
  cast,
  heading,
  launch,
  newDevice,
  PHONE,
  press,
  scan,
  watchWords,
} from "./support/browser.ts";
import { Cluster, type NodeName } from "./support/cluster.ts";
import { nodeNetwork } from "./support/member.ts";

const NODES = /^https:/;
const REPLICAS: NodeName[] = ["replica-1", "replica-2", "replica-3", "replica-4"];
const UNCHECKED = "has not yet been able to check whether this code has already voted";

const cluster = new Cluster();
let browser: Browser;
let lastMember = 1;

const votersLink = () => `${cluster.site}#${at(cluster.codes, 0)}`;
const nextCode = () => at(cluster.codes, lastMember++);

before(async () => {
  await cluster.setUp({ title: "Not known", questions: ["Agreed?"], members: 12, authorities: 2 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
  const page = await newDevice(browser);
  await page.goto(votersLink());
  await answer(page, () => true);
  await cast(page);
  await page.context().close();
});

after(async () => {
  await browser?.close();
  await cluster.close();
});

/** The page is closed when the test ends. */
async function phone(t: { after(task: () => unknown): void }): Promise<Page> {
  const page = await newDevice(browser, PHONE);
  t.after(() => page.context().close());
  return page;
}

test("while the board is silent the page says that it has not checked, and then shows her receipt", async (t) => {
  cluster.signal("SIGSTOP", ...REPLICAS);
  t.after(() => cluster.signal("SIGCONT", ...REPLICAS));
  const [voter, other] = [await phone(t), await phone(t)];
  await voter.goto(votersLink());
  await other.goto(`${cluster.site}#${nextCode()}`);
  for (const page of [voter, other]) await page.getByText(UNCHECKED).waitFor();
  await scan(voter, "unchecked-phone");
  cluster.signal("SIGCONT", ...REPLICAS);
  await heading(voter, "You have already voted");
  await other.getByText(UNCHECKED).waitFor({ state: "detached" });
  await scan(other, "checked-phone");
  await answer(other, () => true);
  await cast(other);
});

test("with a replica stopped, each of a dozen new browsers shows her receipt", async (t) => {
  cluster.signal("SIGSTOP", "replica-2");
  t.after(() => cluster.signal("SIGCONT", "replica-2"));
  for (let device = 0; device < 12; device++) {
    const page = await phone(t);
    await page.goto(votersLink());
    await heading(page, "You have already voted");
    await page.context().close();
  }
});

/** Every sealer greets her without a word from the board. */
async function withoutLookUps(page: Page): Promise<void> {
  const headers = { "access-control-allow-origin": "*" };
  await page.route("**/look-up", async (route) => {
    const { host: address, pathname } = new URL(route.request().url());
    const path = pathname.replace("/look-up", "");
    const { body } = await nodeNetwork(cluster)({ address, path, timeout: 60_000 });
    await route.fulfill({ headers, body: Buffer.from(body) });
  });
}

test("if no sealer ever hears the board in time, she still gets her receipt", async (t) => {
  const page = await phone(t);
  await withoutLookUps(page);
  await page.goto(votersLink());
  await heading(page, "You have already voted");
});

test("after one look-up that missed, she can have it checked at once", async (t) => {
  const page = await phone(t);
  await withoutLookUps(page);
  // With one server silent, too few have failed her for the page to turn to the replicas by itself.
  await page.route(`https://${cluster.addresses.get("authority-2")}/**`, (route) => route.abort());
  await page.goto(votersLink());
  await page.getByText(UNCHECKED).waitFor();
  await press(page, "Check whether I voted");
  await heading(page, "You have already voted");
});

test("her answers do not move when the page says that a look-up has missed", async (t) => {
  const page = await phone(t);
  await page.setViewportSize({ width: 375, height: 600 });
  await withoutLookUps(page);
  const asked = new Promise<Route>((give) => page.route("**/look-up", give, { times: 1 }));
  await page.goto(`${cluster.site}#${nextCode()}`);
  const top = async () => (await page.getByRole("radio", { name: "No" }).boundingBox())?.y ?? 0;
  const before = await top();
  await (await asked).fallback();
  await page.locator(".unchecked .notice, .unchecked:empty").waitFor({ state: "attached" });
  const moved = (await top()) - before;
  assert.ok(Math.abs(moved) < 1, `by ${moved} px`);
});

test("a network that reaches the site and no server is named as a possible cause", async (t) => {
  const page = await phone(t);
  await page.route(NODES, (route) => route.abort());
  await page.goto(`${cluster.site}#${nextCode()}`);
  await heading(page, "The election's servers do not answer");
  assert.match(await page.getByRole("main").innerText(), /Try another network/);
  await scan(page, "blocked-phone");
});

test("so it is when she has a ballot, and gets no receipt", async (t) => {
  const page = await phone(t);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await Promise.all([
    page.waitForResponse("**/respond").then((it) => it.finished()),
    answer(page, () => true),
  ]);
  await page.route(NODES, (route) => route.abort());
  await press(page, "Cast my ballot");
  await page.getByText("try another network").waitFor();
});

const OUTAGES = [
  {
    name: "offline",
    says: "This device is offline",
    begin: (page: Page) => page.context().setOffline(true),
    end: (page: Page) => page.context().setOffline(false),
  },
  {
    name: "behind a dead router",
    says: "so check your connection",
    begin: (page: Page) => page.route("**", (route) => route.abort()),
    end: (page: Page) => page.unrouteAll(),
  },
  {
    name: "away from the tab",
    says: "The election's servers do not answer",
    begin: (page: Page) => page.route(NODES, (route) => route.abort()),
    end: async (page: Page) => {
      await page.unrouteAll();
      await page.evaluate(`document.dispatchEvent(new Event("visibilitychange"))`);
    },
  },
];

/** In milliseconds. After a gap of this length between her tries, the next is over 10 s. */
const LONG_GAP = 6000;

describe("her next try waits for no gap once she is back", { concurrency: true }, () => {
  for (const { name, says, begin, end } of OUTAGES) {
    test(name, async (t) => {
      const page = await phone(t);
      const seen = await watchWords(page);
      await Promise.all([page.waitForResponse(NODES), page.goto(cluster.site)]);
      await page.getByLabel("Voting code").fill(nextCode());
      await begin(page);
      await press(page, "Continue");
      await page.getByText(says).waitFor();
      await scan(page, name.replaceAll(" ", "-"));
      const nextTry = () => page.waitForEvent("requestfailed", (call) => NODES.test(call.url()));
      for (let gap = 0; gap < LONG_GAP; ) {
        const since = Date.now();
        await nextTry();
        gap = Date.now() - since;
      }
      const tried = page.waitForResponse(NODES, { timeout: LONG_GAP + 2000 });
      await end(page);
      await tried;
      await heading(page, "Your ballot");
      if (says !== "The election's servers do not answer") {
        assert.doesNotMatch(await seen(), /Too few|servers do not answer/);
      }
    });
  }
});
