// Firefox saves a picture of a page that is among its top sites, whatever that page shows just then.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import puppeteer, { type Page } from "puppeteer-core";
import { findBrowser, PATIENCE } from "./support/browser.ts";
import { eventually, ROOT } from "./support/programs.ts";
import { serve } from "./support/static-site.ts";

/** Firefox takes its picture a second after a page has loaded. */
const STAY = 5000;

test("Firefox saves no picture of the voting page, though it does of another", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "quorate-thumbnails-"));
  const userDataDir = join(folder, "profile");
  writeFileSync(join(folder, "index.html"), readFileSync(`${ROOT}web/booth/static/page.html`));
  writeFileSync(join(folder, "control.html"), "<title>Control</title>Control");
  const { address, close } = await serve(folder);
  t.after(() => [close(), rmSync(folder, { recursive: true })]);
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
      extraPrefsFirefox: { "browser.pagethumbnails.capturing_disabled": false },
      userDataDir,
      timeout: PATIENCE,
    });
    await work(await browser.newPage()).finally(() => browser.close());
  };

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
