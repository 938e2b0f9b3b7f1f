// One election from the first ballot to the audit, in Chromium. The tests run in order.
import assert from "node:assert/strict";
import { readFileSync, renameSync, writeFileSync } from "node:fs";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import { notFresh, watchBallots } from "./support/ballots.ts";
import {
  answer,
  cast,
  crash,
  heading,
  launch,
  launchOnDisk,
  newDevice,
  PHONE,
  press,
  scan,
  stored,
  tidyAfterTests,
  untilChecked,
} from "./support/browser.ts";
import { Cluster, type NodeName } from "./support/cluster.ts";
import { askIfNeedBe, lookUpInTime } from "./support/look-up.ts";
import { eventually, quorate } from "./support/programs.ts";

const HOSTILE = `<img src=x onerror="document.title='owned'"></legend><script>x=1</script> {id} &amp;`;
const QUESTIONS = [
  "Adopt the accounts for the past year?",
  HOSTILE,
  `${"Unbroken".repeat(20)}?`,
  ...Array.from({ length: 15 }, (_, i) => `Adopt motion ${i + 4}?`),
];
const MEMBERS = 23;

const cluster = new Cluster();
let browser: Browser;
/** The members who were given a receipt. The audit must count exactly their answers. */
const voted: number[] = [];

const choice = (member: number) => (q: number) => (member * 7 + q * q) % 3 === 0;
const link = (member: number) => `${cluster.site}#${at(cluster.codes, member)}`;
const receiptFile = () => cluster.path("receipt.tlog-proof");
const pinned = () => ["--election", cluster.site, "--id", cluster.id];

async function review(page: Page, member: number): Promise<void> {
  await page.goto(link(member));
  await answer(page, choice(member));
}

async function vote(page: Page, member: number): Promise<number> {
  await review(page, member);
  const took = await cast(page);
  voted.push(member);
  return took;
}

async function checkReceipt(page: Page, file: string): Promise<void> {
  await page.goto(`${cluster.site}receipt.html`);
  await page.getByLabel("Receipt file").setInputFiles(file);
}

