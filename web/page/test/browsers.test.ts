// A member's whole journey in Chromium and in Firefox, on the narrowest screens. Puppeteer drives it,
// since Playwright needs a Firefox of its own making.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import axe from "axe-core";
import puppeteer, { type Browser, type Page } from "puppeteer-core";
import { at } from "../src/protocol/bytes.ts";
import { AXE_RUN, findBrowser, layoutFaults, PATIENCE, settings } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { eventually, quorate } from "./support/programs.ts";
import { see, tap } from "./support/puppet.ts";

const MOTION = "That the society:\n(a) sells the old warehouse;\n(b) buys a new one.";

/** A page at 200% zoom lays itself out as if the screen were half as wide. */
const SCREENS = [
  { name: "320px", width: 320, height: 568, deviceScaleFactor: 1 },
  { name: "320px-zoomed", width: 160, height: 284, deviceScaleFactor: 2 },
];

const cluster = new Cluster();
const browsers = new Map<string, Browser>();
const receipts = new Map<string, string>();
let lastMember = 0;

/** Fails on an axe finding, on anything off the screen's side, and on a short word that is cut in two. */
async function scan(page: Page, name: string): Promise<void> {
  await page.evaluate(axe.source);
  assert.deepEqual(await page.evaluate(AXE_RUN), [], name);
  assert.deepEqual(await page.evaluate(layoutFaults(10)), [], name);
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
  }
}

async function newDevice(browser: string, screen: (typeof SCREENS)[number]): Promise<Page> {
  const context = await browsers.get(browser)?.createBrowserContext();
  const page = await (context ?? assert.fail()).newPage();
  page.setDefaultTimeout(PATIENCE);
  await page.setViewport(screen);
  return page;
}

async function paste(page: Page, selector: string, text: string): Promise<void> {
  await page.waitForSelector(selector);
  await page.evaluate(`document.querySelector("${selector}").value = ${JSON.stringify(text)}`);
  await tap(page, "form button");
}

before(async () => {
  const questions = [MOTION, "Colour", "Directors"];
  await cluster.setUp({ title: "Meeting", questions, members: 6, authorities: 3, mixed: true });
  await cluster.start(...cluster.addresses.keys());
  const chromium = settings(cluster.certificateHash, ["--no-sandbox"]);
  browsers.set("chromium", await puppeteer.launch(chromium));
  const firefox = { executablePath: findBrowser("FIREFOX"), acceptInsecureCerts: true };
  browsers.set("firefox", await puppeteer.launch({ browser: "firefox", ...firefox }));
});

after(async () => {
  for (const browser of browsers.values()) await browser.close();
  await cluster.close();
});

const CASES = ["chromium", "firefox"].flatMap((browser) =>
  SCREENS.map((screen) => ({ browser, screen, name: `${browser}-${screen.name}` })),
);

for (const { browser, screen, name } of CASES) {
  test(`${name}: from a pasted link to a saved receipt`, async () => {
    const page = await newDevice(browser, screen);
    await page.goto(cluster.site);
    await see(page, "Enter your voting code");
    await scan(page, `${name}-code`);
    const code = at(cluster.codes, lastMember++);
    await paste(page, "#code", `<${cluster.site}?utm_source=mail#${code}>\u200b.`);
    await see(page, MOTION);
    for (const q of [1, 2, 3]) await tap(page, `.rows > li:nth-child(${q}) label:nth-of-type(2)`);
    await scan(page, `${name}-questions`);
    await tap(page, "form button");
    await see(page, "These answers are not cast yet");
    await see(page, MOTION);
    await scan(page, `${name}-review`);
    assert.match(
      await page.$eval("header", (header) => header.textContent),
      /Deadline: \w+ \d+, \d{4}/,
    );
    await tap(page, ".card > .actions button");
    await see(page, "Your ballot is cast");
    await scan(page, `${name}-receipt`);

    // The page may not fetch its own download, so the test has it made again and keeps the blob.
    await page.evaluateOnNewDocument(
      "URL.createObjectURL = (blob) => ((window.saved = blob), '#')",
    );
    await page.reload();
    await see(page, "Save my receipt");
    const receipt = String(await page.evaluate("saved.text()"));
    assert.match(receipt, /^Receipt for a ballot in: Meeting\nSaved on \w+ \d+, \d{4}/);
    receipts.set(name, receipt);
    await page.click('nav a[href="status.html"]');
    await see(page, "Voting is open.");
    await see(page, "The result is counted as soon as");
    await scan(page, `${name}-status`);
    await page.browserContext().close();
  });
}

test("a browser that is too old is told so, and shown no ballot", async () => {
  for (const browser of browsers.keys()) {
    const page = await newDevice(browser, at(SCREENS, 0));
    await page.evaluateOnNewDocument("delete globalThis.structuredClone");
    await page.goto(`${cluster.site}#${cluster.codes[5]}`);
    await see(page, "This browser is too old");
    await scan(page, `${browser}-too-old`);
    assert.equal(await page.$("input, textarea"), null);
    await page.browserContext().close();
  }
});

test("the scripts use nothing that the oldest browsers lack", () => {
  const newer =
    /\.(toSorted|toReversed|toSpliced|with|findLast\w*|groupBy|withResolvers|fromAsync|throwIfAborted|requestSubmit|isWellFormed|union)\(|AbortSignal\.|\(\?<[=!]/g;
  for (const name of ["page.js", "worker.js"]) {
    assert.equal(readFileSync(cluster.path("site", name), "utf8").match(newer), null, name);
  }
});

test("after the close, each member is told when it was, that she counted, and the result", async () => {
  await quorate("close", ...cluster.asOperator("officer"), "--yes");
  await eventually("the tally", async () => {
    return JSON.parse(await quorate("audit", cluster.election, "--replicas", "--json")).yes;
  });
  for (const [member, { browser, screen, name }] of CASES.entries()) {
    const page = await newDevice(browser, screen);
    await page.goto(cluster.site);
    await see(page, "The returning officer closed the voting on");
    await paste(page, "#code", at(cluster.codes, member));
    // A sealer that the board keeps waiting proves only the close. She then asks for herself.
    await page.waitForSelector("main ::-p-text(Save my receipt), main ::-p-text(Check whether I)");
    if (await page.$("main ::-p-text(Check whether I)"))
      await tap(page, "::-p-text(Check whether I)");
    await see(page, "it is part of the count");
    await scan(page, `${name}-after-close`);
    await tap(page, 'a[href="status.html"]');
    await see(page, "the result is out");
    await see(page, "This page has not recounted");
    await scan(page, `${name}-result`);
    await page.click('nav a[href="receipt.html"]');
    await paste(page, "#pasted", receipts.get(name) ?? "");
    await see(page, "It is in the count");
    await scan(page, `${name}-check`);
    await page.browserContext().close();
  }
  writeFileSync(cluster.path("receipt.txt"), receipts.get("firefox-320px") ?? "");
  const pinned = ["--election", cluster.site, "--id", cluster.id];
  const checked = await quorate("receipt", "check", cluster.path("receipt.txt"), ...pinned);
  assert.match(checked, /In the count: yes/);
});
