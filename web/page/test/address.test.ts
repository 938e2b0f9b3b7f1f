// In Firefox, Enter in the address bar wipes the state of the page's history entry.
import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Page } from "puppeteer-core";
import { at } from "../src/protocol/bytes.ts";
import { PATIENCE } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { inFirefoxWindow, launchFirefox, NO_STORAGE, see, tap } from "./support/puppet.ts";

const cluster = new Cluster();

before(async () => {
  const plan = { title: "Entered", questions: ["Agreed?"], members: 2, authorities: 2 };
  await cluster.setUp({ ...plan, replicas: 1 });
  await cluster.start(...cluster.addresses.keys());
});
after(() => cluster.close());

async function atHerQuestions(t: TestContext, member: number, prefs = {}): Promise<Page> {
  const browser = await launchFirefox(prefs, { acceptInsecureCerts: true });
  t.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE);
  page.on("dialog", (dialog) => dialog.accept());
  await page.goto(cluster.site);
  await page.waitForSelector("#code");
  await page.type("#code", at(cluster.codes, member));
  await tap(page, "form button");
  await tap(page, "label");
  return page;
}

async function pressEnter(page: Page): Promise<void> {
  const keys = "gURLBar.value = gBrowser.currentURI.spec; gURLBar.handleCommand()";
  await inFirefoxWindow(page, `gURLBar.focus(); ${keys}`);
  await page.waitForFunction("history.state === null");
}

async function review(page: Page): Promise<void> {
  await tap(page, "form button");
  await see(page, "Cast my ballot");
}

/** Returns once the page has heard of the move. */
const move = (page: Page, action: string) =>
  page.evaluate(`new Promise((done) => {
    addEventListener("popstate", () => done(), { once: true });
    ${action};
  })`);

const CHANGE = `document.querySelector(".card > .actions .quiet").click()`;

for (const [storage, prefs] of Object.entries({ allowed: {}, blocked: NO_STORAGE })) {
  test(`her answers outlast Enter, with storage ${storage}`, async (t) => {
    const page = await atHerQuestions(t, 0, prefs);
    await page.evaluate(`addEventListener("beforeunload", () => { window.isLeaving = true; })`);
    const keepsAnswers = async (action: string) => {
      await move(page, action);
      const kept = `!window.isLeaving && document.querySelector("input:checked") !== null`;
      assert.ok(await page.evaluate(kept), `the page loads anew after ${action}`);
    };
    await pressEnter(page);
    await review(page);
    await keepsAnswers(CHANGE);
    await review(page);
    await pressEnter(page);
    await keepsAnswers("history.back()");
    await keepsAnswers("history.forward()");
  });
}

test("with storage blocked, her ticket and her ballot outlast Enter and a reload", async (t) => {
  const page = await atHerQuestions(t, 1, NO_STORAGE);
  const enterAndReload = async (shows: string) => {
    await pressEnter(page);
    await page.evaluate("window.isOld = true; setTimeout(() => location.reload())");
    await page.waitForFunction("!window.isOld");
    await see(page, shows);
  };
  await page.waitForFunction(() => JSON.stringify(history.state).includes("ticket"));
  await page.waitForFunction(() => JSON.stringify(history.state).includes("since"));
  const tickets = await page.evaluate("history.state.arrivals");
  await enterAndReload("Enter your voting code");
  assert.deepEqual(await page.evaluate("history.state.arrivals"), tickets);
  await page.type("#code", at(cluster.codes, 1));
  await tap(page, "form button");
  await tap(page, "label");
  await review(page);
  await tap(page, ".card > .actions button");
  await see(page, "Your ballot is cast");
  await enterAndReload("Your ballot is cast");
});
