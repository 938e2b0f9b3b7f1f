// Stray taps, stale pages, poor links and nodes that have moved. The tests run in order.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { Board } from "../src/client/board.ts";
import { type Network, NO_REPLY } from "../src/client/network.ts";
import { checkReceipt } from "../src/client/receipt-check.ts";
import { at } from "../src/protocol/bytes.ts";
import { MAX_PASTED_RECEIPT } from "../src/ui/pasted.ts";
import { HOURS_GAP } from "../src/ui/site.ts";
import { watchBallots } from "./support/ballots.ts";
import {
  answer,
  cast,
  heading,
  launch,
  newDevice,
  PHONE,
  press,
  tidyAfterTests,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { askIfNeedBe } from "./support/look-up.ts";
import { manifestOf, nodeNetwork } from "./support/member.ts";
import { eventually, freeAddresses, quorate } from "./support/programs.ts";

const cluster = new Cluster();
let browser: Browser;
let lastMember = 0;
let voter = { code: "", ballot: "", receipt: "" };

const nextCode = () => at(cluster.codes, lastMember++);
const findings = (page: Page) => page.locator(".findings").innerText();

async function check(page: Page, receipt: string): Promise<void> {
  await page.getByLabel("Or paste the receipt").fill(receipt);
  await press(page, "Check the receipt");
  await page.locator(".findings .notice").first().waitFor();
}

/** A page whose clock stands still asks only once, so a stall must not end any of its requests. */
async function outlastStalls(page: Page): Promise<void> {
  const script = `{
    const send = fetch;
    globalThis.fetch = (address, options) => send(address, { ...options, signal: null });
  }`;
  await page.addInitScript(script);
  // The worker itself calls a node that has moved.
  page.on("worker", (worker) => worker.evaluate(script).catch(() => {}));
}

before(async () => {
  const plan = { title: "Mishaps", questions: ["Agreed?"], members: 20, authorities: 2 };
  await cluster.setUp({ ...plan, replicas: 1 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
  const [page, code] = [await newDevice(browser), nextCode()];
  const ballots = watchBallots(page);
  await page.goto(`${cluster.site}#${code}`);
  await answer(page, () => true);
  await cast(page);
  voter = {
    code,
    ballot: at([...ballots], 0),
    receipt: await page.locator("details textarea").inputValue(),
  };
});

tidyAfterTests(cluster, () => browser);

test("a page of the last election, from the browser's cache, gives way to this one's", async () => {
  const html = readFileSync(cluster.path("site", "index.html"), "utf8");
  const [file, address] = [cluster.path("site", "kept.html"), `${cluster.site}kept.html`];
  cluster.siteHeaders.set("/kept.html", { "cache-control": "max-age=86400" });
  writeFileSync(file, html.replace(cluster.id, "0".repeat(64)));
  const page = await newDevice(browser);
  await page.goto(address);
  await page.getByText("holds a different election").waitFor();
  await page.goto("about:blank");
  writeFileSync(file, html);
  await page.goto(`${address}#${nextCode()}`);
  await heading(page, "Your ballot");
});

test("once she has pressed Cast, she is asked before she leaves", async () => {
  const page = await newDevice(browser, PHONE);
  await page.route("**/respond", () => {});
  await page.goto(`${cluster.site}#${nextCode()}`);
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  await press(page, "Leave without voting");
  await heading(page, "Leave this ballot?");
  await page.unrouteAll();
  await heading(page, "Your ballot is cast");
});

test("taps that go on and on are not all ignored", async () => {
  const page = await newDevice(browser, PHONE);
  await page.clock.install();
  await page.goto(cluster.site);
  await page.getByLabel("Voting code").fill(nextCode());
  await page.getByRole("button", { name: "Continue" }).click({ trial: true });
  await page.clock.pauseAt(Date.now() + 60_000);
  await press(page, "Continue");
  for (let tap = 0; tap < 3; tap++) {
    await page.getByText("Yes").tap({ force: true });
    await page.clock.runFor(500);
  }
  assert.equal(await page.getByRole("radio", { checked: true }).count(), 1);
});

test("one who is offline is told so", async () => {
  const page = await newDevice(browser);
  // A page that has never heard a server takes its ballot away.
  await Promise.all([
    page.waitForResponse("**/look-up"),
    page.goto(`${cluster.site}#${nextCode()}`),
  ]);
  await heading(page, "Your ballot");
  await page.context().setOffline(true);
  await answer(page, () => true);
  await page.getByText("This device is offline").waitFor();
});

test("a verdict goes when the receipt is changed, and two copies of one get one verdict", async () => {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}receipt.html`);
  await check(page, voter.receipt);
  await page.getByLabel("Or paste the receipt").fill("something else");
  assert.equal(await findings(page), "");
  await check(page, voter.receipt + voter.receipt);
  assert.equal((await findings(page)).match(/in the public record/g)?.length, 1);
});

test("each of several receipts gets its own verdict, and none is passed over in silence", async () => {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}receipt.html`);
  const withIndex = (line: string) => voter.receipt.replace(/^index \d+$/m, line);
  await check(page, withIndex("") + voter.receipt + withIndex("index 0") + withIndex(""));
  const [, ...verdicts] = (await findings(page)).split(/Receipt \d of 4\s+/);
  assert.deepEqual(
    verdicts.map((text) => /^This is not a valid|^Your ballot is in/.exec(text)?.[0] ?? text),
    ["This is not a valid", "Your ballot is in", "This is not a valid", "This is not a valid"],
  );
  await check(page, voter.receipt + "\n".padStart(MAX_PASTED_RECEIPT) + withIndex(""));
  assert.match(await findings(page), /only its start was read/);
});

test("a receipt is confirmed on a link too thin for a whole bundle", async () => {
  const page = await newDevice(browser);
  await page.route("**/tile/entries/**", (route) => route.abort("timedout"));
  await page.goto(`${cluster.site}receipt.html`);
  await check(page, voter.receipt);
  assert.match(await findings(page), /in the public record, at position 1/);
});

test("a replica's second worker is asked when its first is dead", async () => {
  const real = manifestOf(cluster);
  const dead = "dead.example:443";
  const replicas = real.replicas.map((one) => ({ ...one, workers: [...one.workers, dead] }));
  const send = nodeNetwork(cluster);
  const network: Network = async (call) =>
    [...cluster.addresses.values()].includes(call.address) ? send(call) : NO_REPLY;
  const board = new Board({ ...real, replicas }, network);
  const proof = voter.receipt.slice(voter.receipt.indexOf("c2sp.org"));
  // Each draws its first worker at random.
  for (let i = 0; i < 12; i++) {
    const finding = await checkReceipt(board, proof);
    assert.equal(finding.kind === "held" && finding.ending.close, "open");
  }
});

test("a receipt that a mailer has wrapped is read", async () => {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}receipt.html`);
  for (const width of [60, 72, 78]) {
    await check(page, voter.receipt.replace(new RegExp(`.{${width}}(?=.)`, "g"), "$&\n"));
    assert.match(await findings(page), /in the public record, at position 1/);
  }
});

test("Back leaves the review, though she has been back and forward before", async () => {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await answer(page, () => true);
  await page.goBack();
  await heading(page, "Your ballot");
  await page.goForward();
  await answer(page, () => true);
  await page.goBack();
  await heading(page, "Your ballot");
});

test("a copy of the record that is older than her ballot does not call it missing", async () => {
  await quorate("mirror", cluster.election, "--replicas", "--out", cluster.path("site", "record"));
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}#${nextCode()}`);
  await answer(page, () => true);
  await cast(page);
  const receipt = await page.locator("details textarea").inputValue();
  await page.getByRole("link", { name: "Check a receipt" }).click();
  await check(page, receipt);
  assert.match(await findings(page), /Your ballot is in the public record/);
});