before(async () => {
  const title = "Test <b>election</b>";
  await cluster.setUp({
    title,
    questions: QUESTIONS,
    members: MEMBERS,
    authorities: 7,
  });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

tidyAfterTests(cluster, () => browser);

test("a member goes from a typed code to a saved receipt, by keyboard", async () => {
  const page = await newDevice(browser);
  const hosts = new Set<string>();
  page.on("request", (request) => hosts.add(new URL(request.url()).host));
  const ballots = watchBallots(page);
  await page.goto(cluster.site);
  await heading(page, "Enter your voting code");
  await scan(page, "code");
  await page.getByLabel("Voting code").focus();
  await page.keyboard.type(at(cluster.codes, 0).toLowerCase().replaceAll("-", " "));
  await page.keyboard.press("Enter");
  await heading(page, "Your ballot");
  // Until then a button for it may come first.
  await untilChecked(page);
  for (const q of QUESTIONS.keys()) {
    await page.keyboard.press("Tab");
    await page.keyboard.press(choice(0)(q) ? "Space" : "ArrowDown");
  }
  await scan(page, "questions");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await heading(page, "Review your answers");
  await scan(page, "review");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await heading(page, "Your ballot is cast");
  voted.push(0);
  await scan(page, "receipt");
  const download = page.waitForEvent("download");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await (await download).saveAs(receiptFile());

  const known = ["", new URL(cluster.site).host, ...cluster.addresses.values()];
  assert.deepEqual(
    [...hosts].filter((host) => !known.includes(host)),
    [],
  );
  const ballot = Buffer.from(at([...ballots], 0), "hex").toString("base64");
  const [keptBallot, receipt, visit, ...more] = await stored(page);
  assert.deepEqual([keptBallot, more], [ballot, []]);
  assert.deepEqual(Object.keys(receipt ?? {}), ["position", "proof"]);
  assert.deepEqual(Object.keys(JSON.parse(String(visit))), [
    "member",
    "touched",
    "answered",
    "made",
  ]);
  assert.match(await quorate("receipt", "check", receiptFile(), ...pinned()), /position 1 of/);
});

test("on a phone, a link works, questions stay text, and none can be skipped", async () => {
  const page = await newDevice(browser, PHONE);
  await page.goto(link(1));
  await heading(page, "Your ballot");
  assert.equal(page.url(), cluster.site, "the code leaves the address bar");
  assert.equal(await page.locator("legend bdi").nth(1).textContent(), HOSTILE);
  assert.equal(await page.locator("body img, body script, body b").count(), 0);
  await press(page, "Review my answers");
  await page.getByText("Still to answer: 1, 2, 3").waitFor();
  await scan(page, "questions-phone");
  await answer(page, () => true);
  await press(page, "Change my answers");
  await answer(page, choice(1));
  await scan(page, "review-phone");
  await cast(page);
  voted.push(1);
  await scan(page, "receipt-phone");
});

test("a mistyped code is named, and reaches no node", async () => {
  const page = await newDevice(browser, PHONE);
  const code = at(cluster.codes, 2);
  const sent: string[] = [];
  page.on("request", (request) => request.url().startsWith("https:") && sent.push(request.url()));
  await page.goto(`${cluster.site}#${code.slice(0, -1)}`);
  await page.getByRole("alert").getByText("this has 39").waitFor();
  const slips = [
    [`${code.slice(0, 12)}U${code.slice(13)}`, "Check group 3"],
    [`${code.slice(0, 12)}${code[12] === "A" ? "B" : "A"}${code.slice(13)}`, "Check group 3"],
    [`${code.slice(0, -11)}00000-00000`, "another election"],
  ] as const;
  for (const [typed, message] of slips) {
    await page.getByLabel("Voting code").fill(typed);
    await press(page, "Continue");
    await page.getByRole("alert").getByText(message).waitFor();
  }
  await scan(page, "mistyped-phone");
  assert.deepEqual(sent, []);
});

test("a code that has voted is told so on another device, and gets its receipt", async () => {
  const page = await newDevice(browser);
  const ballots = watchBallots(page);
  await lookUpInTime(page, cluster, 0);
  await page.goto(link(0));
  await heading(page, "You have already voted");
  await scan(page, "already-voted");
  await page.reload();
  await page.getByRole("link", { name: "Save my receipt" }).waitFor();
  await press(page, "Finish");
  await heading(page, "Enter your voting code");
  assert.equal(ballots.size, 0);
});

test("without a quorum it never looks finished, and a reload posts the same ballot", async () => {
  const page = await newDevice(browser, PHONE);
  const ballots = watchBallots(page);
  await review(page, 3);
  cluster.signal("SIGSTOP", "replica-1", "replica-2");
  try {
    await press(page, "Cast my ballot");
    await page.getByText("Your ballot is saved on this device").waitFor();
    await scan(page, "waiting-phone");
    await page.reload();
    await heading(page, "Waiting for your receipt");
    await page.context().setOffline(true);
  } finally {
    cluster.signal("SIGCONT", "replica-1", "replica-2");
  }
  await page.context().setOffline(false);
  await heading(page, "Your ballot is cast");
  voted.push(3);
  assert.equal(ballots.size, 1);
});

/** Takes her up to her first post, which never arrives, and returns its bytes. */
async function postInVain(page: Page, member: number): Promise<Buffer> {
  await review(page, member);
  await page.route("**/ballots", () => {});
  const [post] = await Promise.all([
    page.waitForRequest("**/ballots"),
    press(page, "Cast my ballot"),
  ]);
  return post.postDataBuffer() ?? assert.fail("the post has no body");
}

async function assertCastsUnasked(page: Page, member: number, ballot: Buffer): Promise<void> {
  const ballots = watchBallots(page);
  await page.goto(link(member));
  await heading(page, "Your ballot is cast");
  voted.push(member);
  assert.deepEqual([...ballots], [ballot.toString("hex")]);
}

test("a browser that is killed as it posts sends the same ballot when it is back", async () => {
  const start = () => launchOnDisk(cluster.path("profile"), cluster.certificateHash);
  const killed = await start();
  const ballot = await postInVain(killed, 20).finally(() => crash(killed));
  const page = await start();
  await assertCastsUnasked(page, 20, ballot).finally(() => page.context().close());
});

test("a browser that refuses storage still casts", async () => {
  const page = await newDevice(browser);
  await page.addInitScript(`for (const name of ["indexedDB", "localStorage", "sessionStorage"])
    Object.defineProperty(window, name, { get() { throw new Error("refused"); } });`);
  await review(page, 22);
  await cast(page);
  voted.push(22);
});

test("a reload inside the booth asks again, and casts once", async () => {
  const page = await newDevice(browser);
  const ballots = watchBallots(page);
  await page.goto(link(4));
  await page.route("**/respond", () => {});
  await Promise.all([page.waitForRequest("**/respond"), answer(page, () => true)]);
  await press(page, "Cast my ballot");
  await page.reload();
  await page.unroute("**/respond");
  await answer(page, choice(4));
  await cast(page);
  voted.push(4);
  assert.equal(ballots.size, 1);
});

test("she casts while three authorities and a replica are paused", async (t) => {
  const paused: NodeName[] = ["authority-5", "authority-6", "authority-7", "replica-2"];
  const page = await newDevice(browser);
  const ballots = watchBallots(page);
  cluster.signal("SIGSTOP", ...paused);
  t.after(() => cluster.signal("SIGCONT", ...paused));
  t.diagnostic(`cast in ${await vote(page, 7)} ms`);
  assert.deepEqual(notFresh(ballots, 7), [5, 6, 7]);
});

test("she casts while three authorities and a replica are down", async (t) => {
  await cluster.kill("authority-1", "authority-3", "authority-5", "replica-4");
  const page = await newDevice(browser);
  const ballots = watchBallots(page);
  t.diagnostic(`cast in ${await vote(page, 8)} ms`);
  assert.deepEqual(notFresh(ballots, 7), [1, 3, 5]);

  await page.goto(`${cluster.site}status.html`);
  await page.getByText(`${voted.length} of ${MEMBERS} members`).waitFor();
  await page.getByText("No answer").first().waitFor();
  assert.equal(await page.getByText("No answer").count(), 4);
  await page.getByText("Voting is open.").waitFor();
  await scan(page, "status-open");

  cluster.signal("SIGSTOP", "replica-3");
  t.after(() => cluster.signal("SIGCONT", "replica-3"));
  await page.reload();
  await page.getByText("Voting is interrupted").waitFor();
});

test("quorate vote casts beside the browsers, with the site as its source", async () => {
  writeFileSync(cluster.path("code"), `${at(cluster.codes, 9)}\n`);
  const answers = QUESTIONS.map((_, q) => (choice(9)(q) ? "yes" : "no")).join();
  const args = ["vote", ...pinned(), "--code-file", cluster.path("code"), "--answers", answers];
  assert.match(await quorate(...args, "--data", cluster.path("home")), /Your ballot is cast/);
  voted.push(9);
  await assert.rejects(quorate(...args, "--data", cluster.path("away")), { code: 3 });
});

test("a manifest with another id is refused", async () => {
  const page = await newDevice(browser);
  const html = readFileSync(cluster.path("site", "index.html"), "utf8");
  writeFileSync(cluster.path("site", "other.html"), html.replace(cluster.id, "0".repeat(64)));
  await page.goto(`${cluster.site}other.html`);
  await page.getByText("holds a different election").waitFor();
  assert.equal(await page.locator("input, textarea").count(), 0);
  await scan(page, "wrong-id");
});

test("the receipt page finds her ballot, and refuses changed receipts", async () => {
  const page = await newDevice(browser);
  await checkReceipt(page, receiptFile());
  await page.getByText("in the public record, at position 1.").waitFor();
  await page.getByText("The count has not begun").waitFor();
  const receipt = readFileSync(receiptFile(), "utf8");
  const changes = [
    [`\uFEFF${receipt.replaceAll("\n", "\r\n")}\r\n`, "in the public record, at position 1."],
    [receipt.replace(/— replica-.*\n/g, ""), "not a valid receipt"],
    [receipt.replace(/\n2\n/, "\n3\n"), "not a valid receipt"],
    [receipt.replaceAll(cluster.id, "0".repeat(64)), "for another election"],
    [receipt.replace(/(index 1\n).*/, `$1${"A".repeat(43)}=`), "It has been changed"],
    [receipt.replace("index 1", "index 0"), "It has been changed"],
    [receipt.slice(0, receipt.indexOf("—")), "signatures at its end are missing"],
  ] as const;
  for (const [changed, message] of changes) {
    writeFileSync(cluster.path("changed"), changed);
    await checkReceipt(page, cluster.path("changed"));
    await page.getByText(message).waitFor();
  }
  const wrapped = receipt.replaceAll("—", "--").replace(/^(.{76})(.+)/gm, "$1\n$2");
  const mail = `Hello,\n\n${wrapped.replace(/^/gm, "> ")}\nIs this right?`;
  await page.getByLabel("Or paste the receipt").fill(mail);
  await press(page, "Check the receipt");
  await page.getByText("in the public record, at position 1.").waitFor();
});

test("after the close, latecomers are told, and the audit counts exactly the receipts", async () => {
  const slow = await newDevice(browser);
  await review(slow, 10);
  await quorate("close", ...cluster.asOperator("officer"), "--yes");
  await press(slow, "Cast my ballot");
  // A server may not know of the close yet, and seal one's ballot or greet the other as usual.
  const page = await newDevice(browser, PHONE);
  await page.goto(link(11));
  for (const late of [slow, page]) await askIfNeedBe(late, "holds no ballot for this code");
  await page.getByRole("link", { name: "See the result" }).waitFor();
  await scan(page, "late-phone");

  const audit = await eventually("the tally", async () => {
    const report = JSON.parse(await quorate("audit", cluster.election, "--replicas", "--json"));
    return report.yes !== null && report;
  });
  const yes = QUESTIONS.map((_, q) => voted.filter((member) => choice(member)(q)).length);
  assert.deepEqual([audit.ok, audit.ballots, audit.yes], [true, voted.length, yes]);

  await page.goto(`${cluster.site}status.html`);
  await page.getByText("the result is out").waitFor();
  const shown = await page.getByText(/^Yes: /).allTextContents();
  assert.deepEqual(
    shown.map((text) => Number(text.split(" ")[1])),
    yes,
  );
  assert.equal(await page.locator("body img, body script").count(), 0);
  await page.getByRole("main").getByText("The returning officer closed the voting on").waitFor();
  await scan(page, "result-phone");
  await checkReceipt(page, receiptFile());
  await page.getByText("It is in the count").waitFor();
  await scan(page, "check-phone");
  assert.match(await quorate("receipt", "check", receiptFile(), ...pinned()), /In the count: yes/);
});

test("with every node stopped, the result stays and receipts are checked from the mirror", async () => {
  const shown = async (page: Page) => {
    await page.goto(`${cluster.site}status.html`);
    await page.getByText("the result is out").waitFor();
    return page.getByText(/^Yes: /).allTextContents();
  };
  const watcher = await newDevice(browser);
  const published = await shown(watcher);
  await quorate("mirror", cluster.election, "--replicas", "--out", cluster.path("record"));
  await cluster.kill(...cluster.addresses.keys());
  assert.deepEqual(await shown(watcher), published);

  renameSync(cluster.path("record"), cluster.path("site", "record"));
  const page = await newDevice(browser, PHONE);
  await page.goto(link(11));
  await page.getByText("The servers are off").waitFor();
  assert.equal(await page.getByRole("radio").count(), 0);
  await scan(page, "shut-down-phone");
  assert.deepEqual(await shown(page), published);
  await page.getByText("this site's copy of the public record").waitFor();
  await checkReceipt(page, receiptFile());
  await page.getByText("It is in the count").waitFor();

  const result = cluster.path("site", "record", "result");
  const outcome = JSON.parse(readFileSync(result, "utf8"));
  writeFileSync(result, JSON.stringify({ ...outcome, close_root: "0".repeat(64) }));
  const misled = await newDevice(browser);
  await misled.goto(`${cluster.site}status.html`);
  await misled.getByText("Too few authorities answer").waitFor();
});
