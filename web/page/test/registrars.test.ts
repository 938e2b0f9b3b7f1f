import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import { answer, cast, heading, launch, newDevice, PHONE, press, scan } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";

async function enter(page: Page, code: string): Promise<void> {
  await page.getByLabel("Voting code").fill(code);
  await press(page, "Continue");
}

test("with two registrars she gives both codes, in either order and by any route", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.close());
  const plan = { title: "Two", questions: ["Agreed?"], members: 3, authorities: 3 };
  await cluster.setUp({ ...plan, twoRegistrars: true });
  await cluster.start(...cluster.addresses.keys());
  const browser = await launch(cluster.certificateHash);
  t.after(() => browser.close());
  const code = (member: number, k: number) => at(at(cluster.codes, member).split(" "), k - 1);

  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}#${code(0, 2)}`);
  await page.getByText("one of your two codes").waitFor();
  await scan(page, "second-code-phone");
  await enter(page, code(0, 2));
  await page.getByText("the same code again").waitFor();
  // Somebody else's code is no reason to forget hers.
  await enter(page, code(1, 1));
  await page.getByText("do not belong together").waitFor();
  await enter(page, `${cluster.site}#${code(0, 1)}`);
  await heading(page, "Your ballot");
  // One of the two was pasted, so the tab has kept neither.
  await page.reload();
  await enter(page, at(cluster.codes, 0));
  await answer(page, () => true);
  await cast(page);

  // The next member uses the same tab. He follows both links, and then pastes both codes at once.
  await page.goto(`${cluster.site}#${code(1, 1)}`);
  await page.getByText("one of your two codes").waitFor();
  await page.goto(`${cluster.site}#${code(1, 2)}`);
  await heading(page, "Your ballot");
  await page.reload();
  await answer(page, () => false);
  await cast(page);
  await press(page, "Finish");
  await enter(page, `${code(1, 2)}\n${code(1, 1)}`);
  await heading(page, "You have already voted");
  assert.equal(await page.getByRole("definition").textContent(), "2");
});
