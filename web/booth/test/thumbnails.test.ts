// Firefox saves a picture of a page that is among its top sites, whatever that page shows just then.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import puppeteer, { type Page } from "puppeteer-core";
import { findBrowser, PATIENCE } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { eventually, ROOT } from "./support/programs.ts";
import { see } from "./support/puppet.ts";
import { serve } from "./support/static-site.ts";

/** Firefox takes its picture a second after a page has loaded. */
const STAY = 5000;

/** A new profile, and a host of the voting page that sends no `Cache-Control`. */
async function siteAndProfile(pinned: string[] = []) {
  const folder = mkdtempSync(join(tmpdir(), "quorate-thumbnails-"));
  const userDataDir = join(folder, "profile");
  writeFileSync(join(folder, "index.html"), readFileSync(`${ROOT}web/booth/static/page.html`));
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
    const browser = await puppeteer.launch({
      browser: "firefox",
      executablePath: findBrowser("FIREFOX"),
      extraPrefsFirefox: {
        "browser.pagethumbnails.capturing_disabled": false,
        "browser.newtabpage.pinned": JSON.stringify(pinned.map((url) => ({ url }))),
      },
      userDataDir,
      timeout: PATIENCE,
    });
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

test("nor does it if the site is pinned, even by an address that the page gave itself", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.close());
  await cluster.setUp({ title: "Pinned", questions: ["Agreed?"], members: 2, authorities: 2 });
  writeFileSync(cluster.path("site", "control.html"), "<main>Control</main>");
  const [own, control] = [[cluster.site, `${cluster.site}#~1`], `${cluster.site}control.html`];
  const { userDataDir, inFirefox, tidy } = await siteAndProfile([...own, control]);
  t.after(tidy);
  await inFirefox(async (other) => {
    // Red stands for her answers. The new-tab page also pictures pinned sites, but loads its own copy.
    const paintedTab = async (address: string, shows: string) => {
      const page = await other.browser().newPage();
      page.setDefaultTimeout(PATIENCE);
      await page.goto(address);
      await see(page, shows);
      await page.evaluate(
        `document.documentElement.style.background = "red"; document.body.hidden = true`,
      );
      return page;
    };
    const isPicturedOnReturn = async (page: Page) => {
      await other.bringToFront();
      await page.waitForFunction("document.hidden", { polling: 100 });
      // A recent picture would keep Firefox from taking another.
      for (const file of picturesIn(userDataDir)) rmSync(file);
      await page.bringToFront();
      await sleep(STAY);
      const red = await Promise.all(picturesIn(userDataDir).map((file) => isRed(other, file)));
      return red.includes(true);
    };
    for (const address of own) {
      const page = await paintedTab(address, "Enter your voting code");
      const left = JSON.stringify(await page.evaluate("location.href"));
      assert.equal(await isPicturedOnReturn(page), false, `${address} was pictured`);
      // She may have pinned or bookmarked that one meanwhile.
      await page.waitForFunction(`location.href !== ${left}`);
      await page.evaluate(`location.assign(${left})`);
      await page.waitForSelector("body:not([hidden]) form");
    }
    const page = await paintedTab(control, "Control");
    await eventually("a picture of the control", () => isPicturedOnReturn(page));
  });
});
