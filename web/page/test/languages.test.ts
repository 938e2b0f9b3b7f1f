// Every view of a ballot that explains itself, in each shipped language, on phones from 320 to 430 px.
import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { pathToFileURL } from "node:url";
import { build } from "esbuild";
import type { Browser } from "playwright-core";
import { bundleInto, STATIC } from "../bundle.ts";
import { at } from "../src/protocol/bytes.ts";
import type { Key } from "../src/ui/texts.ts";
import { heading, launch, newDevice, PHONE, press, scanOnPhones } from "./support/browser.ts";
import { java, quorate, ROOT } from "./support/programs.ts";
import { serve } from "./support/static-site.ts";

const LANGUAGES = ["en", "fr", "de", "es", "cy"];
const HOSTILE = `<b>Baker</b> </script> {{script}} & "treasurer"`;

const inEach = (text: string) =>
  `{ ${LANGUAGES.map((tag) => `${tag} = "${text} (${tag})"`).join(", ")} }`;

const FILE = `version = 1
languages = ${JSON.stringify(LANGUAGES)}
title = ${inEach("Annual meeting")}
description = ${inEach("The papers were sent to every member in March.")}
link = "https://example.org/papers"
contact = "The returning officer, 01632 960000, vote@example.org"
members = 100
time_zone = "Europe/London"
opens = "2090-05-01 09:00"
closes = "2090-05-14 24:00"
allow_fewer_replicas = true
authority = [
  { name = "North", card = "not-made-yet", address = "north.example:443" },
  { name = "South", address = "south.example:443" },
]
replica = [{ name = "East", address = "east.example:443", peer_address = "east.example:7000" }]

[[question]]
text = ${inEach("Merge with the Valley telecommunications society?")}
description = "The board recommends it.\\nIt would take effect in June."
abstain = true
majority = "55%"

[[question]]
text = ${inEach("Directors")}
choose = 2
options = [
  "Ada",
  { text = "Bo", description = '${HOSTILE}', link = "https://example.org/bo" },
  { text = "Cy", description = ${inEach("Has run the dairy for ten years.")} },
]
`;

const RESULT = {
  ballots: 90,
  members: 100,
  yes: [50, 30, 20, 70, 45, 10],
  used: [1, 2],
  closeSize: 92,
};
const COUNT = { result: RESULT, agreeing: 2, answered: true, excluded: [3], waitingFor: [] };
const ENDING = {
  close: { position: 91, byOfficer: false, time: Date.UTC(2030, 4, 15) },
  count: COUNT,
};

const folder = mkdtempSync(join(tmpdir(), "quorate-languages-"));
let browser: Browser;
let site: Awaited<ReturnType<typeof serve>>;
let code: string;

const textsOf = (tag: string): Record<Key, string> =>
  JSON.parse(readFileSync(join(STATIC, tag === "en" ? "texts.json" : `texts.${tag}.json`), "utf8"));

before(async () => {
  const [file, out] = [join(folder, "election.toml"), join(folder, "site")];
  writeFileSync(file, FILE);
  code = await java(`${ROOT}web/page/test/support/ElectionFromFile.java`, folder);
  const election = join(folder, "made", "election");
  await quorate("site", "--election", election, "--election-file", file, "--out", out);
  await bundleInto(out);
  const entryPoints = [`${ROOT}web/page/test/support/scripted-worker.ts`];
  await build({ entryPoints, bundle: true, outfile: join(out, "worker.js"), allowOverwrite: true });
  site = await serve(out);
  browser = await launch();
});

after(async () => {
  await browser?.close();
  site?.close();
  rmSync(folder, { recursive: true });
});

