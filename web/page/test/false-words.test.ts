// What the page tells her on one node's word, or on its own memory. The tests run in order, through
// an election that was extended, and whose board at last loses its log.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import type { Browser, Page, Route } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import { readGreeting } from "../src/protocol/line.ts";
import { watchBallots, watchTickets } from "./support/ballots.ts";
import {
  answer,
  cast,
  heading,
  launch,
  newDevice,
  press,
  scan,
  tidyAfterTests,
  untilChecked,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { lookUpInTime } from "./support/look-up.ts";
import { manifestOf, nodeNetwork } from "./support/member.ts";
import { eventually, quorate } from "./support/programs.ts";

const headers = { "access-control-allow-origin": "*" };
const OPENS = /\/open(\/look-up)?$/;
const REFUSALS = { busy: 503, early: 425, late: 410 };

const refuse = (status: number) => (route: Route) =>
  route.fulfill({ status, headers, contentType: "text/plain", body: "no" });

const cluster = new Cluster();
let browser: Browser;
let lastMember = 0;

const nextCode = () => at(cluster.codes, lastMember++);
const title = (page: Page) => page.getByRole("heading", { level: 1 }).innerText();
const main = (page: Page) => page.getByRole("main").innerText();
const receiptShown = (page: Page) => page.getByRole("link", { name: "Save my receipt" }).waitFor();

async function hello(address: string, path: string) {
  const { body } = await nodeNetwork(cluster)({ address, path, timeout: 5000 });
  return { body, ...readGreeting(manifestOf(cluster), body) };
}

/** The first authority that she asks for one of these paths is the liar. All others are honest. */
async function oneLiar(page: Page, paths: RegExp, lie: (route: Route, url: URL) => Promise<void>) {
  let liar: string | undefined;
  await page.route(paths, (route) => {
    const url = new URL(route.request().url());
    liar ??= url.host;
    return url.host === liar ? lie(route, url) : route.continue();
  });
}

/** Gives every title that the page has had. */
async function watchTitles(page: Page): Promise<() => Promise<string[]>> {
  await page.addInitScript(`window.titles = new Set();
    new MutationObserver(() => titles.add(document.querySelector("h1")?.textContent))
      .observe(document, { childList: true, subtree: true });`);
  return () => page.evaluate("[...titles]");
}

async function vote(page: Page, code: string, yes = true): Promise<void> {
  await page.goto(`${cluster.site}#${code}`);
  await answer(page, () => yes);
  await cast(page);
}

/** She casts "yes", and her posts do not arrive. */
async function castInVain(page: Page, code: string): Promise<void> {
  await page.goto(`${cluster.site}#${code}`);
  await answer(page, () => true);
  await page.route("**/ballots", (route) => route.abort());
  await Promise.all([page.waitForRequest("**/ballots"), press(page, "Cast my ballot")]);
}

before(async () => {
  const plan = { title: "Words", questions: ["Agreed?"], members: 16, authorities: 3 };
  await cluster.setUp({ ...plan, opensInHours: -2, overdue: true });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
  await extend();
});

async function extend(): Promise<void> {
  const lastDay = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
  for (const name of ["authority-1", "authority-2"] as const) {
    const closes = ["--closes", `${lastDay} 24:00`, "--yes"];
    await quorate("election", "extend", ...cluster.asOperator(name), ...closes);
  }
  for (const [name, address] of cluster.addresses) {
    if (!name.startsWith("authority")) continue;
    await eventually(name, async () => (await hello(address, "/hello/0")).extension.length > 0);
  }
}

tidyAfterTests(cluster, () => browser);

test("one sealer that hides the extension keeps neither it nor her ballot from her", async () => {
  const page = await newDevice(browser);
  await oneLiar(page, /\/hello\//, async (route, { host, pathname }) => {
    const { body, extension } = await hello(host, pathname);
    await route.fulfill({ headers, body: Buffer.from(body.slice(0, -extension.length)) });
  });
  await page.goto(`${cluster.site}#${nextCode()}`);
  await heading(page, "Your ballot");
  await page.getByText("Deadline, extended").waitFor();
});

test("a lying replica and one that is behind do not hide the extension", async () => {
  const page = await newDevice(browser);
  await page.route("**/hello/**", (route) => route.abort());
  await page.route("**/extension", (route) => route.fulfill({ status: 404, headers }), {
    times: 2,
  });
  await page.goto(`${cluster.site}receipt.html`);
  await page.getByText("Deadline, extended").waitFor();
});

test("no refusal of one sealer's takes the place of her review", async () => {
  for (const status of Object.values(REFUSALS)) {
    const page = await newDevice(browser);
    const titles = await watchTitles(page);
    await oneLiar(page, OPENS, refuse(status));
    await page.goto(`${cluster.site}#${nextCode()}`);
    await heading(page, "Your ballot");
    await page.getByRole("radio", { name: "Yes" }).check();
    await Promise.all([page.waitForRequest("**/respond"), press(page, "Review my answers")]);
    const seen = await titles();
    assert.deepEqual(seen.slice(seen.indexOf("Your ballot") + 1), ["Review your answers"]);
  }
});

