// Members in Chromium, for `quorate drill independent browsers-SEED`. The argument is the site's
// folder. A line of input is a member's arrival, or "go on" for one who is reading. For each visit
// the output has "reading", "in line" if her page says so, and how it ended.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { errors, type Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import texts from "../static/texts.json" with { type: "json" };
import { watchBallots } from "../test/support/ballots.ts";
import { heading, launch, newDevice, PHONE, press } from "../test/support/browser.ts";
import { serve } from "../test/support/static-site.ts";

interface Arrival {
  readonly visit: number;
  readonly code: string;
  readonly answers: boolean[];
  readonly reloads: boolean;
}

/** The outcomes as the check names them, by the words that end a visit. */
const ENDINGS = [
  [texts["cast.text"], "RECEIPT"],
  [texts["voted.text"], "ALREADY_VOTED"],
  [texts["closed.text"], "CLOSED"],
  [texts["invalid.text"], "INVALID"],
  [texts["error.title"], "NONE"],
] as const;

/** A button may go as she reaches for it. She then looks at the page again. */
const REACH = 3000;

const site = await serve(at(process.argv, 2));
const browser = await launch(undefined, ["--ignore-certificate-errors"]);
const readers: (() => void)[] = [];

/** In one go, since the line might be gone before so many clicks were made. */
const mark = (page: Page, answers: boolean[]) =>
  page.evaluate((chosen) => {
    for (const [q, group] of [...document.querySelectorAll("fieldset")].entries()) {
      group.querySelectorAll("input")[chosen[q] ? 0 : 1]?.click();
    }
  }, answers);

async function receiptOn(page: Page) {
  const [file] = await page.locator("textarea").all();
  const text = (await file?.inputValue()) ?? "";
  const [position = "-1"] = await page.locator(".stub dd").allTextContents();
  return {
    position: Number(position.replaceAll(",", "")),
    receipt: text.slice(text.indexOf("\n\n") + 2),
  };
}

/** She does what each screen asks, and never gives up. */
async function vote({ visit, code, answers, reloads }: Arrival): Promise<void> {
  const page = await newDevice(browser, PHONE);
  const posted = watchBallots(page);
  await page.goto(`${site.address}#${code}`);
  await heading(page, texts["questions.title"]);
  await mark(page, answers);
  await new Promise<void>((goOn) => {
    readers.push(goOn);
    console.log("reading");
  });
  await press(page, texts["questions.review"]);
  page.setDefaultTimeout(REACH);
  page.setDefaultNavigationTimeout(0);
  let [inLine, reloaded, last] = [false, false, ""];
  for (; ; await sleep(200)) {
    try {
      const words = await page.locator("body").innerText();
      const [title = ""] = await page.locator("h1").allInnerTexts();
      if (title !== last) console.error(`${Date.now()} visit ${visit}: ${title}`);
      last = title;
      if (!inLine && words.includes(texts["line.text"])) {
        inLine = true;
        console.log("in line");
      }
      const [, outcome] = ENDINGS.find(([text]) => words.includes(text)) ?? [];
      if (outcome) {
        const ballots = [...posted].map((hex) => Buffer.from(hex, "hex").toString("base64"));
        const receipt = await receiptOn(page);
        console.log(JSON.stringify({ visit, outcome, ballots, inLine, reloaded, ...receipt }));
        return await page.context().close();
      }
      if (words.includes(texts["closed.here"])) {
        await press(page, texts["closed.ask"]);
      } else if (title === texts["questions.title"]) {
        await mark(page, answers);
        await press(page, texts["questions.review"]);
      } else if (title === texts["review.title"]) {
        await press(page, "Cast my ballot");
      } else if (title === texts["line.title"] && reloads && !reloaded) {
        reloaded = true;
        await page.reload();
      }
    } catch (error) {
      if (!(error instanceof errors.TimeoutError)) console.error(`visit ${visit}: ${error}`);
    }
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  if (line === "go on") readers.shift()?.();
  else void vote(JSON.parse(line));
}
await browser.close();
process.exit();
