import assert from "node:assert/strict";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { heading, launch, newDevice, PHONE, scan } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { quorate } from "./support/programs.ts";

test("a member who comes early is told when voting opens, in the site's language", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.close());
  const plan = { title: "Tomorrow", questions: ["Agreed?"], members: 2, authorities: 2 };
  await cluster.setUp({ ...plan, opensInHours: 24 });
  await cluster.start("authority-1", "authority-2");
  const browser = await launch(cluster.certificateHash);
  t.after(() => browser.close());

  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}#${cluster.codes[0]}`);
  await heading(page, "Voting has not opened yet");
  await scan(page, "early-phone");

  const english = JSON.parse(readFileSync(cluster.path("site", "texts.json"), "utf8"));
  const german = { lang: "de", "early.title": "Zu früh", "early.text": "Beginn: {opens}" };
  writeFileSync(cluster.path("de.json"), JSON.stringify({ ...english, ...german }));
  const texts = ["--texts", cluster.path("de.json")];
  await quorate("site", "--election", cluster.election, ...texts, "--out", cluster.path("de"));
  cpSync(cluster.path("de"), cluster.path("site"), { recursive: true });
  await page.reload();
  await heading(page, "Zu früh");
  await page.getByText(/^Beginn: \d+\. \p{L}+ \d{4} um/u).waitFor();
  assert.equal(await page.locator("html").getAttribute("lang"), "de");
});
