// The frozen election with paper ballots, on a site whose nodes are off.
import assert from "node:assert/strict";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { bundleInto } from "../bundle.ts";
import { Board } from "../src/client/board.ts";
import { MIRROR, NO_REPLY } from "../src/client/network.ts";
import { areOpened } from "../src/client/opened-sums.ts";
import { fetchPaper, readPaper } from "../src/client/paper.ts";
import { PublicRecord } from "../src/client/record.ts";
import { fetchMirroredEnding } from "../src/client/result.ts";
import { at, concat, Invalid, times, utf8 } from "../src/protocol/bytes.ts";
import { decryptDisclosure, encryptDisclosure } from "../src/protocol/disclosure-key.ts";
import { markOfBallot, openMark } from "../src/protocol/escrow/mark.ts";
import { decodeScalar, sign } from "../src/protocol/group.ts";
import { readManifest } from "../src/protocol/manifest.ts";
import { choicesOf } from "../src/protocol/questions.ts";
import { shapeOf } from "../src/protocol/shape.ts";
import { percent } from "../src/ui/texts.ts";
import { launch, newDevice, scan } from "./support/browser.ts";
import { quorate, ROOT } from "./support/programs.ts";
import { serve } from "./support/static-site.ts";

const frozen = `${ROOT}testdata/vectors/version-3-terms`;
const { id, formats } = JSON.parse(readFileSync(`${frozen}/vectors.json`, "utf8"));
const sample = (name: string) => hexToBytes(formats[name]);

test("the page finds the frozen ballot's mark, and opens the frozen test", () => {
  assert.deepEqual(markOfBallot(manifest, sample("ballot")), sample("ballot_mark"));
  const shape = shapeOf(manifest, 5);
  assert.deepEqual(choicesOf(shape.layout, openMark(shape, sample("mark"), sample("disclosure"))), [
    "no",
    { grades: [1, 3] },
    { grades: [1, 2, 0] },
    { grades: [2, 0, 1] },
    "abstain",
  ]);
});

test("the page encrypts the frozen disclosure as Java's DisclosureKeyTest does", () => {
  const [mark, disclosure] = [sample("mark"), sample("disclosure")];
  const encrypted = hexToBytes(
    "1f1845aab9ba6190303a77c7b0ac8791927661f51607bce50fe194c5d931a2a9776d7b6fad5423f13335e24d4915df74568359",
  );
  assert.deepEqual(encryptDisclosure("01234-56789-ABCDE", mark, disclosure), encrypted);
  assert.deepEqual(decryptDisclosure(" ol234 56789abcde", mark, encrypted), disclosure);
  for (const key of ["", "01234-56789-ABCDF", "01234-56789-ABCDE-é"]) {
    assert.equal(decryptDisclosure(key, mark, encrypted), undefined);
  }
});

const manifest = readManifest(new Uint8Array(readFileSync(`${frozen}/record/manifest`)), id);
const outcome = () => JSON.parse(readFileSync(`${frozen}/record/result`, "utf8"));

/** What the page makes of the frozen record with this `result`, while no node answers. */
async function resultFrom(published: object) {
  const board = new Board(manifest, async ({ address, path }) => {
    if (address !== MIRROR || !existsSync(`${frozen}/record${path}`)) return NO_REPLY;
    const body =
      path === "/result"
        ? utf8(JSON.stringify(published))
        : readFileSync(`${frozen}/record${path}`);
    return { status: 200, body };
  });
  return (await fetchMirroredEnding(board)).count.result;
}

const online = (await resultFrom(outcome())) ?? assert.fail("the frozen result is refused");

test("a host that fails, or has wrong counts, is told from one with none (B1041)", async () => {
  const news = (status: number, text = "") =>
    fetchPaper(manifest, async () => ({ status, body: utf8(text) }), online);
  assert.deepEqual(
    await Promise.all([
      news(404),
      news(200, "<!doctype html>"),
      news(503),
      news(0),
      news(200, "junk"),
    ]),
    ["none", "none", "unread", "unread", "unread"],
  );
});

test("the site's counts must be those of the openings, in groups that could be (B1042)", async () => {
  // Each is a path into the result, and what is added there.
  const damages: Record<string, number>[] = [
    { "groups.0.yes.0": 2, "groups.1.yes.0": -2 },
    { "groups.0.yes.0": 1, "groups.1.yes.0": -1 },
    { "groups.2.yes.0": 10, "yes.0": 10 },
    { "groups.2.turnout.cast.0": -1 },
    { "groups.0.turnout.cast.1": 1 },
    { "groups.0.turnout.ballots": 1, "groups.2.turnout.ballots": -1 },
    { "groups.0.sections.0": 2, "groups.2.sections.0": -2 },
    {
      ballots: 1,
      "groups.0.turnout.ballots": 1,
      "groups.0.turnout.weight": 1,
      "groups.0.turnout.cast.0": 1,
    },
  ];
  for (const damage of damages) {
    const published = outcome();
    for (const [path, more] of Object.entries(damage)) {
      const steps = path.split(".");
      steps.slice(0, -1).reduce((part, step) => part[step], published)[`${steps.at(-1)}`] += more;
    }
    assert.equal(await resultFrom(published), undefined, JSON.stringify(damage));
  }
});