test("a saved ballot reaches a board that has moved", async () => {
  const [page, code] = [await newDevice(browser), nextCode()];
  await page.goto(`${cluster.site}#${code}`);
  await answer(page, () => true);
  await page.route("**/ballots", (route) => route.abort());
  await Promise.all([page.waitForRequest("**/ballots"), press(page, "Cast my ballot")]);
  const device = page.context();
  await page.close();

  const [from, to] = [String(cluster.addresses.get("replica-1")), at(await freeAddresses(1), 0)];
  await quorate("notice", "move", from, to, ...cluster.asOperator("replica-1"));
  await cluster.kill("replica-1");
  cluster.addresses.set("replica-1", to);
  await cluster.start("replica-1");
  const again = await device.newPage();
  await again.goto(`${cluster.site}#${code}`);
  await heading(again, "Your ballot is cast");

  // Its clock stands still, so this is what its first load shows.
  const watcher = await newDevice(browser);
  await watcher.clock.setFixedTime(Date.now());
  await outlastStalls(watcher);
  await eventually("the authorities' word that they serve", () =>
    // With 3, voting goes on with no node to spare.
    quorate("status", "--election", cluster.election).catch(({ code }) => code === 3),
  );
  // The authorities answer only once the old address and the site have both had nothing for it.
  const inVain = Promise.all([
    watcher.waitForEvent("requestfailed", (call) => call.url() === `https://${from}/status`),
    watcher.waitForResponse(`${cluster.site}notices`),
  ]);
  for (const j of [1, 2]) {
    await watcher.route(`https://${cluster.addresses.get(`authority-${j}`)}/**`, (route) =>
      inVain.then(() => route.continue()),
    );
  }
  await watcher.goto(`${cluster.site}status.html`);
  await watcher.getByText("Voting is open.").waitFor();

  writeFileSync(cluster.path("receipt.txt"), voter.receipt);
  const pinned = ["--election", cluster.site, "--id", cluster.id];
  const checked = await quorate("receipt", "check", cluster.path("receipt.txt"), ...pinned);
  assert.match(checked, /On the board: yes/);
});

