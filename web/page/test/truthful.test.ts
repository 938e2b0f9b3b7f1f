// What the pages say and do when links are slow, servers vanish and people share a tab. The tests
// run in order, through one election that is extended, closed and switched off.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { before, test } from "node:test";
import type { Browser, Page, Route } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import { watchBallots } from "./support/ballots.ts";
import {
  answer,
  cast,
  heading,
  launch,
  leaveAnswers,
  newDevice,
  PATIENCE,
  PHONE,
  press,
  scan,
  tidyAfterTests,
} from "./support/browser.ts";
import { Cluster, type NodeName } from "./support/cluster.ts";
import { nodeNetwork } from "./support/member.ts";
import { eventually, quorate } from "./support/programs.ts";

const MEMBERS = 17;
const NODES = /^https:/;
const EXTENDED = /^Deadline, extended: .* at midnight \(24:00 UTC\)$/;

const cluster = new Cluster();
let browser: Browser;
let lastMember = 0;

const nextCode = () => at(cluster.codes, lastMember++);
const main = (page: Page) => page.getByRole("main").innerText();

async function review(code: string, page?: Page): Promise<Page> {
  const own = page ?? (await newDevice(browser, PHONE));
  await own.goto(`${cluster.site}#${code}`);
  await answer(own, () => true);
  return own;
}

/** Presses Cast, and keeps her posts from arriving. */
async function postInVain(page: Page): Promise<void> {
  await page.route("**/ballots", (route) => route.abort());
  await Promise.all([page.waitForRequest("**/ballots"), press(page, "Cast my ballot")]);
}

async function cutOff(page: Page, ...names: NodeName[]): Promise<void> {
  for (const name of names) {
    await page.route(`https://${cluster.addresses.get(name)}/**`, (route) => route.abort());
  }
}