test("enough sealers' word that she is late is shown above her review", async () => {
  const page = await newDevice(browser);
  await page.route(OPENS, refuse(REFUSALS.late));
  await page.goto(`${cluster.site}#${nextCode()}`);
  await answer(page, () => true);
  await page.getByText("The servers say that it is too late to begin").waitFor();
  assert.equal(await title(page), "Review your answers");
});

test("a sealer that says that it is too early does not stop one whose clock is slow", async () => {
  const page = await newDevice(browser);
  const titles = await watchTitles(page);
  const slowBy = 86_400_000;
  const slow = `{ const { now } = Date; Date.now = () => now() - ${slowBy}; }`;
  await page.addInitScript(slow);
  await page.route("**/worker.js*", async (route) => {
    const script = await (await route.fetch()).text();
    await route.fulfill({ contentType: "text/javascript", body: slow + script });
  });
  await oneLiar(page, OPENS, refuse(REFUSALS.early));
  await vote(page, nextCode());
  assert.ok(!(await titles()).includes("Voting has not opened yet"));
});

test("another device's ballot is never shown as the one that she cast here", async () => {
  const code = nextCode();
  const first = await newDevice(browser);
  await castInVain(first, code);
  await vote(await newDevice(browser), code, false);

  const second = await first.context().newPage();
  await second.goto(`${cluster.site}status.html`);
  await second.getByText("saved on this device was not accepted").waitFor();
  await second.goto(`${cluster.site}#${code}`);
  await receiptShown(second);
  await first.reload();
  await receiptShown(first);
  assert.equal(await title(first), "You have already voted");
  assert.match(await main(first), /were not used/);
});

test("with storage lost, an earlier ballot's receipt is not shown for her new answers", async () => {
  const code = nextCode();
  const first = await newDevice(browser);
  const ballots = watchBallots(first);
  await castInVain(first, code);
  const page = await first.context().newPage();
  await first.close();
  await page.route("**/ballots", (route) => route.abort());
  await page.goto(cluster.site);
  await page.getByText("saved on this device has no receipt yet").waitFor();
  // As when a browser closes the database under a page that is in the background.
  await page.evaluate(`void (IDBDatabase.prototype.transaction = () => {
    throw new DOMException("The database connection is closing.", "InvalidStateError");
  })`);
  await page.getByLabel("Voting code").fill(code);
  await press(page, "Continue");
  await page.getByRole("heading", { name: /^(Your ballot|Waiting for your receipt)$/ }).waitFor();
  assert.equal(await title(page), "Waiting for your receipt");
  await page.unrouteAll();
  await receiptShown(page);
  assert.match(await main(page), /had already made a ballot/);
  assert.equal(ballots.size, 1);
});

test("her first ticket outlasts the tab", async () => {
  const code = nextCode();
  const shown: string[] = [];
  const device = (await newDevice(browser)).context();
  for (const _ of ["first tab", "second tab"]) {
    const page = await device.newPage();
    const tickets = watchTickets(page);
    await page.goto(`${cluster.site}#${code}`);
    await untilChecked(page);
    await Promise.all([page.waitForRequest("**/respond"), answer(page, () => true)]);
    shown.push(...tickets);
    await page.close();
  }
  assert.ok(shown.length >= 2);
  assert.equal(new Set(shown).size, 1);
});

test("a ballot that the log has lost is posted again, and is not called counted if too late", async () => {
  const [soon, late] = [await newDevice(browser), await newDevice(browser)];
  const [soonCode, lateCode] = [nextCode(), nextCode()];
  const ballots = watchBallots(soon);
  await vote(soon, soonCode);
  await vote(late, lateCode);
  const receipt = await late.locator("details textarea").inputValue();
  const [fetched, fetchedCode] = [await newDevice(browser), nextCode()];
  await vote(await newDevice(browser), fetchedCode);
  await lookUpInTime(fetched, cluster, lastMember - 1);
  await fetched.goto(`${cluster.site}#${fetchedCode}`);
  await heading(fetched, "You have already voted");
  await fetched.unrouteAll();
  await cluster.startAfresh();
  await extend();

  await late.getByRole("link", { name: "Check a receipt" }).click();
  await late.getByLabel("Or paste the receipt").fill(receipt);
  await press(late, "Check the receipt");
  await late.locator(".findings .notice").waitFor();
  assert.match(await main(late), /does not hold this ballot/);

  const again = await soon.context().newPage();
  await again.goto(`${cluster.site}#${soonCode}`);
  // The manifest and the extension come before it.
  await again.getByRole("definition").getByText(/^2$/).waitFor();
  assert.equal(ballots.size, 1);

  // A receipt that was only fetched is not kept, so it cannot outlast its ballot.
  await fetched.reload();
  await heading(fetched, "Enter your voting code");
  await vote(fetched, fetchedCode);

  await quorate("close", ...cluster.asOperator("officer"), "--yes");
  await again.reload();
  await again.getByText("it is part of the count").waitFor();
  const after = await late.context().newPage();
  await after.goto(`${cluster.site}#${lateCode}`);
  await heading(after, "Your ballot is not in the public record");
  await after.getByRole("link", { name: "See the result" }).waitFor();
  await receiptShown(after);
  assert.doesNotMatch(await main(after), /part of the count/);
  await scan(after, "lost");
});
