// B1128. The help desk's tables ran off a phone's screen.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { launch, PHONE } from "./support/browser.ts";
import { ROOT } from "./support/programs.ts";

const read = (name: string) =>
  readFileSync(`${ROOT}desk/src/main/resources/org/quorate/desk/${name}`, "utf8");

/** The template with every part shown once, and a long address for each value. */
const filled = (name: string): string =>
  read(`${name}.html`)
    .replace(/\{\{>(\w+)\}\}/g, (_, part) => filled(part))
    .replace(/\{\{[#^/].*?\}\}/g, "")
    .replace(/\{\{t\..*?\}\}/g, "Heading")
    .replace(/\{\{.*?\}\}/g, "annabel.featherstonehaugh@example.org");

test("no page of the desk is wider than a phone", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const page = await browser.newPage({ viewport: PHONE.viewport });
  const width = async (html: string) => {
    await page.setContent(`<!doctype html>${html}`);
    return page.evaluate<number>("document.documentElement.scrollWidth");
  };

  assert.ok((await width(filled("search"))) > PHONE.viewport.width);
  for (const name of ["search", "member", "approvals", "overview", "control", "log", "staff"]) {
    const styled = `<style>${read("desk.css")}</style><main>${filled(name)}</main>`;
    assert.equal(await width(styled), PHONE.viewport.width, name);
  }
});
