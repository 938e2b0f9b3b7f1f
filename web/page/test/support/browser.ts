import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { after, afterEach } from "node:test";
import axe from "axe-core";
import { type Browser, type BrowserContextOptions, chromium, type Page } from "playwright-core";

/** How long a test waits for the page. It only catches one that is stuck. */
export const PATIENCE = Number(process.env.PATIENCE_MS ?? 60_000);

const PROGRAMS = {
  CHROMIUM: ["chromium", "chromium-browser", "google-chrome"],
  FIREFOX: ["firefox-esr", "firefox"],
  WEBKIT_DRIVER: ["WebKitWebDriver"],
};

/** The program that this variable of the environment names, or else the one on the path. */
export function findBrowser(variable: keyof typeof PROGRAMS): string {
  const onPath = (process.env.PATH ?? "")
    .split(delimiter)
    .flatMap((folder) => PROGRAMS[variable].map((name) => join(folder, name)));
  const found = process.env[variable] ?? onPath.find(existsSync);
  if (found) return found;
  throw new Error(`install ${PROGRAMS[variable][0]}, or set ${variable} to its path`);
}

/** `trusted` is the hash of the one extra certificate that the browser accepts. */
export function settings(trusted?: string, more: string[] = []) {
  const trust = trusted ? [`--ignore-certificate-errors-spki-list=${trusted}`] : [];
  const quiet = ["--disable-gpu", "--disable-quic", "--disable-background-networking"];
  return { executablePath: findBrowser("CHROMIUM"), args: [...quiet, ...trust, ...more] };
}

export const launch = (trusted?: string, args?: string[]): Promise<Browser> =>
  chromium.launch(settings(trusted, args));

/** A page in a browser of its own, which keeps its storage in that folder. */
export async function launchOnDisk(folder: string, trusted: string): Promise<Page> {
  const context = await chromium.launchPersistentContext(folder, settings(trusted));
  context.setDefaultTimeout(PATIENCE);
  return context.newPage();
}

/** Kills all processes of the page's browser, as a flat battery would. */
export async function crash(page: Page): Promise<void> {
  const browser = page.context().browser();
  assert.ok(browser);
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const leader = processInfo.find(({ type }) => type === "browser");
  assert.ok(leader);
  const closed = page.context().waitForEvent("close");
  process.kill(-leader.id, "SIGKILL");
  await closed;
}

/** The values that the page's site has in local storage, IndexedDB and the tab's own storage. */
export function stored(page: Page): Promise<unknown[]> {
  return page.evaluate(`(async () => {
    const result = (request) => new Promise((give) => (request.onsuccess = () => give(request.result)));
    const values = Object.values(localStorage);
    for (const { name } of await indexedDB.databases()) {
      const database = await result(indexedDB.open(name));
      for (const store of database.objectStoreNames) {
        const all = await result(database.transaction(store).objectStore(store).getAll());
        values.push(...all.map((it) => (it.buffer ? btoa(String.fromCharCode(...it)) : it)));
      }
    }
    return [...values, ...Object.values(sessionStorage)];
  })()`);
}

export const PHONE = { viewport: { width: 375, height: 760 }, isMobile: true, hasTouch: true };

/** A page on a device of its own, with empty storage. */
export async function newDevice(browser: Browser, options: BrowserContextOptions = {}) {
  const context = await browser.newContext({ viewport: { width: 1100, height: 800 }, ...options });
  context.setDefaultTimeout(PATIENCE);
  context.on("dialog", (dialog) => dialog.accept());
  return context.newPage();
}

export async function heading(page: Page, name: string): Promise<void> {
  try {
    await page.getByRole("heading", { level: 1, name, exact: true }).waitFor();
  } catch (cause) {
    const seen = await page.evaluate("document.body.innerText").catch(String);
    throw new Error(`no heading "${name}". Last seen: ${seen}`, { cause });
  }
}

export const press = (page: Page, name: string) => page.getByRole("button", { name }).click();

/** Until a server has said that she has not voted. She then has a ticket. */
export const untilChecked = (page: Page) =>
  page.locator(".unchecked:empty").waitFor({ state: "attached" });

/** Leaves a ballot that has answers. */
export async function leaveAnswers(page: Page): Promise<void> {
  await press(page, "Leave without voting");
  await press(page, "Leave, and lose the answers");
}

