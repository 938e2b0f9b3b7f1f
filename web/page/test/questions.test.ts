import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { cast, heading, launch, newDevice, PHONE, press, scan } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { quorate } from "./support/programs.ts";

const box = (page: Page, question: number, name: string) =>
  page.getByRole("group").nth(question).getByLabel(name, { exact: true });

async function mark(page: Page, ...answers: string[][]): Promise<void> {
  for (const [q, names] of answers.entries()) {
    for (const name of names) await box(page, q, name).check();
  }
}

test("abstentions, options and languages go from the page to the result", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.close());
  const questions = ["Merge?", "Colour", "Directors"];
  await cluster.setUp({ title: "Meeting", questions, members: 4, authorities: 3, mixed: true });
  // The third authority is away, so that each ballot has an escrow slot too.
  await cluster.start(
    "authority-1",
    "authority-2",
    "replica-1",
    "replica-2",
    "replica-3",
    "replica-4",
  );
  const browser = await launch(cluster.certificateHash);
  t.after(() => browser.close());

  // Her link is in French, and she switches to English without typing her code.
  const first = await newDevice(browser, PHONE);
  await first.goto(`${cluster.site}?lang=fr#${cluster.codes[0]}`);
  await heading(first, "Votre bulletin");
  await box(first, 1, "Rouge").waitFor();
  await first.getByRole("link", { name: "English" }).click();
  await heading(first, "Your ballot");
  await mark(first, ["Abstain"], ["Red"], ["Ada", "Bo", "Cy", "Di"]);
  await press(first, "Review my answers");
  await first.getByText("Choose no more than 3.").waitFor();
  await scan(first, "options-phone");
  await box(first, 2, "Abstain").check();
  assert.equal(await box(first, 2, "Ada").isChecked(), false);
  await box(first, 2, "Ada").check();
  assert.equal(await box(first, 2, "Abstain").isChecked(), false);
  await press(first, "Review my answers");
  await first.getByText("You have chosen 1, and may choose up to 3.").waitFor();
  await scan(first, "options-review-phone");
  await cast(first);

  // With no language in the link, the browser's is used.
  const second = await newDevice(browser, { locale: "fr-CA" });
  await second.goto(`${cluster.site}#${cluster.codes[1]}`);
  await heading(second, "Votre bulletin");
  await mark(second, ["Oui"], ["Vert"], ["Ada", "Bo", "Di"]);
  await press(second, "Relire mes réponses");
  await press(second, "Déposer mon bulletin");
  await heading(second, "Votre bulletin est déposé");

  writeFileSync(cluster.path("code"), cluster.codes[2] ?? "");
  await quorate(
    ...[
      "vote",
      "--election",
      cluster.election,
      "--id",
      cluster.id,
      "--data",
      cluster.path("state"),
    ],
    ...["--code-file", cluster.path("code"), "--answers", "no,abstain,1+3"],
  );
  const officer = cluster.path("made", "keys", "officer.key");
  await quorate("close", "--election", cluster.election, "--keys", officer, "--yes");

  await first.goto(`${cluster.site}status.html?lang=en`);
  await first.getByRole("heading", { name: "Result", exact: true }).waitFor();
  const rows = await first.locator("ol.rows > li").allInnerTexts();
  const [merge, colour, directors] = rows.map((row) => row.replace(/\s+/g, " "));
  assert.match(
    merge ?? "",
    /Lost Yes: 1 \(50.0%\) No: 1 .* needs at least 2\/3 of the votes. Abstained: 1,/,
  );
  assert.match(colour ?? "", /Red Tied Votes: 1 .* Green Tied Votes: 1 .* Abstained: 1,/);
  assert.match(
    directors ?? "",
    /Ada Elected Votes: 3 .* Bo Tied .* Cy Tied .* Di Tied .* Abstained: 0,/,
  );
  await scan(first, "options-result-phone");
});
