// The result that `quorate result` writes for members, in each language, on a phone and on paper.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { times } from "../src/protocol/bytes.ts";
import { launch, newDevice, scanOnPhones } from "./support/browser.ts";
import { java, ROOT } from "./support/programs.ts";

const OTHERS = ["fr", "de", "es", "cy"];

const translated = (text: string) => ({
  text,
  translations: Object.fromEntries(OTHERS.map((tag) => [tag, `${text} (${tag})`])),
});

const votesOf = (candidate: number) => 1_000_000 + 1000 * ((7 * candidate) % 40);

const motion = (number: number, decision: string) => ({
  number,
  ...translated("That the society:\n(a) sells the old warehouse;\n(b) buys a new one."),
  ...{ yes: 1_999_999, no: 1_000_001, abstain: 12, cast: 3_000_012, may_abstain: true },
  ...{ carried: decision === "carried", decision },
  majority: {
    numerator: decision === "carried" ? 3 : 2,
    denominator: decision === "carried" ? 5 : 3,
    inclusive: true,
  },
});

const board = {
  number: 3,
  ...translated("Directors"),
  ...{ abstain: 12, cast: 3_000_012, may_abstain: true, choose: 5 },
  majority: { numerator: 0, denominator: 1, inclusive: false },
  options: times(40, (o) => {
    const [text, votes] = [`Candidate Llewellyn ${o}`, votesOf(o)];
    return {
      text,
      votes,
      carried: votes >= 1_035_000,
      decision: votes >= 1_035_000 ? "carried" : "lost",
    };
  }),
};

const RESULT = {
  ...{ version: 1, election: "ab".repeat(32), close_root: "cd".repeat(32), close_size: 3_000_020 },
  ...{ title: "Annual meeting", language: "en", translations: translated("Meeting").translations },
  ...{ time_zone: "Europe/London", opens: "2030-05-12T08:00:00Z", closes: "2030-05-14T19:00:00Z" },
  ...{ deadline: "2030-05-14T23:00:00Z", ended_by: "deadline", ended_at: "2030-05-14T23:00:00Z" },
  ...{ amendments: { replaced: 3, added: 2, revoked: 1 }, registrars: 2, notes: [] },
  ...{ members: 4_200_000, ballots: 3_000_012, quorum: 420_000, threshold: 2 },
  questions: [motion(1, "lost"), motion(2, "carried"), board],
  authorities: ["North", "South", "West"].map((name, i) => ({
    ...{ number: i + 1, name, used: i !== 1 },
    ...{ excluded: i === 1, evidence: i === 1 ? [3_000_022] : [] },
  })),
};

test("the result is accessible in each language, and no page can part a name from its votes", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "quorate-report-"));
  t.after(() => rmSync(folder, { recursive: true }));
  writeFileSync(join(folder, "result.json"), JSON.stringify(RESULT));
  await java(`${ROOT}web/page/test/support/WriteResult.java`, join(folder, "result.json"));
  const browser = await launch();
  t.after(() => browser.close());
  for (const name of ["result", ...OTHERS.map((tag) => `result.${tag}`)]) {
    const page = await newDevice(browser);
    await page.goto(pathToFileURL(join(folder, `${name}.html`)).href);
    await scanOnPhones(page, name);
    await page.emulateMedia({ media: "print" });
    const row = page.getByRole("row").filter({ hasText: "Llewellyn 17" });
    assert.match(await row.innerText(), /1\D039\D000/);
    assert.equal(await row.evaluate((own) => getComputedStyle(own).breakInside), "avoid");
    if (process.env.SCREENSHOTS) {
      await page.pdf({ path: join(process.env.SCREENSHOTS, `${name}.pdf`), format: "A4" });
    }
  }
});