/** Her sealer hears nothing more from the board, and so greets her as it did at first. */
async function readAtASealerThatIsCutOff(): Promise<Page> {
  const page = await newDevice(browser);
  await page.clock.setFixedTime(Date.now());
  await outlastStalls(page);
  const greeted = page.waitForResponse("**/look-up");
  await page.goto(`${cluster.site}#${nextCode()}`);
  const greeting = await greeted;
  const { host: address } = new URL(greeting.url());
  const { body } = await nodeNetwork(cluster)({ address, path: "/hello/0", timeout: 60_000 });
  const headers = { "access-control-allow-origin": "*" };
  await page.route(`https://${address}/hello/*`, (route) =>
    route.fulfill({ headers, body: Buffer.from(body) }),
  );
  await heading(page, "Your ballot");
  return page;
}

test("neither an open ballot nor the status page is stale after the close", async () => {
  const [reader, arrival] = [await newDevice(browser), Date.now()];
  await reader.clock.setFixedTime(arrival);
  await outlastStalls(reader);
  const greeted = reader.waitForResponse("**/look-up");
  await reader.goto(`${cluster.site}#${nextCode()}`);
  await greeted;
  await heading(reader, "Your ballot");
  // One hello is lost on the way, and the next finds a server with room.
  await reader.route("**/hello/*", (route) => route.abort(), { times: 1 });
  const lost = reader.waitForRequest("**/hello/*");
  await reader.clock.setFixedTime(arrival + 10_000);
  await lost;
  const answered = reader.waitForResponse("**/hello/*");
  await reader.clock.setFixedTime(arrival + 30_000);
  await answered;
  const misled = await readAtASealerThatIsCutOff();
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}status.html`);
  await page.getByText("Voting is open.").waitFor();
  await page.getByLabel("Update automatically").uncheck();
  await page.getByText("Last updated").waitFor();
  await quorate("close", ...cluster.asOperator("officer"), "--yes");
  await page.getByRole("link", { name: "Check a receipt" }).click();
  await check(page, voter.receipt);
  await page.getByRole("banner").getByText("The returning officer closed").waitFor();
  await page.getByRole("link", { name: "Status" }).click();
  await page.getByText("Voting is open.").waitFor({ state: "detached" });

  for (const address of [1, 2].map((j) => String(cluster.addresses.get(`authority-${j}`)))) {
    const hello = () => nodeNetwork(cluster)({ address, path: "/hello/19", timeout: 5000 });
    await eventually("its word of the close", async () => (await hello()).status === 410);
  }
  await reader.clock.setFixedTime(arrival + 40_000);
  await reader.getByText("holds no ballot for this code").waitFor();
  await misled.clock.setFixedTime(Date.now() + HOURS_GAP.most);
  await misled.getByText("holds no ballot for this code").waitFor();

  const late = await newDevice(browser);
  await late.goto(`${cluster.site}#${nextCode()}`);
  await late.getByText("No ballot was cast from this device").waitFor();
  await press(late, "Check whether I voted");
  await late.getByText("holds no ballot for this code").waitFor();
});

