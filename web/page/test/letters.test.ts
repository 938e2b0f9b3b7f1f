// B935. A page number on a ballot paper would tell whose letter it came with.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { launch } from "./support/browser.ts";
import { ROOT } from "./support/programs.ts";

const HEAD = `${ROOT}mail/src/main/resources/org/quorate/mail/letters.html`;

test("the browser's headers and footers add nothing to a letter's sheets", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const page = await browser.newPage();
  const overTwoPages = "<li>Candidate</li>".repeat(45);
  const sheets = `<section>Letter</section><section><ul>${overTwoPages}</ul></section>`;
  const margin = { top: "1cm", right: "1cm", bottom: "1cm", left: "1cm" };
  const printed = async (displayHeaderFooter: boolean) =>
    (await page.pdf({ displayHeaderFooter, margin })).toString("latin1").replace(/\(D:.*?\)/g, "");
  const areAdded = async (html: string) => {
    await page.setContent(html);
    return (await printed(true)) !== (await printed(false));
  };

  assert.equal(await areAdded(sheets), true);
  assert.equal(await areAdded(readFileSync(HEAD, "utf8") + sheets), false);
});
