// What a browser makes of a damaged result and of changed receipts, when the site's copy of the
// record was made before the last opening. The tests run in order, and the nodes stop in the first.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { before, test } from "node:test";
import type { Browser } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import {
  answer,
  cast,
  heading,
  launch,
  newDevice,
  press,
  tidyAfterTests,
} from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { eventually, quorate } from "./support/programs.ts";

const cluster = new Cluster();
let browser: Browser;
/** Her receipt under a head that is later than the copy's. */
let receipt: string;

const sizeIn = (signed: string) => Number(/^quorate\/\S+\n(\d+)$/m.exec(signed)?.[1]);

async function finding(text: string): Promise<string> {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}receipt.html`);
  await page.getByLabel("Or paste the receipt").fill(text);
  await press(page, "Check the receipt");
  return page.locator(".findings .notice").first().innerText();
}

before(async () => {
  const plan = { title: "Copy", questions: ["Agreed?", "Sure?"], members: 4, authorities: 3 };
  await cluster.setUp({ ...plan, replicas: 1 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
  for (const code of cluster.codes.slice(0, 3)) {
    const page = await newDevice(browser);
    await page.goto(`${cluster.site}#${code}`);
    await answer(page, () => true);
    await cast(page);
  }
  await cluster.kill("authority-3");
  await quorate("close", ...cluster.asOperator("officer"), "--yes");
  const record = cluster.path("site", "record");
  await eventually("the copy's result", async () => {
    await quorate("mirror", cluster.election, "--replicas", "--out", record);
    return JSON.parse(readFileSync(`${record}/result`, "utf8")).state === "final";
  });
  await cluster.start("authority-3");
  receipt = await eventually("the last opening", async () => {
    const page = await newDevice(browser);
    await page.goto(`${cluster.site}#${at(cluster.codes, 0)}`);
    await heading(page, "You have already voted");
    const text = await page.locator("details textarea").inputValue();
    return sizeIn(text) > sizeIn(readFileSync(`${record}/checkpoint`, "utf8")) && text;
  });
});

tidyAfterTests(cluster, () => browser);

test("a changed receipt that is newer than the copy is not called a lost ballot", async () => {
  const changed = [
    receipt.replace(/(index 1\n).*/, `$1${"A".repeat(43)}=`),
    receipt.replace("index 1", `index ${sizeIn(receipt) - 1}`),
  ];
  try {
    for (const text of changed) assert.match(await finding(text), /It has been changed/);
  } finally {
    await cluster.kill(...cluster.addresses.keys());
  }
  assert.match(await finding(receipt), /Your ballot is in the public record/);
  for (const text of changed)
    assert.match(await finding(text), /Either the receipt has been changed/);
});

test("an index past the receipt's head is not blamed on its signatures", async () => {
  assert.match(await finding(receipt.replace("index 1", "index 99")), /It has been changed/);
});

for (const [damage, yes] of Object.entries({ "too large": [17, 3], missing: [3] })) {
  test(`a result with a count ${damage} is not shown, and the mended one is`, async (t) => {
    const file = cluster.path("site", "record", "result");
    const right = readFileSync(file, "utf8");
    t.after(() => writeFileSync(file, right));
    writeFileSync(file, JSON.stringify({ ...JSON.parse(right), yes }));
    const page = await newDevice(browser);
    await page.goto(`${cluster.site}status.html`);
    await page
      .getByText(/Voting has closed|gone wrong/)
      .first()
      .waitFor();
    assert.match(await page.getByRole("main").innerText(), /Too few authorities answer/);
    writeFileSync(file, right);
    await page.reload();
    await page.getByText("Yes: 3 (100.0%)").first().waitFor();
  });
}

test("the status page keeps commands from members, and leads auditors to the record", async () => {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}status.html`);
  await page.getByText("This page has not recounted").waitFor();
  assert.doesNotMatch(await page.getByRole("main").innerText(), /quorate audit/);
  await page.getByText("For auditors").click();
  const lines = (await page.locator("pre").innerText()).split("\n");
  assert.match(at(lines, 1), /^quorate audit /);
  for (const line of lines) {
    const words = line.split(" ").slice(1);
    await quorate(...words.map((word) => (word === "record" ? cluster.path("audited") : word)));
  }
  const head = page.getByRole("link", { name: "signed summary" });
  const signed = await head.evaluate(async (a: HTMLAnchorElement) => (await fetch(a.href)).text());
  assert.equal(signed, readFileSync(cluster.path("site", "record", "checkpoint"), "utf8"));
});
