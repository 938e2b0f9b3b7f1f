// Ranked and scored questions, from the ballot to the result.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import { cast, heading, launch, newDevice, PHONE, press, scan } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { quorate } from "./support/programs.ts";

const question = (page: Page, q: number) => page.locator("fieldset").nth(q);
const rows = async (page: Page, selector: string) =>
  (await page.locator(selector).allInnerTexts()).map((text) => text.replace(/\s+/g, " ").trim());

async function grade(page: Page, q: number, ...numbers: number[]): Promise<void> {
  for (const [o, number] of numbers.entries()) {
    await question(page, q).getByRole("combobox").nth(o).selectOption(String(number));
  }
}

test("rankings and scores go from a phone, a keyboard and a terminal to the result", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.close());
  const questions = ["Chair", "Board", "Logo", "Auditors"];
  await cluster.setUp({ title: "Meeting", questions, members: 4, authorities: 3, graded: true });
  await cluster.start(...cluster.addresses.keys());
  const browser = await launch(cluster.certificateHash);
  t.after(() => browser.close());

  const phone = await newDevice(browser, PHONE);
  await phone.goto(`${cluster.site}#${at(cluster.codes, 0)}`);
  await heading(phone, "Your ballot");
  await grade(phone, 0, 2, 3, 2);
  await phone.getByText("You have given rank 2 more than once.").waitFor();
  await grade(phone, 1, 1, 2);
  await press(phone, "Review my answers");
  await question(phone, 1).getByText("Choose a number for each, or abstain.").waitFor();
  await scan(phone, "grades-phone");
  await grade(phone, 0, 2, 3, 1, 4);
  await grade(phone, 1, 1, 2, 3);
  await grade(phone, 2, 10, 0);
  await question(phone, 3).getByLabel("Di", { exact: true }).check();
  await press(phone, "Review my answers");
  assert.deepEqual((await rows(phone, "ol.rows > li")).slice(0, 3), [
    "1. Chair Cy Llewellyn-Jones Ada Bo Di",
    "2. Board Ada Bo Cy Llewellyn-Jones",
    "3. Logo Ada: 10 / 10 Bo: 0 / 10",
  ]);
  await scan(phone, "grades-review-phone");
  await cast(phone);

  const desk = await newDevice(browser);
  await desk.goto(`${cluster.site}#${at(cluster.codes, 1)}`);
  await heading(desk, "Your ballot");
  await question(desk, 0).getByRole("combobox", { name: "Ada", exact: true }).focus();
  const keys = "3 Tab 1 Tab 2 Tab 4 Tab Tab 1 Tab Tab Tab Space Tab 3 Tab 7 Tab Tab Space";
  for (const key of keys.split(" ")) await desk.keyboard.press(key);
  await press(desk, "Review my answers");
  await cast(desk);

  writeFileSync(cluster.path("code"), at(cluster.codes, 2));
  const pinned = [cluster.election, "--id", cluster.id];
  await quorate(
    ...["vote", "--election", ...pinned, "--data", cluster.path("state")],
    ...["--code-file", cluster.path("code"), "--answers", "3+4+2+1,2+3+1,abstain,4"],
  );
  await quorate("close", ...cluster.asOperator("officer"), "--yes");

  await phone.goto(`${cluster.site}status.html`);
  await phone.getByRole("heading", { name: "Result", exact: true }).waitFor();
  assert.deepEqual((await rows(phone, ".option")).slice(0, 10), [
    "Cy Llewellyn-Jones Elected Others beaten: 3",
    "Bo Not elected Others beaten: 2",
    "Ada Not elected Others beaten: 1",
    "Di Not elected Others beaten: 0",
    "Bo Elected Points: 3",
    "Ada Elected Points: 2",
    "Cy Llewellyn-Jones Not elected Points: 1",
    "Ada Elected Points: 13",
    "Bo Not elected Points: 7",
    "Di Elected Votes: 2 (66.7%)",
  ]);
  const tables = await rows(phone, ".grid tr");
  assert.deepEqual(tables.slice(1, 5), [
    "(1) Ada – 1 0 2",
    "(2) Bo 2 – 1 2",
    "(3) Cy Llewellyn-Jones 3 2 – 3",
    "(4) Di 1 1 0 –",
  ]);
  await scan(phone, "grades-result-phone");

  await quorate("result", ...pinned, "--replicas", "--out", cluster.path("result"));
  await phone.goto(pathToFileURL(cluster.path("result/result.html")).href);
  assert.deepEqual(await rows(phone, ".grid tr"), tables);
  await scan(phone, "grades-report-phone");
});