test("an authority's wrong openings do not hide its right one", async () => {
  const record = new PublicRecord(manifest, async ({ path }) => ({
    status: 200,
    body: readFileSync(`${frozen}/record${path}`),
  }));
  const { openings } = (await record.inMirror((log) => record.ending(log))) ?? assert.fail();
  // The second authority's sums, in the name of the first.
  const wrong = at(openings, 1).map((byte, i) => (i === 2 ? 1 : byte));
  const holds = (all: Uint8Array[]) => areOpened(manifest, all, online.groups ?? [], [1, 2], [1]);
  assert.deepEqual(
    [holds([wrong, ...openings, wrong]), holds([wrong, ...openings.slice(1)])],
    [true, false],
  );
});

/** The frozen counts with one byte raised, and signed again by the paper officer. */
function signedWith(index: number, more: number) {
  const body = sample("paper_counts")
    .slice(0, -64)
    .map((byte, i) => (i === index ? byte + more : byte));
  const key = {
    secret: decodeScalar(sample("paper_key")),
    publicKey: manifest.paperVoting?.key ?? assert.fail(),
  };
  return concat(body, sign(key, "paper-counts", concat(manifest.id, body)));
}

/** After the header, the time, the head and the envelopes' hash. */
const FIGURES = 2 + 8 + 40 + 32;

test("signed paper counts must fit their envelopes (B1042)", () => {
  const { groups } = readPaper(manifest, online, signedWith(0, 0));
  assert.deepEqual(
    groups.map(({ spoilt }) => spoilt[0]),
    [1, 0],
  );
  // The South's two papers have ten votes, which is too many if each weighs 1.
  const bands = manifest.sections.bands.map((band) => ({ ...band, weight: 1 }));
  const unweighted = { ...manifest, sections: { ...manifest.sections, bands } };
  assert.throws(() => readPaper(unweighted, online, sample("paper_counts")), Invalid);
  for (let index = FIGURES; index < sample("paper_counts").length - 64; index++) {
    assert.throws(
      () => readPaper(manifest, online, signedWith(index, 100)),
      Invalid,
      `byte ${index}`,
    );
  }
});

test("a deputy's counts need the threshold of appointments (B1044)", async () => {
  const file = (name: string) =>
    new Uint8Array(readFileSync(`${ROOT}testdata/vectors/paper-2/record/${name}`));
  const own = readManifest(file("manifest"), bytesToHex(sha256(file("manifest"))));
  const board = new Board(own, async ({ path }) => ({ status: 200, body: file(path) }));
  const result = (await fetchMirroredEnding(board)).count.result ?? assert.fail();
  const { byDeputy, groups } = readPaper(own, result, file("paper"));
  assert.deepEqual([byDeputy, groups[0]?.yes], [true, [3, 0]]);
  for (const other of [
    { threshold: 3 },
    { authorities: [...own.authorities].reverse() },
    { paperVoting: manifest.paperVoting },
  ]) {
    assert.throws(() => readPaper({ ...own, ...other }, result, file("paper")), Invalid);
  }
});

test("exactly the share that is needed is rounded towards its decision (B1045)", () => {
  const exact = (numerator: number, denominator: number, inclusive: boolean) =>
    percent(numerator, denominator, { numerator, denominator, inclusive });
  assert.deepEqual(
    [exact(2, 3, false), exact(5, 6, true), exact(1, 2, true)],
    ["66.6%", "83.4%", "50.0%"],
  );
});