test("with the nodes off, her code gets her receipt from the site's copy", async () => {
  await eventually("the tally", async () => {
    return JSON.parse(await quorate("audit", cluster.election, "--replicas", "--json")).yes;
  });
  await quorate("mirror", cluster.election, "--replicas", "--out", cluster.path("site", "record"));
  await cluster.kill("replica-1");
  // A server proves the close, and nobody is left to say whether she voted.
  const early = await newDevice(browser);
  await early.goto(`${cluster.site}#${voter.code}`);
  await askIfNeedBe(early, "You have already voted");

  await cluster.kill(...cluster.addresses.keys());
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}#${voter.code}`);
  await heading(page, "You have already voted");
  await page.getByText("it is part of the count").waitFor();
  writeFileSync(cluster.path("again.txt"), await page.locator("details textarea").inputValue());
  const pinned = ["--election", cluster.site, "--id", cluster.id, "--record"];
  const checked = await quorate("receipt", "check", cluster.path("again.txt"), ...pinned);
  assert.match(checked, /position 1 of.*In the count: yes/s);
});

async function deviceWithHerBallot() {
  const page = await newDevice(browser);
  await page.goto(cluster.site);
  await heading(page, "Enter your voting code");
  // As if its receipt had been lost on the way.
  await page.evaluate(`new Promise((done) => {
    indexedDB.open("quorate", 1).onsuccess = ({ target }) => {
      const all = target.result.transaction("ballots", "readwrite");
      const ballot = Uint8Array.from(${JSON.stringify([...Buffer.from(voter.ballot, "hex")])});
      all.objectStore("ballots").put(ballot, "quorate/1/${cluster.id}/ballot/0");
      all.oncomplete = done;
    };
  })`);
  return page;
}

test("refusals that nobody signed do not outweigh the site's copy", async () => {
  const page = await deviceWithHerBallot();
  const headers = { "access-control-allow-origin": "*" };
  await page.route("**/ballots", (route) => route.fulfill({ status: 422, headers }));
  await page.goto(`${cluster.site}#${voter.code}`);
  await page.getByText("it is part of the count").waitFor();
});

test("a saved ballot that the site's copy holds is no longer said to lack a receipt", async () => {
  const page = await deviceWithHerBallot();
  await page.clock.install();
  await page.reload();
  await page.getByText("saved on this device has no receipt").waitFor();
  await page.getByLabel("Voting code").fill(voter.code);
  await press(page, "Continue");
  await heading(page, "Waiting for your receipt");
  await page.clock.fastForward("00:30");
  await page.getByText("it is part of the count").waitFor();
  assert.equal(await page.getByText("has no receipt").count(), 0);
});
