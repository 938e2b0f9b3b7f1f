// Nothing that she has pressed is dropped in silence, and no wait is taken for her absence.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import { watchBallots } from "./support/ballots.ts";
import {
  answer,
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

const NODES = /^https:/;

const cluster = new Cluster();
let browser: Browser;
let lastMember = 0;

const nextCode = () => at(cluster.codes, lastMember++);
const shows = (page: Page, code: string) => page.getByText(`ends in ${code.slice(-5)}`).waitFor();

before(async () => {
  const plan = { title: "Leaving", questions: ["Agreed?"], members: 30, authorities: 2 };
  await cluster.setUp({ ...plan, replicas: 1 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

tidyAfterTests(cluster, () => browser);

async function arrive(code: string): Promise<Page> {
  const page = await newDevice(browser, PHONE);
  await page.addInitScript("window.confirm = () => false");
  await Promise.all([page.waitForResponse(NODES), page.goto(`${cluster.site}#${code}`)]);
  await heading(page, "Your ballot");
  return page;
}

/** She is offline from before her review, so Cast makes no ballot. */
async function castOffline(code: string): Promise<Page> {
  const page = await arrive(code);
  await page.context().setOffline(true);
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  await heading(page, "Casting your ballot");
  return page;
}

const openLink = (page: Page, code: string) => page.evaluate(`location.hash = "${code}"`);

test("another member's link waits for the ballot that is being cast, which is then counted", async () => {
  const [hers, his] = [nextCode(), nextCode()];
  const page = await castOffline(hers);
  await openLink(page, his);
  await heading(page, "Leave this ballot?");
  await scan(page, "another-link-phone");
  await page.context().setOffline(false);
  await shows(page, his);
  assert.equal(await page.getByRole("radio", { checked: true }).count(), 0);
  await press(page, "Leave without voting");
  await heading(page, "Enter your voting code");
  const elsewhere = await newDevice(browser);
  await page.waitForFunction(`!document.body.innerText.includes("being sent")`);
  await elsewhere.goto(`${cluster.site}#${hers}`);
  await heading(elsewhere, "You have already voted");
});

test("so does a damaged link, and she can go back to her ballot", async () => {
  const page = await castOffline(nextCode());
  await openLink(page, nextCode().slice(0, -1));
  await press(page, "Go back to this ballot");
  await page.context().setOffline(false);
  await heading(page, "Your ballot is cast");
});

test("her own link asks nothing, and another's drops her ballot once that is pressed", async () => {
  const [hers, his] = [nextCode(), nextCode()];
  const page = await castOffline(hers);
  const ballots = watchBallots(page);
  await openLink(page, hers);
  await page.waitForFunction(`location.hash === ""`);
  await heading(page, "Casting your ballot");
  await openLink(page, his);
  await press(page, "Leave, and lose the answers");
  await shows(page, his);
  await page.context().setOffline(false);
  await Promise.all([page.waitForResponse("**/respond"), answer(page, () => true)]);
  assert.equal(ballots.size, 0);
});

for (const [view, fill] of [
  ["Your ballot", (page: Page) => page.getByRole("radio", { name: "Yes" }).check()],
  ["Review your answers", (page: Page) => answer(page, () => true)],
] as const) {
  test(`another link at "${view}" asks Leave's question before it drops her answers`, async () => {
    const [hers, his] = [nextCode(), nextCode()];
    const page = await arrive(hers);
    await fill(page);
    await openLink(page, his);
    await page.getByText("Leave, and lose your answers?").waitFor();
    await press(page, "Go back to this ballot");
    await heading(page, view);
    await shows(page, hers);
    if (view === "Your ballot")
      assert.ok(await page.getByRole("radio", { name: "Yes" }).isChecked());
    await openLink(page, his);
    await press(page, "Leave, and lose the answers");
    await shows(page, his);
    assert.equal(await page.getByRole("radio", { checked: true }).count(), 0);
  });
}

test("a link asks nothing if she has no answers, or has been away for long", async () => {
  const [page, second, third] = [await arrive(nextCode()), nextCode(), nextCode()];
  await openLink(page, second);
  await shows(page, second);
  await answer(page, () => true);
  // No timer runs between the two, as on a device that has slept.
  await page.evaluate(`{ const now = Date.now; Date.now = () => now() + 16 * 60_000; }
    location.hash = "${third}"`);
  await shows(page, third);
});

test("Leave asks its own question where the browser shows none, and staying keeps her answers", async () => {
  const page = await arrive(nextCode());
  await page.getByRole("radio", { name: "Yes" }).check();
  await press(page, "Leave without voting");
  await heading(page, "Leave this ballot?");
  assert.equal(await page.locator(":focus").innerText(), "Leave this ballot?");
  await scan(page, "leave-phone");
  await press(page, "Go back to this ballot");
  assert.ok(await page.getByRole("radio", { name: "Yes" }).isChecked());
  await leaveAnswers(page);
  await heading(page, "Enter your voting code");
});

test("Leave while she is offline asks for the next code, and keeps nothing of her", async () => {
  const page = await arrive(nextCode());
  await page.context().setOffline(true);
  await press(page, "Leave without voting");
  await heading(page, "Enter your voting code");
  assert.deepEqual(await page.evaluate("Object.values(sessionStorage)"), ["{}"]);
});

test("Try again while she is offline says so, and keeps the page", async () => {
  const page = await arrive(nextCode());
  const headers = { "access-control-allow-origin": "*" };
  await page.route("**/ballots", (route) => route.fulfill({ status: 422, headers }));
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  await heading(page, "Your ballot was not accepted");
  await page.context().setOffline(true);
  await press(page, "Try again");
  await page.getByText("so check your connection").waitFor();
});

test("news of the last member's ballot is not shown above the next one's", async () => {
  const page = await arrive(nextCode());
  await page.route("**/ballots", (route) => route.abort());
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  await press(page, "Leave, and check later");
  await page.getByLabel("Voting code").fill(nextCode());
  await press(page, "Continue");
  await heading(page, "Your ballot");
  const news = page.getByRole("banner").getByText(/ballot/);
  assert.match(await news.innerText(), /for another code/);
  await page.unrouteAll();
  await news.waitFor({ state: "detached" });
});

test("a long wait for the servers ends in her ballot, which is then hidden like any other", async () => {
  const page = await newDevice(browser, PHONE);
  await page.clock.install();
  await page.route(NODES, (route) => route.abort());
  await page.goto(`${cluster.site}#${nextCode()}`);
  await page.getByText("This page keeps trying").waitFor();
  await page.clock.fastForward("16:00");
  await page.unrouteAll();
  const next = page.getByRole("heading", { name: /Your ballot|Enter your/ });
  assert.equal(await next.innerText(), "Your ballot");
  await page.clock.fastForward("16:00");
  await heading(page, "Enter your voting code");
  assert.doesNotMatch(await page.getByRole("main").innerText(), /same answers/);
});