/** From a test's second square to a new first one. */
export async function nextSquare(page: Page): Promise<void> {
  await press(page, "Continue");
  await page.getByText("still waiting for this square").waitFor();
  await press(page, "Continue");
}

/** The sealer no longer has the session that she casts next, as after a restart. */
export const loseSession = (page: Page) =>
  page.route(
    "**/respond",
    (route) => route.fulfill({ status: 404, headers: { "access-control-allow-origin": "*" } }),
    { times: 1 },
  );

/** Call it before the page loads. Gives all that the page has said since, however briefly. */
export async function watchWords(page: Page): Promise<() => Promise<string>> {
  await page.addInitScript(`globalThis.said = new Set();
    new MutationObserver(() => said.add(document.body?.textContent))
      .observe(document, { childList: true, subtree: true, characterData: true })`);
  return () => page.evaluate<string>(`[...said].join("\\n")`);
}

/** Casts the ballot whose square is shown. */
export async function castMark(page: Page): Promise<void> {
  await press(page, "Review and cast my ballot");
  await press(page, "Cast my ballot");
}

/** From the questions to the review. */
export async function answer(page: Page, choose: (question: number) => boolean): Promise<void> {
  await heading(page, "Your ballot");
  for (const [q, group] of (await page.getByRole("group").all()).entries()) {
    await group.getByRole("radio", { name: choose(q) ? "Yes" : "No" }).check();
  }
  await press(page, "Review my answers");
  await heading(page, "Review your answers");
}

/** From the review to the receipt. Returns the milliseconds between, by the page's own clock. */
export async function cast(page: Page): Promise<number> {
  const took = page.evaluate(`new Promise((resolve) => {
    let start;
    addEventListener("click", (event) => { start = event.timeStamp; }, { capture: true, once: true });
    new MutationObserver(() => document.querySelector(".tick") && resolve(performance.now() - start))
      .observe(document.body, { childList: true, subtree: true });
  })`);
  took.catch(() => {});
  await press(page, "Cast my ballot");
  await heading(page, "Your ballot is cast");
  return Math.round(Number(await took));
}

export const AXE_RUN =
  "axe.run({ preload: false }).then((r) => r.violations.map((v) => v.id + ': ' + v.nodes[0].html))";

/** A script that lists what lies off the screen's side, and words up to that long that are cut in two. */
export const layoutFaults = (letters: number) => `[
  ...[...document.querySelectorAll("body *")].filter((element) => {
    const { left, right } = element.getBoundingClientRect();
    return left < 0 || right > innerWidth + 0.5;
  }).map((element) => element.outerHTML.slice(0, 80)),
  ...[...document.querySelectorAll("body *:not(code, script)")]
    .flatMap((element) => [...element.childNodes].filter((node) => node.nodeType === Node.TEXT_NODE))
    .flatMap((text) => [...text.data.matchAll(/\\p{L}+/gu)].filter((word) => {
      const range = new Range();
      range.setStart(text, word.index);
      range.setEnd(text, word.index + word[0].length);
      return word[0].length <= ${letters} && [...range.getClientRects()].filter((box) => box.width > 0).length > 1;
    }).map(String)),
]`;

/** Fails on any axe finding in either colour scheme, or on a page wider than its window. */
export async function scan(page: Page, name: string): Promise<void> {
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    const found = await page.evaluate(AXE_RUN);
    assert.deepEqual(found, [], `${name}, ${colorScheme}`);
  }
  const width = await page.evaluate(() => document.documentElement.scrollWidth);
  assert.ok(width <= (page.viewportSize()?.width ?? 0), `${name} scrolls sideways`);
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
  }
}

/** The same on the narrowest phone, and on each usual width no word cut in two. */
export async function scanOnPhones(page: Page, name: string): Promise<void> {
  for (const width of [430, 412, 390, 360, 320]) {
    await page.setViewportSize({ width, height: 700 });
    assert.deepEqual(await page.evaluate(layoutFaults(24)), [], `${name} at ${width} px`);
  }
  await scan(page, name);
}

/** Closes each test's devices when it ends, and the browser and the cluster after the last. */
export function tidyAfterTests(cluster: { close(): Promise<unknown> }, launched: () => Browser) {
  afterEach(() =>
    Promise.all(
      launched()
        .contexts()
        .map((context) => context.close()),
    ),
  );
  after(async () => {
    await launched()?.close();
    await cluster.close();
  });
}
