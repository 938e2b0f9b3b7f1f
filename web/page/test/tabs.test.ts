// What she is told in one tab of what happened in another, and when she comes after the deadline.
// The tests run in order: the election begins in its grace period, and is then extended.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { at, header } from "../src/protocol/bytes.ts";
import { readGreeting } from "../src/protocol/line.ts";
import { watchBallots } from "./support/ballots.ts";
import {
  answer,
  cast,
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
import { amend, manifestOf, nodeNetwork } from "./support/member.ts";
import { java, quorate, ROOT } from "./support/programs.ts";

const MEMBERS = 26;

const cluster = new Cluster();
let browser: Browser;
let lastMember = 0;

const nextCode = () => at(cluster.codes, lastMember++);
const main = (page: Page) => page.getByRole("main").innerText();

/** Two tabs of one device, with different answers under review and a ballot sealed for each. */
async function twoTabs(code: string, script = ""): Promise<[Page, Page]> {
  const first = await newDevice(browser);
  await first.context().addInitScript(script);
  const tabs: [Page, Page] = [first, await first.context().newPage()];
  for (const page of tabs) {
    await page.goto(`${cluster.site}#${code}`);
    await Promise.all([page.waitForResponse("**/respond"), answer(page, () => page === first)]);
  }
  return tabs;
}

/** These servers were down at the deadline. Her tickets are those of servers that were not. */
async function greetAsLate(page: Page, member: number): Promise<void> {
  const tool = `${ROOT}web/page/test/support/Tickets.java`;
  const tickets = (await java(tool, cluster.path("made"), "3", `${member}`)).trim().split("\n");
  await page.route("**/hello/**", async (route) => {
    const { host, pathname } = new URL(route.request().url());
    const reply = await nodeNetwork(cluster)({ address: host, path: pathname, timeout: 5000 });
    const { ticket } = readGreeting(manifestOf(cluster), reply.body);
    const body = Buffer.from(reply.body);
    body.write(at(tickets, ticket.authority - 1), header(0).length, "hex");
    await route.fulfill({ headers: { "access-control-allow-origin": "*" }, body });
  });
}

before(async () => {
  const plan = { title: "Tabs", questions: ["Agreed?"], members: MEMBERS, authorities: 3 };
  await cluster.setUp({ ...plan, replicas: 1, opensInHours: -2, overdue: true });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

tidyAfterTests(cluster, () => browser);

test("one whom an outage kept away until the grace period can vote", async () => {
  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await answer(page, () => true);
  await cast(page);
});

/** Lets the page's clock run, in steps that are long enough for it to ask for the hours in vain. */
async function staysOffline(page: Page, step: string): Promise<void> {
  for (let round = 0; round < 3; round++) {
    await Promise.all([page.waitForRequest("https://*/result"), page.clock.fastForward(step)]);
  }
  await page.clock.runFor(1000);
}

async function castOffline(): Promise<Page> {
  const page = await newDevice(browser, PHONE);
  await page.clock.install();
  await page.goto(`${cluster.site}#${nextCode()}`);
  await Promise.all([page.waitForResponse("**/respond"), answer(page, () => true)]);
  await page.route("**/ballots", (route) => route.abort());
  await press(page, "Cast my ballot");
  await page.getByText("Your ballot is saved on this device").waitFor();
  await page.context().setOffline(true);
  await page.unrouteAll();
  return page;
}

test("offline past the deadline, she is not sent away, whatever her clock says", async () => {
  const page = await castOffline();
  // The second takes her clock past the grace period, which the board is still in.
  for (const step of ["00:30", "01:00:00"]) {
    await staysOffline(page, step);
    assert.doesNotMatch(await main(page), /need not wait|probably ended/);
    assert.match(await main(page), /keep this page open.*This device is offline/s);
  }
  await page.context().setOffline(false);
  await heading(page, "Your ballot is cast");
});

test("in the grace period she is not told to come back before the deadline", async () => {
  assert.doesNotMatch(await main(await castOffline()), /before the deadline/);
});

test("offline past the deadline, her review stays, and she can cast it", async () => {
  const page = await newDevice(browser, PHONE);
  await page.clock.install();
  await page.goto(`${cluster.site}#${nextCode()}`);
  await Promise.all([page.waitForResponse("**/respond"), answer(page, () => true)]);
  await page.context().setOffline(true);
  await staysOffline(page, "00:30");
  assert.doesNotMatch(await main(page), /probably ended/);
  await press(page, "Cast my ballot");
  await page.context().setOffline(false);
  await heading(page, "Your ballot is cast");
});

test("offline past the deadline, her ballot is still sent after Leave, and check later", async () => {
  const page = await castOffline();
  await press(page, "Leave, and check later");
  await heading(page, "Enter your voting code");
  await page.getByText("It is being sent again, so keep this page open").waitFor();
  await page.context().setOffline(false);
  await page.getByText("saved on this device is now in the public record").waitFor();
});

test("the next member's Leave does not stop the sending of the last one's ballot", async () => {
  const page = await castOffline();
  await press(page, "Leave, and check later");
  await page.getByLabel("Voting code").fill(nextCode());
  await press(page, "Continue");
  const isGuarded = () => !dispatchEvent(new Event("beforeunload", { cancelable: true }));
  const wasGuarded = await page.evaluate(isGuarded);
  await press(page, "Leave without voting");
  await heading(page, "Enter your voting code");
  await page.context().setOffline(false);
  await page.getByText("saved on this device is now in the public record").waitFor();
  assert.deepEqual([wasGuarded, await page.evaluate(isGuarded)], [true, false]);
});

test("silence and a fast clock do not hide a ballot that can still be cast", async () => {
  const page = await newDevice(browser, PHONE);
  // A machine with only a loopback calls itself offline.
  await page.addInitScript('Object.defineProperty(navigator, "onLine", { value: true })');
  await page.clock.install();
  await page.goto(`${cluster.site}#${nextCode()}`);
  await heading(page, "Your ballot");
  await page.route(/^https:/, (route) => route.abort());
  await page.clock.fastForward("03:00");
  // She touches the page often enough to keep it from locking.
  for (let step = 0; step < 6; step++) {
    await page.keyboard.press("Shift");
    await page.clock.fastForward("12:00");
  }
  await page.getByText("voting has probably ended").waitFor();
  assert.equal(await page.getByRole("heading", { level: 1 }).innerText(), "Your ballot");
  await page.unrouteAll();
  await answer(page, () => true);
  await cast(page);
});

test("a code whose amendment the board lacks is told so, and its ballot counts once that comes", async () => {
  const [onPage, atTerminal] = [MEMBERS, MEMBERS + 1];
  writeFileSync(cluster.path("code"), at(cluster.codes, atTerminal));
  const vote = () =>
    quorate(
      ...["vote", "--election", cluster.election, "--id", cluster.id, "--answers", "yes"],
      ...["--code-file", cluster.path("code"), "--data", cluster.path("terminal")],
    );
  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}#${at(cluster.codes, onPage)}`);
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  await heading(page, "This code is not active");
  await scan(page, "inactive-phone");
  await assert.rejects(vote(), { code: 1, stderr: /this code is not active.*help desk/ });
  await amend(cluster, -1, onPage, -1, atTerminal);
  await heading(page, "Your ballot is cast");
  assert.match(await vote(), /Your ballot is cast/);
});

test("one who first comes in the grace period gets no ballot, until the deadline moves", async () => {
  const page = await newDevice(browser, PHONE);
  await greetAsLate(page, lastMember);
  await page.addInitScript(`new MutationObserver(() => {
    window.promised ||= document.body?.innerText.includes("may still be accepted");
  }).observe(document, { childList: true, subtree: true });`);
  await page.goto(`${cluster.site}#${nextCode()}`);
  try {
    await heading(page, "The deadline has passed");
    assert.equal(await page.getByRole("radio").count(), 0);
    assert.equal(await page.evaluate("promised"), false);
    await scan(page, "too-late-phone");
  } finally {
    const lastDay = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
    for (const name of ["authority-1", "authority-2"] as const) {
      const closes = ["--closes", `${lastDay} 24:00`, "--yes"];
      await quorate("election", "extend", ...cluster.asOperator(name), ...closes);
    }
  }
  await answer(page, () => true);
  await cast(page);
});

for (const [storage, script] of Object.entries({
  works: "",
  "is refused": "indexedDB.open = () => { throw new Error('refused'); }",
})) {
  test(`her answers leave a tab once she casts in another, where storage ${storage}`, async () => {
    const [left, used] = await twoTabs(nextCode(), script);
    const ballots = watchBallots(left);
    await cast(used);
    await heading(left, "You have already voted");
    assert.match(await main(left), /in this tab were not used/);
    await press(used, "Finish");
    for (const tab of [used, left]) await heading(tab, "Enter your voting code");
    assert.deepEqual(await left.evaluate("Object.values(sessionStorage)"), ["{}"]);
    assert.ok(ballots.size <= 1);
  });
}

test("a tab that slept through the news reads it when it is shown again", async () => {
  const [left, used] = await twoTabs(
    nextCode(),
    "BroadcastChannel.prototype.postMessage = () => {}",
  );
  await cast(used);
  await left.evaluate(`document.dispatchEvent(new Event("visibilitychange"))`);
  await heading(left, "You have already voted");
});

test("a tab that missed the news posts no second ballot when she presses Cast there", async () => {
  const [left, used] = await twoTabs(
    nextCode(),
    "BroadcastChannel.prototype.postMessage = () => {}",
  );
  const ballots = watchBallots(left);
  await cast(used);
  await press(left, "Cast my ballot");
  await heading(left, "You have already voted");
  await left.getByText("in this tab were not used").waitFor();
  assert.equal(await left.locator(".tick").count(), 0);
  assert.equal(ballots.size, 1, "the device has posted one ballot");
});

test("leaving in one tab hides her answers in another, until her code is given", async () => {
  const code = nextCode();
  const [kept, left] = await twoTabs(code);
  const his = await kept.context().newPage();
  await his.goto(`${cluster.site}#${nextCode()}`);
  await answer(his, () => true);
  await leaveAnswers(left);
  await kept.getByText("in another tab").waitFor();
  assert.doesNotMatch(await main(kept), /Agreed/);
  await kept.getByLabel("Voting code").fill(code);
  await press(kept, "Continue");
  await cast(kept);
  await cast(his);
});

for (const hears of [true, false]) {
  test(`offline, a tab that ${hears ? "hears of" : "misses"} the first ballot says whose answers count`, async () => {
    const deaf = "BroadcastChannel.prototype.postMessage = () => {}";
    const [first, second] = await twoTabs(nextCode(), hears ? "" : deaf);
    await first.context().setOffline(true);
    await press(first, "Cast my ballot");
    await first.getByText("Your ballot is saved on this device").waitFor();
    if (!hears) await press(second, "Cast my ballot");
    await second.getByRole("button", { name: "Leave, and check later" }).waitFor();
    assert.match(await main(second), /in this tab will not be used/);
    assert.doesNotMatch(await main(second), /Your ballot is saved/);
    await scan(second, "posting-another-tabs");
    await first.context().setOffline(false);
    await heading(first, "Your ballot is cast");
    await second.getByText("in this tab were not used").waitFor();
  });
}

test("a press of Cast that comes too soon after Review is not dropped in silence", async () => {
  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await page.getByRole("radio", { name: "Yes" }).check();
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 5000);
  await press(page, "Review my answers");
  await page.getByRole("button", { name: "Cast my ballot" }).tap({ force: true });
  assert.match(await main(page), /That press was not taken/);
  await page.clock.resume();
  await cast(page);
});
