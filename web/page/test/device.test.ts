// What one device, its tabs and the people who share it can do to a ballot.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import { notFresh, watchBallots } from "./support/ballots.ts";
import {
  answer,
  cast,
  heading,
  launch,
  leaveAnswers,
  newDevice,
  PHONE,
  press,
  scan,
  tidyAfterTests,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { eventually } from "./support/programs.ts";

const cluster = new Cluster();
let browser: Browser;
let lastMember = 0;

const nextCode = () => at(cluster.codes, lastMember++);
const title = (page: Page) => page.getByRole("heading", { level: 1 }).textContent();
const chosen = (page: Page) => page.getByRole("radio", { checked: true }).count();

async function review(page: Page, code: string, yes = true): Promise<void> {
  await page.goto(`${cluster.site}#${code}`);
  await answer(page, () => yes);
}

before(async () => {
  const questions = ["Adopt the accounts?", "Reappoint the auditors?"];
  await cluster.setUp({ title: "One device", questions, members: 30, authorities: 3 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

tidyAfterTests(cluster, () => browser);

test("a double tap on the review button never reaches Cast", async () => {
  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await heading(page, "Your ballot");
  for (const radio of await page.getByRole("radio", { name: "Yes" }).all()) await radio.check();
  // The test holds the page's clock, so the taps are close together however busy this machine is.
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 5000);
  await press(page, "Review my answers");
  const button = page.getByRole("button", { name: "Cast my ballot" });
  for (let tap = 0; tap < 3; tap++) {
    await page.clock.runFor(400);
    await button.tap({ force: true });
    assert.equal(await title(page), "Review your answers");
  }
  await page.clock.resume();
  await cast(page);
});

test("a device that has had the receipt shows it again with no server at hand", async () => {
  const page = await newDevice(browser);
  const code = nextCode();
  await review(page, code);
  await cast(page);
  await page.context().route(/^https:/, (route) => route.abort());
  await page.reload();
  await heading(page, "Your ballot is cast");
  const tab = await page.context().newPage();
  await tab.goto(`${cluster.site}#${code}`);
  await heading(tab, "You have already voted");
  await tab.getByRole("link", { name: "Save my receipt" }).waitFor();
});

test("a ballot whose receipt was lost on the way is not called uncast", async () => {
  const page = await newDevice(browser, PHONE);
  await review(page, nextCode());
  await page.route("**/ballots", () => {});
  await Promise.all([page.waitForRequest("**/ballots"), press(page, "Cast my ballot")]);
  await page.getByText("may already be cast").waitFor();
  assert.equal(await page.getByText(/not cast|not voted/i).count(), 0);
});

test("a second tab says that its answers were not used, after a reload too", async () => {
  const first = await newDevice(browser);
  const second = await first.context().newPage();
  const ballots = watchBallots(first);
  const code = nextCode();
  await review(first, code);
  await review(second, code, false);
  await first.bringToFront();
  await cast(first);
  await second.bringToFront();
  for (const _ of ["at once", "reloaded"]) {
    await heading(second, "You have already voted");
    await second.getByText("in this tab were not used").waitFor();
    assert.equal(await second.locator(".tick").count(), 0);
    await scan(second, "unused-answers");
    await second.reload();
  }
  assert.equal(ballots.size, 1);
});

test("her ballot and receipt lie where every release looks for them", async () => {
  const page = await newDevice(browser);
  await review(page, nextCode());
  await cast(page);
  const layout = await page.evaluate(`(async () => {
    const result = (request) => new Promise((give) => (request.onsuccess = () => give(request.result)));
    const database = await result(indexedDB.open("quorate", 1));
    const store = () => database.transaction("ballots").objectStore("ballots");
    const [ballot, receipt] = await result(store().getAll());
    const keys = [...(await result(store().getAllKeys())), ...Object.keys(sessionStorage)];
    const names = keys.map((key) => key.replace(/[0-9a-f]{64}/, "ID").replace(/[0-9]+$/, "N"));
    return [...names, ballot.constructor.name, typeof receipt.position, typeof receipt.proof];
  })()`);
  assert.deepEqual(layout, [
    ...["ballot/N", "receipt/N", "visit"].map((name) => `quorate/1/ID/${name}`),
    ...["Uint8Array", "number", "string"],
  ]);
});

test("she can leave a ballot, and nothing of her stays in the tab", async () => {
  const page = await newDevice(browser);
  const code = nextCode();
  await review(page, code);
  await page.getByText(`ends in ${code.slice(-5)}`).waitFor();
  await leaveAnswers(page);
  await heading(page, "Enter your voting code");
  await page.reload();
  await heading(page, "Enter your voting code");
  assert.deepEqual(await page.evaluate("Object.values(sessionStorage)"), ["{}"]);
});

test("the next person who opens the site in her tab is asked for a code", async () => {
  const page = await newDevice(browser);
  await review(page, nextCode());
  await page.goto("about:blank");
  await page.goto(cluster.site);
  await heading(page, "Enter your voting code");
});

test("a ballot left alone is hidden, and only its own code brings the answers back", async () => {
  const page = await newDevice(browser);
  const [hers, his] = [nextCode(), nextCode()];
  await page.clock.install();
  await review(page, hers);
  for (const [code, view] of [
    [hers, "Review your answers"],
    [his, "Your ballot"],
  ] as const) {
    await page.clock.fastForward("16:00");
    await page.getByText("left alone").waitFor();
    await page.getByLabel("Voting code").fill(code);
    await press(page, "Continue");
    await heading(page, view);
    await page.getByText(`ends in ${code.slice(-5)}`).waitFor();
  }
  assert.equal(await chosen(page), 0);
});

test("another member's link in the same tab starts that member's ballot", async () => {
  const page = await newDevice(browser);
  await review(page, nextCode());
  const his = nextCode();
  await page.goto(`${cluster.site}#${his}`);
  await press(page, "Leave, and lose the answers");
  await page.getByText(`ends in ${his.slice(-5)}`).waitFor();
  assert.equal(await chosen(page), 0);
});

test("Back and the page's tabs keep her answers, and a reload says that it clears them", async () => {
  const page = await newDevice(browser);
  await review(page, nextCode());
  await page.goBack();
  await heading(page, "Your ballot");
  await page.getByRole("link", { name: "Status" }).click();
  await heading(page, "Status and result");
  await page.getByRole("link", { name: "Check a receipt" }).click();
  await page.goBack();
  await page.getByRole("link", { name: "Vote", exact: true }).click();
  assert.equal(await chosen(page), 2);
  const [warning] = await Promise.all([page.waitForEvent("dialog"), page.reload()]);
  assert.equal(warning.type(), "beforeunload");
  await page.getByText("cleared your answers").waitFor();
  assert.equal(await chosen(page), 0);
});

test("storage that never answers does not stop her", async () => {
  const page = await newDevice(browser);
  await page.addInitScript("indexedDB.open = () => ({})");
  await review(page, nextCode());
  await cast(page);
});

test("an authority that is back by the time she reviews gets a fresh slot", async () => {
  const page = await newDevice(browser);
  const ballots = watchBallots(page);
  await cluster.kill("authority-3");
  await page.goto(`${cluster.site}#${nextCode()}`);
  await heading(page, "Your ballot");
  await cluster.start("authority-3");
  for (const name of ["authority-1", "authority-2"] as const) {
    await eventually("its link", async () => (await cluster.line(name)).silent.length === 0);
  }
  await answer(page, () => true);
  await cast(page);
  assert.deepEqual(notFresh(ballots, 3), []);
});

test("with an authority down, a laptop is told that her phone has voted", async () => {
  await cluster.kill("authority-3");
  const [laptop, phone] = [await newDevice(browser), await newDevice(browser)];
  const fromPhone = watchBallots(phone);
  const code = nextCode();
  await review(laptop, code, false);
  await review(phone, code);
  await cast(phone);
  assert.deepEqual(notFresh(fromPhone, 3), [3]);
  await press(laptop, "Cast my ballot");
  await heading(laptop, "You have already voted");
});

test("so is a laptop that lost its network while posting, once it is back", async () => {
  const [laptop, phone] = [await newDevice(browser), await newDevice(browser)];
  const code = nextCode();
  await review(laptop, code, false);
  await laptop.route("**/ballots", (route) => route.abort());
  await Promise.all([laptop.waitForRequest("**/ballots"), press(laptop, "Cast my ballot")]);
  await laptop.route(/^https:/, (route) => route.abort());
  await laptop.getByText("Your ballot is saved on this device").waitFor();
  await review(phone, code);
  await cast(phone);
  await laptop.unrouteAll();
  await heading(laptop, "You have already voted");
  await laptop.getByText("were not used").waitFor();
});

test("servers that swallow every request leave no live ballot", async () => {
  const page = await newDevice(browser);
  const sent: string[] = [];
  await page.route(/^https:/, (route) => void sent.push(new URL(route.request().url()).pathname));
  await page.goto(`${cluster.site}#${nextCode()}`);
  await page.getByText("no ballot can be cast just now").waitFor();
  const first = sent.slice(0, 3);
  await heading(page, "The election's servers do not answer");
  assert.match(first[0] ?? "nothing", /^\/hello\//);
  for (const path of first) assert.match(path, /^\/(hello|members)\//);
  assert.equal(await page.getByRole("radio").count(), 0);
});

test("after the shutdown there is no ballot to fill in", async () => {
  await cluster.kill(...cluster.addresses.keys());
  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await heading(page, "The election's servers do not answer");
  assert.equal(await page.getByRole("radio").count(), 0);
  await scan(page, "silent-phone");
});
