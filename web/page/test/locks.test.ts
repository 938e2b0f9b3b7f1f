// Each state of the voting page, and each way in which she can be gone from it.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import {
  heading,
  launch,
  loseSession,
  newDevice,
  nextSquare,
  press,
  tidyAfterTests,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";

const NODES = /^https:/;
const DEAF = "BroadcastChannel.prototype.postMessage = () => {}";
const NO_STORAGE = `Object.defineProperty(window, "localStorage", { get() { throw new Error("refused"); } })`;

const cluster = new Cluster();
let browser: Browser;
let lastMember = 0;

before(async () => {
  const plan = { title: "Locks", questions: ["A?", "B?", "C?", "D?"], members: 8, authorities: 2 };
  await cluster.setUp({ ...plan, replicas: 1, graded: true, checker: "https://check.example/" });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

tidyAfterTests(cluster, () => browser);

/** Under a test's clock, the page cannot tell a reload from a new visit. */
async function arrive(script: string, hasTestClock = true): Promise<[Page, string]> {
  const [page, code] = [await newDevice(browser), at(cluster.codes, lastMember++)];
  await page.context().addInitScript(script);
  if (hasTestClock) await page.clock.install();
  await page.goto(`${cluster.site}#${code}`);
  await heading(page, "Your ballot");
  return [page, code];
}

async function leaveInAnotherTab(page: Page, code: string): Promise<void> {
  const other = await page.context().newPage();
  await other.goto(`${cluster.site}#${code}`);
  await other.getByRole("button", { name: /Leave without voting|Finish/ }).click();
  await heading(other, "Enter your voting code");
  await other.close();
}

const WAYS = [
  { way: "16 idle minutes", script: "", go: (page: Page) => page.clock.fastForward("16:00") },
  { way: "a Leave whose message is missed", script: DEAF, go: leaveInAnotherTab },
  { way: "a Leave that cannot be stored", script: NO_STORAGE, go: leaveInAnotherTab },
];

for (const { way, script, go } of WAYS) {
  test(`after ${way}, only her code shows each state again`, async () => {
    const [page, code] = await arrive(script);
    const needsHerCode = async (shows: string) => {
      await heading(page, "Enter your voting code");
      assert.deepEqual(await page.getByRole("button").allInnerTexts(), ["Continue"], shows);
      await page.getByLabel("Voting code").fill(code);
      await press(page, "Continue");
      await page.getByText(shows).waitFor();
    };
    const goFrom = async (shows: string) => {
      await page.getByText(shows).waitFor();
      await go(page, code);
      await needsHerCode(shows);
    };
    await goFrom("Review my answers");
    for (const box of await page.getByLabel("Abstain").all()) await box.check();
    await press(page, "Review my answers");
    await goFrom("These answers are not cast yet");
    await press(page, "Check this device");
    await press(page, "Test");
    await goFrom("Scan this square too");
    await nextSquare(page);
    await goFrom("Press nothing here");
    await press(page, "Review and cast my ballot");
    await goFrom("Back to the square");

    // She goes while her ballot is being sealed. Somebody touches the page, and the session is lost.
    await page.route(NODES, (route) => route.abort());
    await loseSession(page);
    await Promise.all([page.waitForRequest("**/open"), press(page, "Cast my ballot")]);
    await go(page, code);
    await page.getByText("Keep this page open until").click();
    await page.unroute(NODES);
    await needsHerCode("this is a new square");
    await goFrom("this is a new square");
    await press(page, "Cast my ballot");
    await goFrom("Save my receipt");
  });
}

test("a tab that was not listening does not use her link's code after she has left", async () => {
  const [page, code] = await arrive("", false);
  await page.getByRole("link", { name: "Status" }).click();
  await page.reload();
  await heading(page, "Status and result");
  await leaveInAnotherTab(page, code);
  await page.getByRole("link", { name: "Vote", exact: true }).click();
  const title = page.getByRole("heading", { name: /Your ballot|Enter your/ });
  assert.equal(await title.innerText(), "Enter your voting code");
});
