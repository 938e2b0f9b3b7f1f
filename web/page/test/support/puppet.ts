// Steps for the tests that Puppeteer drives.
import assert from "node:assert/strict";
import puppeteer, { type LaunchOptions, type Page } from "puppeteer-core";
import { findBrowser, PATIENCE } from "./browser.ts";

/** Firefox's settings that block all cookies. They leave a page no storage and no service worker. */
export const NO_STORAGE = { "network.cookie.cookieBehavior": 2 };

export const launchFirefox = (prefs: Record<string, unknown>, options: LaunchOptions = {}) =>
  puppeteer.launch({
    browser: "firefox",
    executablePath: findBrowser("FIREFOX"),
    args: ["--remote-allow-system-access"],
    extraPrefsFirefox: prefs,
    timeout: PATIENCE,
    ...options,
  });

/** Runs a script in Firefox's own window, since keys that a test sends reach only the page. */
export async function inFirefoxWindow(page: Page, expression: string): Promise<void> {
  type Reply = { result: { type: string; contexts: { context: string }[] } };
  const { connection } = page.browser() as unknown as {
    connection: { send(command: string, parameters: object): Promise<Reply> };
  };
  const tree = await connection.send("browsingContext.getTree", { "moz:scope": "chrome" });
  const target = { context: tree.result.contexts[0]?.context };
  const { result } = await connection.send("script.evaluate", {
    expression,
    target,
    awaitPromise: true,
  });
  assert.equal(result.type, "success", JSON.stringify(result));
}

export const see = (page: Page, text: string) =>
  page.waitForFunction(
    `document.querySelector("main")?.innerText.includes(${JSON.stringify(text)})`,
  );

/** Waits until the view has settled, as a person would have, and taps. */
export async function tap(page: Page, selector: string): Promise<void> {
  await page.waitForSelector(`main:not(.settling) ${selector}`);
  await page.click(`main ${selector}`);
}