before(async () => {
  const plan = { title: "Truthful", questions: ["Agreed?"], members: MEMBERS, authorities: 3 };
  await cluster.setUp({ ...plan, opensInHours: -2, overdue: true });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

tidyAfterTests(cluster, () => browser);

test("an outage across the deadline is called one, and the turnout stays", async () => {
  const page = await newDevice(browser, PHONE);
  await cutOff(page, "replica-1", "replica-2");
  // In a real outage the authorities' probes fail too.
  const headers = { "access-control-allow-origin": "*" };
  await page.route("**/health", (route) => route.fulfill({ status: 503, headers }));
  await page.goto(`${cluster.site}status.html`);
  await page.getByText("No answer").first().waitFor();
  assert.match(await main(page), /The deadline has passed while voting is interrupted/);
  assert.match(await main(page), new RegExp(`0 of ${MEMBERS} members.*to confirm`, "s"));
});

test("the receipt page knows of an extension, and so does the device with the nodes off", async () => {
  const ask = (address: string, path: string) =>
    nodeNetwork(cluster)({ address, path, timeout: PATIENCE });
  // Each page is greeted as by a server that has yet to hear of it.
  const greeting = await ask(cluster.addresses.get("authority-3") ?? "", "/hello/0");
  assert.equal(greeting.status, 200);
  const lagging = {
    headers: { "access-control-allow-origin": "*" },
    body: Buffer.from(greeting.body),
  };
  const lastDay = new Date(Date.now() + 3 * 86_400_000);
  for (const name of ["authority-1", "authority-2"] as const) {
    const closes = ["--closes", `${lastDay.toISOString().slice(0, 10)} 24:00`, "--yes"];
    await quorate("election", "extend", ...cluster.asOperator(name), ...closes);
  }
  for (const [name, address] of cluster.addresses) {
    if (!name.startsWith("replica")) continue;
    const isLogged = async () => (await ask(address, "/extension")).status === 200;
    await eventually(`the extension at ${name}`, isLogged);
  }
  const [page, checker] = [await newDevice(browser, PHONE), await newDevice(browser, PHONE)];
  for (const each of [page, checker])
    await each.route("**/hello/0", (route) => route.fulfill(lagging));
  await page.goto(cluster.site);
  await page.getByText(EXTENDED).waitFor();
  await checker.goto(`${cluster.site}receipt.html`);
  const line = checker.getByText(EXTENDED);
  assert.match(await line.innerText(), new RegExp(` ${lastDay.getUTCDate()}, `));
  await checker.route(NODES, (route) => route.abort());
  await checker.goto(`${cluster.site}status.html`);
  await checker.getByText("does not answer just now").waitFor();
  assert.equal(await line.count(), 1);
});

test("with no quorum on the board, a new page and a restarted server learn of the extension", async (t) => {
  await cluster.kill("authority-3");
  cluster.signal("SIGSTOP", "replica-1", "replica-2");
  const started = cluster.start("authority-3");
  t.after(() => {
    cluster.signal("SIGCONT", "replica-1", "replica-2");
    return started;
  });
  const page = await newDevice(browser, PHONE);
  await cutOff(page, "authority-1", "authority-2", "authority-3");
  await page.goto(`${cluster.site}receipt.html`);
  await page.getByText(EXTENDED).waitFor();
  const call = {
    address: cluster.addresses.get("authority-3") ?? "",
    path: "/extension",
    timeout: PATIENCE,
  };
  await eventually(
    "the server's extension",
    async () => (await nodeNetwork(cluster)(call)).status === 200,
  );
});

test("Leave without voting casts nothing, however slowly the page reloads", async () => {
  const page = await newDevice(browser, PHONE);
  // Says when the worker has handed the page a finished ballot.
  await page.addInitScript(`const { start } = MessagePort.prototype;
    MessagePort.prototype.start = function () {
      this.addEventListener("message", ({ data }) =>
        data.value instanceof Uint8Array && setTimeout(() => console.log("sealed")));
      start.call(this);
    }`);
  const ballots = watchBallots(page);
  const code = nextCode();
  const responds: Route[] = [];
  await page.route("**/respond", (route) => responds.push(route));
  await Promise.all([page.waitForRequest("**/respond"), review(code, page)]);
  await press(page, "Cast my ballot");
  // This answer leaves the old page running, as a reload that has yet to arrive does.
  await page.route(cluster.site, (route) => route.fulfill({ status: 204 }), { times: 1 });
  await Promise.all([page.waitForRequest(cluster.site), leaveAnswers(page)]);
  await Promise.all([
    page.waitForEvent("console", (message) => message.text() === "sealed"),
    ...responds.map((respond) => respond.continue()),
  ]);
  await page.reload();
  await page.unroute("**/respond");
  await heading(page, "Enter your voting code");
  await review(code, page);
  assert.equal(ballots.size, 0);
});

test("a saved ballot is posted by whichever page opens next, with no code", async () => {
  for (const address of ["", "status.html"]) {
    const code = nextCode();
    const page = await review(code);
    const ballots = watchBallots(page);
    await postInVain(page);
    await page.context().setOffline(true);
    await assert.rejects(page.reload());
    await page.context().setOffline(false);
    await page.unrouteAll();
    const tab = await page.context().newPage();
    await tab.goto(cluster.site + address);
    await tab.getByText("A ballot that was saved on this device is now in the public").waitFor();
    await scan(tab, "sent-later-phone");
    assert.equal(ballots.size, 1);
    await tab.goto(`${cluster.site}#${code}`);
    await tab.getByRole("link", { name: "Save my receipt" }).waitFor();
  }
});

test("after a reload that reaches no replica, an authority carries her saved ballot", async () => {
  const page = await review(nextCode());
  await postInVain(page);
  await page.reload();
  await cutOff(page, "replica-1", "replica-2", "replica-3", "replica-4");
  await page.unroute("**/ballots");
  await heading(page, "Your ballot is cast");
});

test("refusals that nobody signed never make the device forget its ballot", async () => {
  const code = nextCode();
  const page = await review(code);
  const ballots = watchBallots(page);
  const headers = { "access-control-allow-origin": "*" };
  await page.route("**/ballots", (route) => route.fulfill({ status: 422, headers }));
  await press(page, "Cast my ballot");
  await heading(page, "Your ballot was not accepted");
  assert.doesNotMatch(await main(page), /not voted/);
  await page.unrouteAll();
  await page.reload();
  await heading(page, "Your ballot is cast");
  assert.equal(ballots.size, 1);
});

test("a member whose look-up failed is not told that she has not voted", async () => {
  const page = await newDevice(browser);
  await page.route("**/look-up", (route) =>
    route.continue({ url: route.request().url().replace("/look-up", "") }),
  );
  assert.doesNotMatch(await main(await review(nextCode(), page)), /not voted/);
});

test("the next member's damaged link never shows her the last one's ballot", async () => {
  const his = nextCode();
  for (const damaged of [his.slice(0, -1), ""]) {
    const page = await review(nextCode());
    await cast(page);
    await page.goto(`${cluster.site}#${damaged}`);
    await page.getByText("The code is mistyped").waitFor();
    await page.reload();
    await heading(page, "Enter your voting code");
  }
  const page = await review(nextCode());
  await postInVain(page);
  await page.goto(`${cluster.site}#${his.slice(0, -1)}`);
  await page.getByText("The code is mistyped").waitFor();
  await page.unrouteAll();
  await page.getByText(/Your ballot is cast|saved on this device is now in the public/).waitFor();
  assert.match(await main(page), /The code is mistyped/);
});

test("a double tap on Continue marks no answer", async () => {
  const page = await newDevice(browser, PHONE);
  await page.clock.install();
  await page.goto(cluster.site);
  await page.getByText("Deadline, extended").waitFor();
  await page.getByLabel("Voting code").fill(nextCode());
  await page.getByRole("button", { name: "Continue" }).click({ trial: true });
  await page.clock.pauseAt(Date.now() + 5000);
  await press(page, "Continue");
  await page.getByText("Yes").tap({ force: true });
  assert.equal(await page.getByRole("radio", { checked: true }).count(), 0);
});

test("a browser that cannot save the receipt can copy it", async () => {
  const page = await review(nextCode());
  await cast(page);
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await page.getByText("Show it as text").click();
  await press(page, "Copy");
  await page.getByText("Copied.").waitFor();
  await scan(page, "receipt-text-phone");
  const copied = await page.evaluate(() => navigator.clipboard.readText());
  writeFileSync(cluster.path("receipt.txt"), copied);
});

test("the button checks the file that she chose", async () => {
  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}receipt.html`);
  await press(page, "Check");
  await page.getByText("Choose the receipt's file, or paste its text").waitFor();
  await page.getByLabel("Receipt file").setInputFiles(cluster.path("receipt.txt"));
  await page.getByText("in the public record, at position").waitFor();
  await press(page, "Check");
  await page.getByText("in the public record, at position").waitFor();
});

test("after the close no ballot looks live, and with the nodes off no wait goes on", async () => {
  const open = await newDevice(browser, PHONE);
  await open.clock.install();
  await open.goto(`${cluster.site}#${nextCode()}`);
  await heading(open, "Your ballot");
  const waiting = await newDevice(browser, PHONE);
  await waiting.clock.install();
  await postInVain(await review(nextCode(), waiting));
  await waiting.route(NODES, (route) => route.abort());

  await quorate("close", ...cluster.asOperator("officer"), "--yes");
  await eventually("the tally", async () => {
    return JSON.parse(await quorate("audit", cluster.election, "--replicas", "--json")).yes;
  });
  await open.clock.fastForward("03:00");
  await open.getByText("holds no ballot for this code").waitFor();

  await quorate("mirror", cluster.election, "--replicas", "--out", cluster.path("site", "record"));
  await cluster.kill(...cluster.addresses.keys());
  await waiting.clock.fastForward("03:00");
  await heading(waiting, "No receipt has come");
  assert.equal(await waiting.locator(".spinner").count(), 0);
  await scan(waiting, "no-receipt-phone");
});

test("a new device learns of the extension from the site's copy of the record", async () => {
  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}status.html`);
  await page.getByText("the result is out").waitFor();
  assert.match(await main(page), /extended from .* to .* at midnight/);
});
