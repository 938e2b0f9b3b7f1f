// What Chromium and Firefox write to their disks. One profile plays both devices of the device check.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import puppeteer, { type LaunchOptions, type Page } from "puppeteer-core";
import { bundleInto } from "../bundle.ts";
import { at } from "../src/protocol/bytes.ts";
import { decryptDisclosure } from "../src/protocol/disclosure-key.ts";
import { findBrowser, PATIENCE, settings } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { filesWith } from "./support/profile.ts";
import { eventually, quorate } from "./support/programs.ts";
import { see, tap } from "./support/puppet.ts";
import { serve } from "./support/static-site.ts";

/** A browser saves a control with its id, its name or its value, so each answer has this in all. */
const ANSWER = "jqxzanswer";

const ANSWER_ALL = `for (const [q, group] of [...document.querySelectorAll("fieldset")].entries()) {
  for (const [o, control] of [...group.querySelectorAll("select, input")].entries()) {
    Object.assign(control, { id: "${ANSWER}" + q + o, name: "${ANSWER}" + q });
    for (const option of control.options ?? []) option.value = "${ANSWER}" + option.index;
    if (control.options) {
      control.selectedIndex = o + 1;
      for (const type of ["input", "change"]) control.dispatchEvent(new Event(type, { bubbles: true }));
    } else if (o === 0) control.click();
  }
}`;

const cluster = new Cluster();
const checker = await serve(cluster.path("checker"));

const BROWSERS: Record<string, () => LaunchOptions> = {
  chromium: () => settings(cluster.certificateHash, ["--no-sandbox"]),
  firefox: () => ({
    browser: "firefox",
    executablePath: findBrowser("FIREFOX"),
    acceptInsecureCerts: true,
    extraPrefsFirefox: {
      "browser.sessionstore.interval": 1000,
      "browser.sessionstore.interval.idle": 1000,
    },
  }),
};

before(async () => {
  const plan = { title: "Disks", questions: ["A", "B", "C", "D"], members: 4, authorities: 2 };
  await cluster.setUp({ ...plan, replicas: 1, graded: true, checker: checker.address });
  await quorate(
    "site",
    "--election",
    cluster.election,
    "--checker",
    "--out",
    cluster.path("checker"),
  );
  await bundleInto(cluster.path("checker"));
  await cluster.start(...cluster.addresses.keys());
});

after(async () => {
  checker.close();
  await cluster.close();
});

async function square(page: Page, kind: string): Promise<string> {
  const script = `document.querySelector("main").textContent.match(/#${kind}-(([0-9a-f]{2})+)/)?.[1]`;
  return String(await (await page.waitForFunction(script)).jsonValue());
}

for (const [member, [name, options]] of Object.entries(BROWSERS).entries()) {
  test(`${name} writes no answer, typed code or key to its disk`, async (t) => {
    const [userDataDir, code] = [cluster.path(name), at(cluster.codes, member)];
    const browser = await puppeteer.launch({ ...options(), userDataDir, timeout: PATIENCE });
    t.after(() => browser.connected && browser.close());
    const secrets: Record<string, string> = { code, answer: ANSWER };
    const found = new Set<string>();
    const search = () => {
      for (const [what, text] of Object.entries(secrets)) {
        for (const file of filesWith(userDataDir, text)) found.add(`${what} in ${file}`);
      }
    };
    let controls = 0;
    // A field of the test's own shows when the view has been saved. A kill would leave just these files.
    const searchOnceSaved = async (page: Page) => {
      const id = `zxqjcontrol${controls++}`;
      await page.evaluate(`document.querySelector("main").append(
        Object.assign(document.createElement("textarea"), { id: "${id}" }))`);
      await page.type(`#${id}`, id);
      await eventually(`${id} on the disk`, async () => filesWith(userDataDir, id).length > 0);
      search();
    };
    const open = async (address: string) => {
      const page = await browser.newPage();
      page.setDefaultTimeout(PATIENCE);
      await page.goto(address);
      return page;
    };
    const enter = async (page: Page, asks: string, text: string) => {
      await page.bringToFront();
      await see(page, asks);
      await page.type("form .field", text);
      await searchOnceSaved(page);
      await tap(page, "form button");
    };
    const scan = async (first: Page, kind: string) => {
      const hex = await square(first, kind);
      const tab = await open(`${checker.address}#${kind}-${hex}`);
      await see(tab, "Close this tab");
      await tab.close();
      return hexToBytes(hex);
    };

    const second = await open(checker.address);
    await enter(second, "The first 7", code.slice(0, 8));
    const first = await open(cluster.site);
    await enter(first, "Enter your voting code", code);
    await see(first, "Review my answers");
    await first.evaluate(ANSWER_ALL);
    await searchOnceSaved(first);
    await tap(first, "form button");
    await tap(first, "button::-p-text(Check this device)");
    const mark = (await scan(first, "mark")).slice(0, 32);
    await second.bringToFront();
    await tap(second, "button::-p-text(I will test it)");
    await first.bringToFront();
    await tap(first, "button::-p-text(Test)");
    const encrypted = await scan(first, "disclosure");
    secrets.key = await first.$eval(".key", (key) => key.textContent);
    const disclosure = decryptDisclosure(secrets.key, mark, encrypted) ?? assert.fail();
    secrets.disclosure = bytesToHex(disclosure);
    await enter(second, "Type the key", secrets.key);
    await see(second, "These answers were sealed");
    await first.bringToFront();
    await tap(first, "button::-p-text(Continue)");
    await see(first, "still waiting for this square");
    await tap(first, "button::-p-text(Continue)");
    await tap(first, "button::-p-text(Review and cast)");
    await tap(first, "button::-p-text(Cast my ballot)");
    await see(first, "Your ballot is cast");
    // She pastes her code where a receipt belongs.
    await first.click('nav a[href="receipt.html"]');
    await enter(first, "Receipt file", code);
    await browser.close();

    search();
    assert.deepEqual([...found], []);
    assert.notDeepEqual(filesWith(userDataDir, bytesToHex(encrypted)), [], "the link is kept");
  });
}
