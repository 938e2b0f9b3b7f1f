// Small slips of a member, and what the page then says.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import {
  cast,
  heading,
  launch,
  newDevice,
  PHONE,
  press,
  tidyAfterTests,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { quorate } from "./support/programs.ts";

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  const questions = ["Merge?", "Colour", "Board"];
  await cluster.setUp({
    title: "Slips",
    questions,
    members: 4,
    authorities: 2,
    replicas: 1,
    mixed: true,
  });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});
tidyAfterTests(cluster, () => browser);

async function review(page: Page, member: number): Promise<void> {
  await page.goto(`${cluster.site}#${at(cluster.codes, member)}`);
  for (const name of ["Yes", "Red", "Ada"]) await page.getByLabel(name, { exact: true }).check();
  await press(page, "Review my answers");
}

test("a wrong letter is found in its group, and too many choices are to be corrected", async () => {
  const page = await newDevice(browser);
  const code = at(cluster.codes, 0);
  await page.goto(
    `${cluster.site}#${code.slice(0, 19)}${code[19] === "A" ? "B" : "A"}${code.slice(20)}`,
  );
  await page.getByText("Check group 4").waitFor();
  await page.goto(`${cluster.site}#${code}`);
  for (const name of ["Ada", "Bo", "Cy", "Di"])
    await page.getByLabel(name, { exact: true }).check();
  await press(page, "Review my answers");
  await page.getByText("Still to answer: 1 and 2. To correct: 3.").waitFor();
  await press(page, "Leave without voting");
  await page.getByText("lose your answers").waitFor();
});

test("her ballot opens again at its top, and her receipt is hidden when left alone", async () => {
  const page = await newDevice(browser, PHONE);
  await page.clock.install();
  await review(page, 1);
  await press(page, "Change my answers");
  await page.locator("main:not(.settling)").waitFor();
  assert.equal(await page.evaluate("scrollY"), 0);
  await press(page, "Review my answers");
  await cast(page);
  await page.clock.fastForward("16:00");
  await heading(page, "Enter your voting code");
});

test("a change of language keeps the code that she is typing, and then her ballot and answers", async () => {
  const [page, code] = [await newDevice(browser, PHONE), at(cluster.codes, 3)];
  await page.goto(cluster.site);
  await page.getByLabel("Voting code").fill(code);
  await page.getByRole("link", { name: "français" }).click();
  await heading(page, "Saisissez votre code de vote");
  assert.equal(await page.getByLabel("Code de vote").inputValue(), code);
  await press(page, "Continuer");
  await page.getByLabel("Rouge").check();
  await page.getByRole("link", { name: "État" }).click();
  await page.getByRole("link", { name: "English" }).click();
  await heading(page, "Status and result");
  await page.goBack();
  await heading(page, "Your ballot");
  assert.ok(await page.getByLabel("Red", { exact: true }).isChecked());
  assert.match(page.url(), /lang=en$/);
  await page.context().setOffline(true);
  await page.getByRole("link", { name: "français" }).click();
  await page.getByText("That language could not be loaded").waitFor();
  assert.ok(await page.getByLabel("Red", { exact: true }).isChecked());
});

test("offline she is told so, and then that the close came before her ballot", async () => {
  const page = await newDevice(browser);
  await Promise.all([
    page.waitForResponse("**/respond").then((reply) => reply.finished()),
    review(page, 2),
  ]);
  await page.context().setOffline(true);
  await press(page, "Cast my ballot");
  await heading(page, "Waiting for your receipt");
  await page.getByText("This device is offline").waitFor();
  await quorate("close", ...cluster.asOperator("officer"), "--yes");
  await page.context().setOffline(false);
  await page.getByText("so it was not counted").waitFor();
});

test("a saved mail is named as one, and of what she pasted only a receipt outlasts a change of language", async () => {
  const page = await newDevice(browser);
  const mail = "Content-Transfer-Encoding: base64\n\nYzJzcC5vcmc=";
  await page.goto(`${cluster.site}receipt.html`);
  await page.locator("#pasted").fill(mail);
  await press(page, "Check the receipt");
  await page.getByText("This is a saved email").waitFor();
  const root = `${"A".repeat(43)}=`;
  const receipt = `c2sp.org/tlog-proof@v1\nindex 1\n${root}\n\nlog\n2\n${root}\n\n— log ${"A".repeat(91)}=\n`;
  await page.locator("#pasted").fill(`Your code is ${cluster.codes[0]}\n\n${receipt}`);
  await page.getByRole("link", { name: "français" }).click();
  await heading(page, "Vérifier un reçu");
  assert.equal(await page.locator("#pasted").inputValue(), receipt);
});