test("the status page decides nothing without signed paper counts, and with them shows online, paper and total", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "quorate-paper-"));
  t.after(() => rmSync(folder, { recursive: true }));
  await quorate("site", "--election", `${frozen}/record`, "--out", folder);
  await bundleInto(folder);
  cpSync(`${frozen}/record`, `${folder}/record`, { recursive: true });
  const [{ address, close }, browser] = [await serve(folder), await launch()];
  t.after(() => Promise.all([close(), browser.close()]));
  const page = await newDevice(browser);
  await page.route("https://**", (route) => route.abort());

  rmSync(`${folder}/record/paper`);
  await page.clock.install();
  await page.goto(`${address}status.html`);
  await page.getByText("Nothing is decided until the paper ballots").waitFor();
  assert.equal(await page.locator("main .tag").count(), 0);
  await page.getByText("This counts online ballots only").waitFor();
  await page.getByText("Ballots: 6. Ballots count by their weight. Votes cast: 14.").waitFor();

  writeFileSync(
    `${folder}/record/paper`,
    sample("paper_counts").map((byte, i) => (i === 9 ? byte ^ 1 : byte)),
  );
  await page.reload();
  await page.getByText("cannot get valid paper counts").waitFor();
  assert.equal(await page.locator("main .tag").count(), 0);

  writeFileSync(`${folder}/record/paper`, sample("paper_counts"));
  await page.reload();
  await page.getByText("Online ballots: 6. Paper ballots: 5.").waitFor();
  const [total, logged, paper] = (await page.locator("ol.rows").allInnerTexts()).map((text) =>
    text.replace(/\s+/g, " "),
  );
  assert.match(
    `${total}`,
    /Carried Yes: 15 .* No: 11 .* Treasurer: D Not elected Yes: 7 .* No: 19 .* B Elected Votes: 1 .* these figures do not/,
  );
  assert.match(`${logged}`, /^1. Accounts. Yes: 3 .* No: 11 /);
  assert.match(`${paper}`, /^1. Accounts. Yes: 12 /);
  assert.doesNotMatch(`${paper}`, /Isles/);
  await page.getByText("The quorum of 10 ballots was met").waitFor();
  assert.match(
    `${total}`,
    /Spoilt on paper: 1 \(votes, by weight\)\. .* Only some sections were asked this/,
  );
  await page.getByText("What follows is about the online figures alone").waitFor();
  await scan(page, "paper-result");

  // The open tab learns of a recount, and no older count or failing host takes that back.
  const signed = page.getByText("who signed them on");
  const first = await signed.innerText();
  writeFileSync(`${folder}/record/paper`, signedWith(5, 1));
  await page.clock.fastForward(20_000);
  await signed.filter({ hasNotText: first }).waitFor();
  const recount = await signed.innerText();
  writeFileSync(`${folder}/record/paper`, sample("paper_counts"));
  for (const fails of [false, true]) {
    if (fails) await page.route("**/record/paper", (route) => route.fulfill({ status: 503 }));
    await Promise.all([page.waitForResponse("**/record/paper"), page.reload()]);
    await page.getByText("the result is out").waitFor();
    assert.equal(await signed.innerText(), recount);
  }
});

test("the receipt page says that the result covers a ballot once the paper counts are signed, and not in red", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "quorate-paper-"));
  t.after(() => rmSync(folder, { recursive: true }));
  await quorate("site", "--election", `${frozen}/record`, "--out", folder);
  await bundleInto(folder);
  cpSync(`${frozen}/record`, `${folder}/record`, { recursive: true });
  const [{ address, close }, browser] = [await serve(folder), await launch()];
  t.after(() => Promise.all([close(), browser.close()]));
  const page = await newDevice(browser);
  await page.route("https://**", (route) => route.abort());
  await page.goto(`${address}receipt.html`);
  await quorate("mirror", `${frozen}/record`, "--out", `${folder}/mirror`);
  const record = new PublicRecord(manifest, async ({ path }) => ({
    status: 200,
    body: readFileSync(`${folder}/mirror${path}`),
  }));
  const found = await Promise.all(times(manifest.members, (i) => record.ballotInMirror(i)));
  const { proof } = found.find(Boolean) ?? assert.fail("the record has no ballot");
  await page.getByLabel("Or paste the receipt").fill(proof);
  const verdict = page.getByText(/part of the count|the published result covers it/);
  const check = async () => {
    await page.getByRole("button", { name: "Check the receipt" }).click();
    return verdict.innerText();
  };
  rmSync(`${folder}/record/paper`);
  assert.match(await check(), /part of the count/);
  writeFileSync(`${folder}/record/paper`, sample("paper_counts"));
  assert.match(await check(), /the published result covers it/);

  // As `useColour` does for an election whose colour is red.
  await page.evaluate(`document.documentElement.classList.add("coloured");
    for (const shade of ["dark", "pale", "light", "deep"])
      document.documentElement.style.setProperty("--own-" + shade, "#cc0000");
    document.querySelector("main").insertAdjacentElement("beforeend", document.createElement("div")).className = "mark tick"`);
  for (const colorScheme of ["light", "dark"] as const) {
    await page.emulateMedia({ colorScheme });
    for (const good of [verdict, page.locator(".tick")]) {
      const colour = await good.evaluate((it) => getComputedStyle(it).backgroundColor);
      const [red = 0, green = 0] = (colour.match(/\d+/g) ?? []).map(Number);
      assert.ok(green > red, colour);
    }
  }
});
