// Firefox saves pictures of pages, for its new-tab page and for Ctrl+Tab, whatever they show just then.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import { WORKER_PATIENCE } from "../src/device/unstored-page.ts";
import { PATIENCE } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { knownBug } from "./support/known-bug.ts";
import { eventually, ROOT } from "./support/programs.ts";
import { inFirefoxWindow, launchFirefox, NO_STORAGE, see } from "./support/puppet.ts";
import { serve } from "./support/static-site.ts";

/** Firefox takes its picture a second after a page has loaded. */
const STAY = 5000;

/** Only its site is used, whose host sends no `Cache-Control`. */
const cluster = new Cluster();

before(async () => {
  await cluster.setUp({ title: "Pictured", questions: ["Agreed?"], members: 2, authorities: 2 });
  writeFileSync(cluster.path("site", "control.html"), "<main>Control</main>");
});
after(() => cluster.close());

/** A new profile, and a host of the voting page that sends no `Cache-Control`. */
async function siteAndProfile(prefs: Record<string, unknown> = {}) {
  const folder = mkdtempSync(join(tmpdir(), "quorate-thumbnails-"));
  const userDataDir = join(folder, "profile");
  writeFileSync(join(folder, "index.html"), readFileSync(`${ROOT}web/page/static/page.html`));
  writeFileSync(join(folder, "control.html"), "<title>Control</title>Control");
  const { address, close } = await serve(folder);
  const tidy = () => [close(), rmSync(folder, { recursive: true })];
  // A host has only one top site.
  const control = `${address.replace("127.0.0.1", "localhost")}control.html`;
  const hasPicture = (url: string) =>
    existsSync(
      join(userDataDir, "thumbnails", `${createHash("md5").update(url).digest("hex")}.png`),
    );
  const inFirefox = async (work: (page: Page) => Promise<unknown>) => {
    const capturing = { "browser.pagethumbnails.capturing_disabled": false };
    const browser = await launchFirefox({ ...capturing, ...prefs }, { userDataDir });
    await work(await browser.newPage()).finally(() => browser.close());
  };
  return { address, control, userDataDir, hasPicture, inFirefox, tidy };
}

test("Firefox saves no picture of the voting page, though it does of another", async (t) => {
  const { address, control, userDataDir, hasPicture, inFirefox, tidy } = await siteAndProfile();
  t.after(tidy);
  await inFirefox(async (page) => {
    for (const url of [control, address]) await page.goto(url);
    await eventually("the icon on the disk", async () =>
      ["favicons.sqlite", "favicons.sqlite-wal"].some((name) =>
        readFileSync(join(userDataDir, name)).includes(address),
      ),
    );
  });
  // It reads its top sites when it starts.
  await inFirefox((page) =>
    eventually("a picture of the control", async () => {
      for (const url of [address, control]) {
        await page.goto(url);
        await sleep(STAY);
      }
      return hasPicture(control);
    }),
  );
  assert.equal(hasPicture(address), false);
});

function picturesIn(profile: string): string[] {
  const folder = join(profile, "thumbnails");
  const names = existsSync(folder) ? readdirSync(folder) : [];
  return names.filter((name) => name.endsWith(".png")).map((name) => join(folder, name));
}

const isRed = (decoder: Page, file: string) =>
  decoder.evaluate(`(async () => {
    const picture = await createImageBitmap(new Blob([new Uint8Array([${[...readFileSync(file)]}])]));
    const canvas = new OffscreenCanvas(1, 1).getContext("2d");
    canvas.drawImage(picture, -10, -10);
    return String(canvas.getImageData(0, 0, 1, 1).data) === "255,0,0,255";
  })()`);

async function hasRedPicture(decoder: Page, profile: string): Promise<boolean> {
  return (await Promise.all(picturesIn(profile).map((file) => isRed(decoder, file)))).includes(
    true,
  );
}

/** The page's wait for its service worker never runs out, however busy this machine is. */
const NEVER_GIVES_UP = `{
  const real = setTimeout;
  window.setTimeout = (call, ms, ...more) => (ms === ${WORKER_PATIENCE} ? 0 : real(call, ms, ...more));
}`;

/** Red stands for her answers. The new-tab page also pictures pinned sites, but loads its own copy. */
async function paintedTab(beside: Page, address: string, shows: string): Promise<Page> {
  const page = await beside.browser().newPage();
  page.setDefaultTimeout(PATIENCE);
  await page.evaluateOnNewDocument(NEVER_GIVES_UP);
  await page.goto(address);
  await see(page, shows);
  await page.evaluate(
    `document.documentElement.style.background = "red"; document.body.hidden = true`,
  );
  return page;
}

test("nor does it if the site is pinned, even by an address that the page gave itself", async (t) => {
  const [own, control] = [[cluster.site, `${cluster.site}#~1`], `${cluster.site}control.html`];
  const { userDataDir, inFirefox, tidy } = await siteAndProfile({
    ...NO_STORAGE,
    "browser.newtabpage.pinned": JSON.stringify([...own, control].map((url) => ({ url }))),
  });
  t.after(tidy);
  await inFirefox(async (other) => {
    const isPicturedOnReturn = async (page: Page) => {
      await other.bringToFront();
      await page.waitForFunction("document.hidden", { polling: 100 });
      // A recent picture would keep Firefox from taking another.
      for (const file of picturesIn(userDataDir)) rmSync(file);
      await page.bringToFront();
      await sleep(STAY);
      return hasRedPicture(other, userDataDir);
    };
    for (const address of own) {
      const page = await paintedTab(other, address, "Enter your voting code");
      const left = JSON.stringify(await page.evaluate("location.href"));
      assert.equal(await isPicturedOnReturn(page), false, `${address} was pictured`);
      // She may have pinned or bookmarked that one meanwhile.
      await page.waitForFunction(`location.href !== ${left}`);
      await page.evaluate(`location.assign(${left})`);
      await page.waitForSelector("body:not([hidden]) form");
    }
    const page = await paintedTab(other, control, "Control");
    await eventually("a picture of the control", () => isPicturedOnReturn(page));
  });
});

/** Asks for the selected tab's preview, as Ctrl+Tab does. */
const previewSelectedTab = (page: Page) =>
  inFirefoxWindow(page, "tabPreviews.capture(gBrowser.selectedTab, true).then(() => {})");

async function assertCtrlTabSavesNoPicture(prefs: Record<string, unknown>): Promise<void> {
  const { userDataDir, inFirefox, tidy } = await siteAndProfile(prefs);
  await inFirefox(async (other) => {
    const isPictured = async () => {
      await previewSelectedTab(other);
      return hasRedPicture(other, userDataDir);
    };
    await paintedTab(other, `${cluster.site}control.html`, "Control");
    await eventually("a picture of the control", isPictured);
    for (const file of picturesIn(userDataDir)) rmSync(file);
    for (const visit of ["first", "second"]) {
      const page = await paintedTab(other, cluster.site, "Enter your voting code");
      const hasWorker = await page.evaluate("Boolean(navigator.serviceWorker?.controller)");
      const cause = hasWorker ? "" : ", since the worker was refused";
      await sleep(STAY);
      assert.equal(await isPictured(), false, `a picture was saved at her ${visit} visit${cause}`);
    }
  }).finally(tidy);
}

test("nor does Ctrl+Tab save one", () => assertCtrlTabSavesNoPicture({}));

knownBug("B1574", /a picture was saved/, "nor does Ctrl+Tab where storage is blocked", () =>
  assertCtrlTabSavesNoPicture(NO_STORAGE),
);
