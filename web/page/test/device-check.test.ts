// "Check this device", in an election that also has a logo, a colour, photos and a random order.
import assert from "node:assert/strict";
import { appendFileSync, readdirSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Browser, Page } from "playwright-core";
import { bundleInto } from "../bundle.ts";
import { at } from "../src/protocol/bytes.ts";
import { markLink } from "../src/protocol/check-link.ts";
import { decryptDisclosure, encryptDisclosure } from "../src/protocol/disclosure-key.ts";
import {
  castMark,
  heading,
  launch,
  loseSession,
  newDevice,
  nextSquare,
  PHONE,
  press,
  scan,
  tidyAfterTests,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { knownBug } from "./support/known-bug.ts";
import { quorate } from "./support/programs.ts";
import { serve } from "./support/static-site.ts";

const PNG =
  "iVBORw0KGgoAAAANSUhEUgAAAEAAAABAAQAAAACCEkxzAAAAF0lEQVR42mNgAIL/QMAwysDKGA0JvAwA8wL/AeHPXNoAAAAASUVORK5CYII=";
const NAMES = ["Ada", "Bo", "Cy Llewellyn-Jones", "Di"];
const QUESTIONS = { Chair: 4, Board: 3, Project: 2, Panel: 4 };

const cluster = new Cluster();
const [checker, site] = [await serve(cluster.path("checker")), await serve(cluster.path("own"))];
const withFile = ["--election-file", cluster.path("election.toml")];
let browser: Browser;

before(async () => {
  const questions = Object.keys(QUESTIONS);
  await cluster.setUp({
    title: "Checked",
    questions,
    members: 10,
    authorities: 3,
    graded: true,
    checker: checker.address,
  });
  const options = (count: number) =>
    NAMES.slice(0, count).map((name) => `{ text = "${name}", photo = "a.png" }`);
  const tables = Object.entries(QUESTIONS).map(
    ([text, count]) => `[[question]]\ntext = "${text}"\noptions = [${options(count)}]`,
  );
  writeFileSync(cluster.path("a.png"), PNG, "base64");
  writeFileSync(
    at(withFile, 1),
    ['title = "Checked"', 'logo = "a.png"', 'colour = "#ffcc00"', ...tables].join("\n"),
  );
  for (const [name, ...more] of [["own"], ["checker", "--checker"]] as const) {
    await quorate(
      "site",
      "--election",
      cluster.election,
      ...withFile,
      ...more,
      "--out",
      cluster.path(name),
    );
    await bundleInto(cluster.path(name));
  }
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});
tidyAfterTests(cluster, () => browser);
after(() => [checker.close(), site.close()]);

const group = (page: Page, name: string) => page.getByRole("group", { name });

/** As far as her first mark. */
async function firstDevice(member: number): Promise<Page> {
  const page = await newDevice(browser);
  await page.goto(`${site.address}#${at(cluster.codes, member)}`);
  await answerAndCheck(page);
  return page;
}

async function answerAndCheck(page: Page): Promise<void> {
  const grades = { Chair: [3, 1, 4, 2], Project: [10, 0] };
  for (const [question, all] of Object.entries(grades)) {
    for (const [o, grade] of all.entries()) {
      await group(page, question)
        .getByRole("combobox", { name: at(NAMES, o) })
        .selectOption(`${grade}`);
    }
  }
  await group(page, "Board").getByRole("checkbox").check();
  for (const name of ["Bo", "Di"])
    await group(page, "Panel").getByRole("checkbox", { name }).check();
  await press(page, "Review my answers");
  await press(page, "Check this device");
}

async function typeIndex(second: Page, member: number): Promise<void> {
  await second.getByLabel("The first 7").fill(at(cluster.codes, member).slice(0, 8));
  await press(second, "Continue");
}

async function secondDevice(member: number): Promise<Page> {
  const page = await newDevice(browser, PHONE);
  await page.goto(checker.address);
  await typeIndex(page, member);
  return page;
}

const square = async (page: Page, kind: string) =>
  (await page.locator("main code", { hasText: `#${kind}-` }).textContent()) ?? "";

/** As a camera does: in a new tab. */
async function follow(second: Page, link: string): Promise<void> {
  const tab = await second.context().newPage();
  await tab.goto(link);
  await tab.getByText("Only that tab gives a verdict").waitFor();
  await tab.close();
}

const keyOf = (first: Page) => first.locator(".key").innerText();

async function typeKey(second: Page, key: string): Promise<void> {
  await second.getByLabel("The key below").fill(key);
  await press(second, "Continue");
}

async function failsFor(second: Page, why: string): Promise<void> {
  await heading(second, "The check has failed");
  await second.getByText(why).waitFor();
}

const bytesOf = (link: string) => hexToBytes(link.replace(/.*-/, ""));

const pointOf = (link: string) => bytesOf(link).slice(0, 32);

test("a test shows her answers on the second device, which then finds the ballot that she casts", async () => {
  const [first, second] = [await firstDevice(1), await secondDevice(1)];
  await follow(second, await square(first, "mark"));
  await scan(first, "device-mark");
  await press(second, "I will test it");
  await press(first, "Test");
  await follow(second, await square(first, "disclosure"));
  await scan(first, "device-disclosure");
  await typeKey(second, (await keyOf(first)).slice(1));
  await second.getByText("That key does not fit").waitFor();
  await scan(second, "checker-key");
  await second.reload();
  await typeKey(second, (await keyOf(first)).toLowerCase());
  await heading(second, "These answers were sealed");
  assert.match(
    (await second.locator("ol.rows").innerText()).replace(/\s+/g, " "),
    /^1. Chair Bo Di Ada Cy \S+ 2. Board Abstain 3. Project Ada: 10 . 10 Bo: 0 . 10 4. Panel (Bo Di|Di Bo) You/,
  );
  await scan(second, "checker-opened");
  await second.clock.setSystemTime(Date.now() + 16 * 60_000);
  await heading(second, "Scan the square");
  await nextSquare(first);
  await second.getByLabel("Or paste").fill(await square(first, "mark"));
  await press(second, "Continue");
  await press(second, "I will cast it");
  await castMark(first);
  await heading(first, "Your ballot is cast");
  await heading(second, "That ballot was cast");
});

test("a mark that is cast under another's index, or opened to other answers, fails the check", async () => {
  const [hers, accomplice, second] = [
    await firstDevice(2),
    await firstDevice(3),
    await secondDevice(2),
  ];
  const mark = await square(hers, "mark");
  await follow(second, mark);
  await press(second, "I will test it");
  await press(hers, "Test");
  const [link, key] = [await square(hers, "disclosure"), await keyOf(hers)];
  const changed = decryptDisclosure(key, pointOf(mark), bytesOf(link)) ?? assert.fail();
  // Each ranking of Chair is in the first byte of the answers.
  changed[32] = 0x3f;
  const lie = bytesToHex(encryptDisclosure(key, pointOf(mark), changed));
  await follow(second, `${checker.address}#disclosure-${lie}`);
  await typeKey(second, key);
  await second.getByText("does not fit the first").waitFor();

  const undecided = await secondDevice(2);
  await follow(undecided, mark);
  await heading(undecided, "Test it, or cast it?");
  await follow(undecided, link);
  await heading(undecided, "The check has failed");
  await undecided.getByText("a test that you had not chosen").waitFor();

  const again = await secondDevice(2);
  await nextSquare(hers);
  await follow(again, checker.address + markLink(pointOf(await square(accomplice, "mark")), 2));
  await press(again, "I will cast it");
  for (const page of [accomplice, hers]) await castMark(page);
  await failsFor(again, "it is not the one whose square you scanned");
});

test("if her sealer fails after Cast, no ballot is sealed until she has seen its mark", async () => {
  const [first, second] = [await firstDevice(4), await secondDevice(4)];
  await follow(second, await square(first, "mark"));
  await press(second, "I will cast it");
  await loseSession(first);
  await castMark(first);
  await first.getByText("this is a new square").waitFor();
  await follow(second, await square(first, "mark"));
  await failsFor(second, "neither tested nor cast");
  await press(first, "Cast my ballot");
  await heading(first, "Your ballot is cast");
});

test("offline as she casts, she sends the same request again, and the check passes", async () => {
  const [first, second] = [await firstDevice(8), await secondDevice(8)];
  await follow(second, await square(first, "mark"));
  await press(second, "I will cast it");
  await first.context().setOffline(true);
  await Promise.all([first.waitForEvent("requestfailed"), castMark(first)]);
  await first.getByText("This device is offline").waitFor();
  await first.context().setOffline(false);
  const ending = first.getByText(/Your ballot is cast|this is a new square/);
  assert.equal(await ending.innerText(), "Your ballot is cast");
  await heading(second, "That ballot was cast");
});

test("Continue warns her before it takes away a key that she has not typed", async () => {
  const [first, second] = [await firstDevice(9), await secondDevice(9)];
  await follow(second, await square(first, "mark"));
  await press(second, "I will test it");
  await press(first, "Test");
  await follow(second, await square(first, "disclosure"));
  await press(first, "Continue");
  assert.match(await first.locator("main").innerText(), /still waiting for this square or its key/);
  await press(first, "Back to the square");
  await typeKey(second, await keyOf(first));
  await heading(second, "These answers were sealed");
});

test("after a test she can change her answers, and cast with no check", async () => {
  const first = await firstDevice(5);
  await press(first, "Test");
  await square(first, "disclosure");
  await press(first, "Change my answers");
  await first.getByText("still waiting for this square").waitFor();
  await press(first, "Change my answers");
  await press(first, "Review my answers");
  await press(first, "Cast my ballot");
  await heading(first, "Your ballot is cast");
});

async function checkAnew(first: Page, leaveBy: string): Promise<string> {
  for (const name of [leaveBy, "Review my answers", "Check this device"]) await press(first, name);
  return square(first, "mark");
}

const CHOICES = [undefined, "I will test it", "I will cast it"];

const choose = (second: Page, choice: string | undefined) =>
  choice ? press(second, choice) : heading(second, "Test it, or cast it?");

test("an honest device passes, whatever she had chosen when she went back", async () => {
  const [first, second] = [await firstDevice(7), await secondDevice(7)];
  await follow(second, await square(first, "mark"));
  for (const choice of CHOICES) {
    await choose(second, choice);
    await (choice ? press(first, "Change my answers") : first.goBack());
    await first.getByText("test it before you change your answers").waitFor();
    if (choice === undefined) await scan(first, "device-settle");
    if (choice !== "I will test it") await press(second, "I will test it");
    await press(first, "Test");
    await follow(second, await square(first, "disclosure"));
    await (choice ? first.goBack() : press(first, "Change my answers"));
    await press(first, "Back to the square");
    await typeKey(second, await keyOf(first));
    await heading(second, "These answers were sealed");
    await press(first, "Change my answers");
    await follow(second, await checkAnew(first, "Change my answers"));
  }
  await press(second, "I will cast it");
  await press(first, "Change my answers");
  await press(first, "Back to the square");
  await castMark(first);
  await heading(second, "That ballot was cast");
});

test("a dropped mark fails with no question to her, and starting again does not excuse a test", async () => {
  const first = await firstDevice(0);
  for (const choice of CHOICES) {
    const second = await secondDevice(0);
    await follow(second, await square(first, "mark"));
    await choose(second, choice);
    await press(first, "Change my answers");
    await follow(second, await checkAnew(first, "I have not scanned it"));
    await failsFor(second, "neither tested nor cast");
  }
  const second = await secondDevice(0);
  await follow(second, await square(first, "mark"));
  await press(second, "I will test it");
  await press(second, "Start again");
  await failsFor(second, "it was not finished");
  await press(second, "Start again");
  await typeIndex(second, 0);
  await follow(second, await square(await firstDevice(0), "mark"));
  await heading(second, "Test it, or cast it?");
});

async function seeTested(first: Page, second: Page): Promise<void> {
  await follow(second, await square(first, "disclosure"));
  await typeKey(second, await keyOf(first));
  await heading(second, "These answers were sealed");
}

/** Both devices, once the second has her first mark. */
async function scanned(choice: string | undefined): Promise<[Page, Page]> {
  const [first, second] = [await firstDevice(0), await secondDevice(0)];
  await follow(second, await square(first, "mark"));
  await choose(second, choice);
  return [first, second];
}

test("a test that did not reach her sealer is tried again, and passes", async () => {
  const [first, second] = await scanned("I will test it");
  await first.context().setOffline(true);
  await press(first, "Test");
  await first.getByText("could not be finished").waitFor();
  await first.context().setOffline(false);
  await press(first, "Try again");
  await seeTested(first, second);
});

test("she is warned before she drops a test that can be tried again", async () => {
  const first = await firstDevice(0);
  await first.route("**/test", (route) => route.abort(), { times: 1 });
  await press(first, "Test");
  await first.getByText("could not be finished").waitFor();
  await press(first, "Change my answers");
  assert.match(await first.locator("main").innerText(), /before you change your answers/);
  await press(first, "Test");
  await square(first, "disclosure");
});

test("the page's own reload in Firefox is not taken for hers", async () => {
  const first = await newDevice(browser, { userAgent: "Gecko/20100101" });
  await first.goto(`${site.address}#${at(cluster.codes, 0)}`);
  for (const warnings of [0, 1]) {
    if (warnings > 0) await first.reload();
    await answerAndCheck(first);
    await square(first, "mark");
    assert.equal(await first.getByText("then reloaded this page").count(), warnings);
  }
});

/** She reloads the first device, and does as it then says. Returns the second's heading after that. */
async function reloadAndStartAgain(first: Page, second: Page): Promise<string> {
  await first.reload();
  await answerAndCheck(first);
  await first.getByText("press “Start again” on the second device").waitFor();
  await press(second, "Start again");
  return second.getByRole("heading", { level: 1 }).innerText();
}

test("after a reload an honest device passes, unless she had chosen to test", async () => {
  for (const choice of [undefined, "I will cast it"]) {
    const [first, second] = await scanned(choice);
    await reloadAndStartAgain(first, second);
    await typeIndex(second, 0);
    await follow(second, await square(first, "mark"));
    await press(second, "I will test it");
    await press(first, "Test");
    await seeTested(first, second);
    await nextSquare(first);
    await square(first, "mark");
    assert.equal(await first.getByText("Start again").count(), 0);
  }
});

knownBug("B1724", /The check has failed/, "it passes if she had chosen to test, too", async () => {
  const shown = await reloadAndStartAgain(...(await scanned("I will test it")));
  assert.ok(shown !== "The check has failed", shown);
});

test("Back from another page finds her review and her square as she left them", async () => {
  const first = await firstDevice(0);
  const mark = await square(first, "mark");
  const lookAndReturn = async () => {
    for (const page of ["status.html", "./", "status.html"]) {
      await first.click(`nav a[href="${page}"]`);
    }
    await first.goBack();
    await first.locator('nav a[href="./"][aria-current]').waitFor();
    return first.locator("main").innerText();
  };
  assert.doesNotMatch(await lookAndReturn(), /before you change your answers/);
  assert.equal(await square(first, "mark"), mark);
  for (const name of ["Change my answers", "I have not scanned it", "Review my answers"]) {
    await press(first, name);
  }
  assert.match(await lookAndReturn(), /Review your answers/);
});

test("a slip in her seven characters is noticed, and only she can mend it", async () => {
  // The slip spells the index of a member who has voted.
  const [first, second] = [await firstDevice(6), await secondDevice(1)];
  await follow(second, await square(first, "mark"));
  for (const member of [1, 6]) {
    await heading(second, "Type the 7 characters again");
    await typeIndex(second, member);
  }
  await heading(second, "Test it, or cast it?");
});

test("a square's text that is pasted short is refused, and taken when it is whole", async () => {
  const [first, second] = [await firstDevice(6), await secondDevice(6)];
  const pasteTwice = async (link: string) => {
    await second.getByLabel("Or paste").fill(link.slice(0, -2));
    await press(second, "Continue");
    await second.getByText("Copy all of it").waitFor();
    await second.getByLabel("Or paste").fill(link);
    await press(second, "Continue");
  };
  await pasteTwice(await square(first, "mark"));
  await press(second, "I will test it");
  await press(first, "Test");
  await pasteTwice(await square(first, "disclosure"));
  await typeKey(second, await keyOf(first));
  await heading(second, "These answers were sealed");
});

test("where storage is blocked, a link's tab gives her the text to paste", async () => {
  const [first, second] = [await firstDevice(6), await secondDevice(6)];
  const tab = await second.context().newPage();
  await tab.addInitScript(
    `Object.defineProperty(window, "localStorage", { get() { throw new Error("refused"); } })`,
  );
  await tab.goto(await square(first, "mark"));
  assert.match(await tab.locator("main .notice").innerText(), /blocks storage/);
  await second.getByLabel("Or paste").fill(await tab.locator("main code").innerText());
  await press(second, "Continue");
  await heading(second, "Test it, or cast it?");
});

test("one slip beside Test casts nothing, and shows her answers without the square", async () => {
  const first = await firstDevice(0);
  const mark = await square(first, "mark");
  const answers = first.getByText("Cy Llewellyn-Jones");
  assert.equal(await answers.count(), 0);
  await press(first, "cast my ballot");
  await answers.waitFor();
  assert.equal(await first.locator(".square").count(), 0);
  await scan(first, "device-review");
  await press(first, "Back to the square");
  assert.equal(await square(first, "mark"), mark);
  await first.context().setOffline(true);
  await press(first, "Test");
  const offline = first.getByText("This device is offline");
  await first.getByText("could not be finished").waitFor();
  await offline.and(first.getByRole("status")).waitFor();
  assert.equal(await offline.count(), 1);
  await first.context().setOffline(false);
  await offline.waitFor({ state: "detached" });
});

test("at 200% zoom a question's error is in view, beside the list that is wrong", async () => {
  const page = await newDevice(browser, { viewport: { width: 160, height: 284 } });
  await page.goto(`${site.address}#${at(cluster.codes, 6)}`);
  const lists = group(page, "Chair").getByRole("combobox");
  const review = async (wrong: boolean[]) => {
    await press(page, "Review my answers");
    const error = (await page.locator("#error-0:not(:empty)").boundingBox()) ?? assert.fail();
    assert.ok(0 <= error.y && error.y + error.height < 285, "it is off the screen");
    const marked = await lists.evaluateAll((all) => all.map((it) => it.ariaInvalid === "true"));
    assert.deepEqual(marked, wrong);
    const focus = lists.nth(wrong.indexOf(true)).and(page.locator(":focus"));
    const list = (await focus.boundingBox()) ?? assert.fail();
    assert.ok(0 <= list.y && list.y + list.height / 2 <= error.y, "the list is hidden");
  };
  await review([true, true, true, true]);
  for (const [i, rank] of [..."1232"].entries()) await lists.nth(i).selectOption(rank);
  await review([false, true, false, true]);
});

test("each visit has its own order, with every picture, in a colour that stays readable", async () => {
  const page = await newDevice(browser, PHONE);
  await page.goto(`${site.address}#${at(cluster.codes, 6)}`);
  const [random, fixed] = [new Set<string>(), new Set<string>()];
  // Eight equal draws of 24 orders come once in 4.6 billion.
  for (let visit = 0; visit < 8; visit++) {
    random.add(await group(page, "Panel").innerText());
    fixed.add(await group(page, "Board").innerText());
    await page.reload();
  }
  assert.deepEqual([random.size > 1, fixed.size], [true, 1]);
  await heading(page, "Your ballot");
  const widths = await page.evaluate(
    "Promise.all([...document.images].map((it) => it.decode().then(() => it.naturalWidth)))",
  );
  assert.deepEqual(widths, Array(14).fill(64));
  await scan(page, "presented");
});

test("the monitor passes the checker's own files, and names a changed picture", async (t) => {
  const folder = cluster.path("watched");
  await quorate("site", "--election", cluster.election, ...withFile, "--checker", "--out", folder);
  const { address, close } = await serve(folder);
  t.after(close);
  const monitor = () =>
    quorate(
      "monitor",
      cluster.election,
      "--once",
      "--page",
      address,
      ...withFile,
      "--checker",
      "--out",
      cluster.path("evidence"),
    );
  assert.match(await monitor(), /are as they should be/);
  appendFileSync(`${folder}/${readdirSync(folder).find((name) => name.endsWith(".png"))}`, "x");
  await assert.rejects(monitor(), { code: 3, stdout: /\.png\S* DIFFERS/ });
});

test("the checker stops looking once the board has closed, and a new one knows of the close", async () => {
  const [first, second] = [await firstDevice(6), await secondDevice(6)];
  await follow(second, await square(first, "mark"));
  await press(second, "I will cast it");
  await quorate("close", ...cluster.asOperator("officer"), "--yes", "--now");
  await heading(second, "Voting has closed");
  await second.getByText("holds no ballot for this code").waitFor();
  await (await secondDevice(6)).getByText("The returning officer closed the voting").waitFor();
});
