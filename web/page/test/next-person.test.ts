// What somebody finds who comes to her device after her.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import puppeteer from "puppeteer-core";
import { at, concat, u32 } from "../src/protocol/bytes.ts";
import { hash } from "../src/protocol/hash.ts";
import { watchBallots, watchTickets } from "./support/ballots.ts";
import {
  answer,
  cast,
  heading,
  launch,
  launchOnDisk,
  leaveAnswers,
  newDevice,
  PATIENCE,
  press,
  settings,
  tidyAfterTests,
  untilChecked,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { manifestOf } from "./support/member.ts";
import { filesWith } from "./support/profile.ts";
import { eventually } from "./support/programs.ts";

const cluster = new Cluster();
let browser: Browser;
let lastMember = -1;

const nextCode = () => at(cluster.codes, ++lastMember);
const title = (page: Page) => page.getByRole("heading", { level: 1 }).innerText();

async function type(page: Page, code: string): Promise<void> {
  await page.getByLabel("Voting code").fill(code);
  await press(page, "Continue");
}

/** A code with this roll index and a secret of zeros, which passes the check for typing errors. */
function madeUp(member: number): string {
  const body = concat(u32(member), new Uint8Array(16));
  const bytes = concat(body, hash("code-check", manifestOf(cluster).id, body).slice(0, 5));
  const bits = [...bytes].map((byte) => byte.toString(2).padStart(8, "0")).join("");
  return bits.replace(/.{5}/g, (five) =>
    "0123456789ABCDEFGHJKMNPQRSTVWXYZ".charAt(Number.parseInt(five, 2)),
  );
}

before(async () => {
  const plan = { title: "Shared", questions: ["Agreed?"], members: 24, authorities: 2 };
  await cluster.setUp({ ...plan, replicas: 1 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

tidyAfterTests(cluster, () => browser);

test("Back asks for a code, though the browser has kept the whole page", async (t) => {
  // Playwright turns the back/forward cache off.
  const own = await puppeteer.launch(settings(cluster.certificateHash, ["--no-sandbox"]));
  t.after(() => own.close());
  const link = `${cluster.site}#${nextCode()}`;
  const shownByBack = async () => {
    const page = await (await own.createBrowserContext()).newPage();
    page.setDefaultTimeout(PATIENCE);
    page.on("dialog", (dialog) => dialog.accept());
    await page.goto(link);
    await page.waitForSelector("input[type=radio]");
    const sealed = page.waitForResponse((response) => response.url().endsWith("/respond"));
    await page.evaluate(`document.querySelector("input[type=radio]").click();
      document.querySelector("form button").click();
      addEventListener("pageshow", () => (localStorage.restored = document.body.innerText))`);
    // This waits for the whole body, which the browser need not keep.
    await (await sealed).buffer().catch(() => {});
    await page.goto(`${cluster.site}page.css`);
    await page.evaluate("history.back()");
    await eventually("the code's form", async () =>
      /Enter your voting code/.test(String(await page.evaluate("document.body.innerText"))),
    );
    const restored = await page.evaluate("localStorage.restored");
    await page.browserContext().close();
    return restored;
  };
  // Whether it keeps a page is the browser's choice, and a busy one may not.
  let restored: unknown;
  for (let visit = 0; visit < 8 && restored === undefined; visit++) restored = await shownByBack();
  assert.ok(typeof restored === "string", "the browser never kept the page");
  assert.doesNotMatch(restored, /Agreed/);
});

test("Back asks for a code when the page is loaded anew, and so does a reload after it", async () => {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await answer(page, () => true);
  await page.goto("about:blank");
  for (const load of [() => page.goBack(), () => page.reload()]) {
    await load();
    await page.getByRole("heading", { name: /Your ballot|Enter your/ }).waitFor();
    assert.equal(await title(page), "Enter your voting code");
  }
});

test("Back asks for a code though she was last at the status page, and had reloaded it", async () => {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await heading(page, "Your ballot");
  await page.getByRole("link", { name: "Status" }).click();
  await page.reload();
  await heading(page, "Status and result");
  await page.goto("about:blank");
  await page.goBack();
  await heading(page, "Status and result");
  await page.reload();
  await page.getByRole("link", { name: "Vote", exact: true }).click();
  await page.getByRole("heading", { name: /Your ballot|Enter your/ }).waitFor();
  assert.equal(await title(page), "Enter your voting code");
});

test("a made-up code with her roll index does not open her hidden ballot", async () => {
  const page = await newDevice(browser);
  const ballots = watchBallots(page);
  await page.clock.install();
  await page.goto(`${cluster.site}#${nextCode()}`);
  await Promise.all([page.waitForRequest("**/respond"), answer(page, () => true)]);
  await page.clock.fastForward("16:00");
  await page.getByText("left alone").waitFor();
  await type(page, madeUp(lastMember));
  await page.getByText("This ballot is for the code").waitFor();
  assert.equal(await title(page), "Your ballot");
  assert.equal(await page.getByRole("radio", { checked: true }).count(), 0);
  await page.getByRole("radio", { name: "No" }).check();
  await press(page, "Review my answers");
  await heading(page, "This code is not recognised");
  assert.equal(ballots.size, 0);
});

test("a code that was typed is in none of the browser's files", async () => {
  const profile = cluster.path("profile");
  const page = await launchOnDisk(profile, cluster.certificateHash);
  const [leaves, finishes, walksAway] = [nextCode(), nextCode(), nextCode()];
  // The browser writes a tab's storage some seconds late, so this shows when it has.
  const written = async (mark: string) => {
    await page.evaluate((text) => sessionStorage.setItem("mark", text), mark);
    await eventually("the tab's storage", async () => filesWith(profile, mark).length > 0);
  };
  try {
    page.on("dialog", (dialog) => dialog.accept());
    await page.goto(cluster.site);
    await type(page, leaves);
    await answer(page, () => true);
    await written("qzjxkvwfirst");
    await leaveAnswers(page);
    await type(page, finishes);
    await answer(page, () => true);
    await cast(page);
    await press(page, "Finish");
    await type(page, walksAway);
    await answer(page, () => true);
    await written("wvkxjzqsecond");
  } finally {
    await page.context().close();
  }
  for (const code of [leaves, finishes, walksAway]) assert.deepEqual(filesWith(profile, code), []);
});

test("a reload asks for a typed code again, and says that nothing was cast", async () => {
  const page = await newDevice(browser);
  await page.goto(cluster.site);
  const code = nextCode();
  await type(page, code);
  await answer(page, () => true);
  await page.reload();
  await page.getByText("You have not cast them").waitFor();
  assert.equal(await title(page), "Enter your voting code");
  await type(page, code);
  await answer(page, () => true);
  await cast(page);
});

test("a reload while she is offline does not hide that nothing was cast", async () => {
  const page = await newDevice(browser);
  // A page that has never heard a server takes its ballot away.
  await Promise.all([
    page.waitForResponse("**/look-up"),
    page.goto(`${cluster.site}#${nextCode()}`),
  ]);
  await heading(page, "Your ballot");
  await page.context().setOffline(true);
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  await assert.rejects(page.reload());
  await page.context().setOffline(false);
  await page.goto(cluster.site).catch(() => {});
  await page.getByText("You have not cast them").waitFor();
});

for (const refused of [["indexedDB"], ["indexedDB", "localStorage", "sessionStorage"]]) {
  test(`a browser that refuses ${refused.join(", ")} posts the same ballot after a reload`, async () => {
    const page = await newDevice(browser);
    await page.addInitScript(`for (const name of ${JSON.stringify(refused)})
      Object.defineProperty(window, name, { get() { throw new Error("refused"); } });`);
    const ballots = watchBallots(page);
    await page.goto(`${cluster.site}#${nextCode()}`);
    await answer(page, () => true);
    await page.route("**/ballots", (route) => route.abort());
    await Promise.all([page.waitForRequest("**/ballots"), press(page, "Cast my ballot")]);
    await page.getByRole("link", { name: "Status" }).click();
    await page.goBack();
    await page.reload();
    await heading(page, "Waiting for your receipt");
    await page.unrouteAll();
    await heading(page, "Your ballot is cast");
    assert.equal(ballots.size, 1);
  });
}

test("a browser that refuses storage keeps her first ticket and her place over a reload, and over Leave", async () => {
  const [page, code] = [await newDevice(browser), nextCode()];
  await page.addInitScript(`for (const name of ["indexedDB", "localStorage", "sessionStorage"])
    Object.defineProperty(window, name, { get() { throw new Error("refused"); } });`);
  const tickets = watchTickets(page);
  const places: number[] = [];
  for (const load of [
    () => page.goto(cluster.site),
    () => page.reload(),
    () => leaveAnswers(page),
  ]) {
    await load();
    await type(page, code);
    await untilChecked(page);
    await Promise.all([page.waitForRequest("**/respond"), answer(page, () => true)]);
    places.push(await page.evaluate("Object.values(history.state.arrivals)[0].since"));
  }
  assert.deepEqual(places, [Number(places[0]), places[0], places[0]]);
  assert.ok(tickets.length >= 3);
  assert.equal(new Set(tickets).size, 1);
});

test("staying for an earlier member's ballot leaves the next one her buttons", async () => {
  const page = await (await browser.newContext()).newPage();
  page.setDefaultTimeout(PATIENCE);
  await page.goto(`${cluster.site}#${nextCode()}`);
  const earlier = lastMember;
  await page.route("**/ballots", (route) =>
    route.request().postDataBuffer()?.readUInt32BE(2) === earlier
      ? route.abort()
      : route.fulfill({ status: 422, headers: { "access-control-allow-origin": "*" } }),
  );
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  await press(page, "Leave, and check later");
  await type(page, nextCode());
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  const stayed = page.waitForEvent("dialog").then((dialog) => dialog.dismiss());
  await page.getByRole("button", { name: "Try again" }).click({ noWaitAfter: true });
  await stayed;
  const shown = await page.evaluate(`document.querySelector("h1").textContent`);
  assert.equal(shown, "Your ballot was not accepted");
});

test("a page that she has left, and the browser has kept, does not ask before its reload", async () => {
  const page = await newDevice(browser);
  await page.route("**/ballots", (route) => route.abort());
  await page.goto(`${cluster.site}#${nextCode()}`);
  await answer(page, () => true);
  await Promise.all([page.waitForRequest("**/ballots"), press(page, "Cast my ballot")]);
  const asks = `!dispatchEvent(new Event("beforeunload", { cancelable: true }))`;
  assert.equal(await page.evaluate(asks), true);
  await page.evaluate(`dispatchEvent(new PageTransitionEvent("pagehide", { persisted: true }))`);
  assert.equal(await page.evaluate(asks), false);
});