async function journey(tag: string): Promise<void> {
  const t = textsOf(tag);
  const page = await newDevice(browser, { ...PHONE, locale: tag });
  const script = (line: string) => at(page.workers(), 0).evaluate(`void (${line})`);
  const see = async (text: string, name: string) => {
    await page.getByText(text.replace(/\{.*/, "")).first().waitFor();
    await scanOnPhones(page, `${tag}-${name}`);
  };
  await page.clock.install();
  await page.goto(`${site.address}#${code.slice(1)}`);
  await see(t["code.length"], "code");
  assert.equal(await page.locator("html").getAttribute("lang"), tag);
  const footer = await page.getByRole("contentinfo").innerText();
  assert.ok(footer.includes("01632 960000") && footer.includes(t["footer.translated"]), footer);
  if (tag !== "en")
    assert.doesNotMatch(await page.locator(".deadline").innerText(), /\b(at|[AP]M)\b/);

  await page.getByLabel(t["code.label"]).fill(code);
  await press(page, t["code.continue"]);
  await press(page, t["questions.review"]);
  await script("observer.checked('later')");
  await page.getByText(t["unchecked.later"]).waitFor();
  await see(t["questions.unanswered"], "questions");
  const [motion, directors] = [page.getByRole("group").first(), page.getByRole("group").last()];
  assert.match(await motion.innerText(), /recommends it.\nIt would.* 55\s?%/s);
  assert.ok((await directors.innerText()).includes(`Bo\n\n${HOSTILE}`));
  await directors.getByText(`ten years. (${tag})`).waitFor();
  assert.equal(await directors.getByRole("link").getAttribute("href"), "https://example.org/bo");
  await motion.getByLabel(t["questions.yes"]).check();
  await directors.getByLabel("Bo").check();
  await press(page, t["questions.review"]);

  await script("observer.delayed('busy', { since: 0 })");
  await see(t["line.unknown"], "review");
  await press(page, t["review.cast.unchecked"]);
  await script("observer.delayed('busy', { since: 0, seconds: 170 })");
  await heading(page, t["line.title"]);
  await see(t["line.minutes"].replace("{count}", "3"), "line");
  await script("observer.delayed('busy', { since: 0, seconds: 12 })");
  await page.getByText(t["line.seconds"].replace("{count}", "20")).waitFor();
  await script("finish(new Uint8Array(16))");
  await script("observer.held(true)");
  await page.getByText(t["wait.held"]).waitFor();
  await see(t["wait.slow"], "posting");
  await script(
    "finish({ kind: 'receipt', logged: { position: 1234567, proof: '', entry: new Uint8Array(16) } })",
  );
  await page.getByText(t["receipt.text"]).click();
  await see(t["cast.text"], "receipt");

  await page.getByRole("link", { name: t["nav.receipt"] }).click();
  await press(page, t["check.button"]);
  await see(t["check.nothing"], "check");
  await page.getByRole("link", { name: t["nav.status"] }).click();
  await see(t["status.interrupted"], "status");
  await script(`ending = ${JSON.stringify(ENDING)}`);
  await page.clock.fastForward(16_000);
  await see(t["status.final"], "result");
  const rows = await page.locator(".option .pair:not(.hint)").allTextContents();
  const [elected, not] = [t["result.elected"], t["result.not elected"]];
  assert.deepEqual(rows, [`Bo${elected}`, `Cy${elected}`, `Ada${not}`]);
  if (process.env.SCREENSHOTS) {
    await page.pdf({ path: join(process.env.SCREENSHOTS, `${tag}-result.pdf`) });
  }
}

describe("a member's whole way", { concurrency: true }, () => {
  for (const tag of LANGUAGES) test(`in ${tag}`, () => journey(tag));
});

test("only her language is fetched, and without waiting for the page's script", async () => {
  const page = await newDevice(browser, { locale: "en" });
  const fetched: string[] = [];
  page.on("request", (request) => fetched.push(new URL(request.url()).pathname));
  const words = ["/explanations.de.json", "/texts.de.json"];
  const asked = Promise.all(words.map((name) => page.waitForRequest(`**${name}?*`)));
  await page.route("**/page.js?*", (route) => asked.then(() => route.continue()));
  await page.goto(`${site.address}?lang=de`);
  await heading(page, textsOf("de")["code.title"]);
  assert.deepEqual(fetched.filter((name) => name.endsWith(".json")).sort(), words);
});

test("among right-to-left words, ids and phone numbers keep their order", async () => {
  const page = await newDevice(browser);
  await page.route("**/texts.json?*", async (route) => {
    const arabic = { dir: "rtl", "about.contact": "للمساعدة: {contact}", "footer.id": "المعرف" };
    await route.fulfill({ json: { ...textsOf("en"), ...arabic } });
  });
  await page.route("**/explanations.json?*", async (route) => {
    const own = await (await route.fetch()).json();
    await route.fulfill({ json: { ...own, contact: "+44 1632 960000" } });
  });
  await page.goto(site.address);
  await heading(page, "Enter your voting code");
  const leftToRight = (selector: string) =>
    page.evaluate<string>(`{
      const text = document.querySelector("${selector}").firstChild;
      const placed = [...text.data].map((letter, i) => {
        const range = new Range();
        range.setStart(text, i);
        range.setEnd(text, i + 1);
        return { letter, box: range.getBoundingClientRect() };
      });
      placed.filter(({ box }) => box.width > 0).sort((a, b) => a.box.left - b.box.left)
        .map(({ letter }) => letter).join("");
    }`);
  assert.match(await leftToRight(".contact"), /\+44 1632 960000/);
  assert.equal(await leftToRight("footer code"), await page.locator("footer code").innerText());
});

test("the preview shows the same ballot from one file, before anyone has keys", async () => {
  const page = await newDevice(browser, PHONE);
  const french = textsOf("fr");
  await page.goto(pathToFileURL(join(folder, "preview.html")).href);
  await page.getByText("May 14, 2090 at midnight (24:00").first().waitFor();
  await page.getByRole("link", { name: "français" }).click();
  await press(page, french["code.continue"]);
  await page.getByText(HOSTILE).waitFor();
  await page.getByLabel("Oui").check();
  await page.getByLabel("Ada").check();
  await scanOnPhones(page, "preview");
  await press(page, french["questions.review"]);
  await press(page, french["review.cast"]);
  await heading(page, french["preview.title"]);
});
