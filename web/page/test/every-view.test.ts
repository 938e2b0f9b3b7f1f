// Random elections, whose every figure and decision in every view must be that of a count of our own.
import assert from "node:assert/strict";
import {
  cpSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import { bundleInto } from "../bundle.ts";
import { at } from "../src/protocol/bytes.ts";
import { launch, newDevice } from "./support/browser.ts";
import { java, quorate, ROOT, run } from "./support/programs.ts";
import {
  count,
  drawElection,
  type Election,
  isWithheld,
  type Member,
  sum,
  typed,
} from "./support/random-election.ts";
import { serve } from "./support/static-site.ts";

/** Every fourth has no paper. Give others as SEEDS=5,6,7. */
const SEEDS = (process.env.SEEDS ?? "1,2,3,4").split(",").map(Number);

const home = mkdtempSync(join(tmpdir(), "quorate-views-"));
const elections = SEEDS.map((seed) => ({
  seed,
  folder: join(home, `${seed}`),
  ...drawElection(seed, seed % 4 > 0),
}));
for (const { folder, questions, layout, members, quorum, paper } of elections) {
  const cast = ({ answers }: Member) =>
    answers.flatMap((one, q) => (one ? [typed(at(questions, q), one, true)] : [])).join(",");
  const online = Object.fromEntries(
    members.flatMap((one, i) => (one.channel === "online" ? [[i, cast(one)]] : [])),
  );
  mkdirSync(folder);
  writeFileSync(
    `${folder}/plan.json`,
    JSON.stringify({ questions, sections: layout, quorum, paper, online, amendments: [] }),
  );
}
await java(
  `${ROOT}web/page/test/support/HoldOffline.java`,
  ...elections.map(({ folder }) => folder),
);

// The second verifier runs on the page's copies of its libraries.
for (const name of ["src", "package.json"]) {
  cpSync(`${ROOT}web/verifier/${name}`, `${home}/verifier/${name}`, { recursive: true });
}
symlinkSync(`${ROOT}web/page/node_modules`, `${home}/verifier/node_modules`);

const [host, browser] = [await serve(home), await launch()];
after(async () => {
  host.close();
  await browser.close();
  rmSync(home, { recursive: true });
});

/** No cell here has a comma or a quote. */
function csv(file: string): Record<string, string>[] {
  const rows = readFileSync(file, "utf8")
    .replaceAll('"', "")
    .trim()
    .split(/\r?\n/)
    .map((row) => row.split(","));
  return rows
    .slice(1)
    .map((row) => Object.fromEntries(row.map((cell, c) => [at(at(rows, 0), c), cell])));
}

/** One who voted online posts her envelope too. The first count calls every paper spoilt. */
async function countPaper({ members, questions }: Election, folder: string) {
  const codes = readFileSync(`${folder}/codes.txt`, "utf8").split("\n");
  const twice = members.find(({ channel }) => channel === "online");
  const posted = members.filter((one) => one.channel === "paper" || one === twice);
  writeFileSync(
    `${folder}/received.txt`,
    posted.map((one) => codes[members.indexOf(one)]).join("\n"),
  );
  const given = [
    `${folder}/site/record`,
    "--keys",
    `${folder}/paper.key`,
    "--envelopes",
    `${folder}/received.txt`,
  ];
  await quorate("paper", "sort", ...given, "--out", `${folder}/counting`);
  const piles = csv(`${folder}/counting/piles.csv`).map(({ pile }) => pile);
  for (const isRecount of [false, true]) {
    const rows = posted.flatMap(({ answers }, line) =>
      answers.map((one, q) =>
        one && piles[line]
          ? `${piles[line]},${q + 1},${isRecount ? typed(at(questions, q), one, false) : "spoilt"},1\n`
          : "",
      ),
    );
    writeFileSync(`${folder}/counts.csv`, `pile,question,answer,papers\n${rows.join("")}`);
    await quorate("paper", "sign", ...given, "--counts", `${folder}/counts.csv`, "--yes");
  }
}

type Group = { sections: string[]; channel?: string };

/** What each view must show, in its order: the totals, with paper each channel, and each group. */
function partsOf(election: Election, groups: Group[]) {
  const { voters, questions, paper } = election;
  const among = (channel: string, sections?: string[]) =>
    voters.filter((one) => one.channel === channel && (sections?.includes(one.section) ?? true));
  const isFew = (some: Member[], q: number) => {
    const asked = some.filter(({ answers }) => answers[q]);
    const enough = Math.max(2, election.layout.minimum);
    return asked.some((one) => asked.filter(({ weight }) => weight === one.weight).length < enough);
  };
  const totals = questions.map((question, q) => {
    const all = count(election, q, voters);
    const shown = isWithheld(election, q) ? among("online") : voters;
    return {
      question,
      q,
      few: isFew(shown, q),
      ...count(election, q, shown),
      decisions: all.decisions,
    };
  });
  const part = (channel: string, sections?: string[]) => ({
    voters: among(channel, sections),
    figures: questions
      .map((question, q) => ({
        question,
        q,
        few: isFew(among(channel, sections), q),
        ...count(election, q, among(channel, sections)),
        decisions: [] as string[],
      }))
      .filter(({ q, cast }) => cast > 0 && !(channel === "paper" && isWithheld(election, q))),
  });
  const channels = paper ? [part("online"), part("paper")] : [];
  const opened = groups.map(({ channel = "online", sections }) => part(channel, sections));
  assert.equal(sum(opened.map((group) => group.voters.length)), voters.length);
  return {
    totals,
    channels,
    opened,
    all: [...totals, ...[...channels, ...opened].flatMap(({ figures }) => figures)],
  };
}

type Figures = ReturnType<typeof partsOf>["all"][number];
type Listed = Pick<Figures, "votes" | "abstain"> & Partial<Figures>;

const listed = ({ votes, abstain, spoilt = 0, table = [], decisions = [] }: Listed) => ({
  votes,
  abstain,
  spoilt,
  table,
  decisions,
});

const numbers = (text: string, pattern: RegExp) =>
  [...text.matchAll(pattern)].map((found) => Number(at(found, 1).replaceAll(",", "")));

const DECISION = /\b(not elected|elected|carried|lost|tied|no votes|not quorate)\b/g;

const decisionsIn = (text: string) =>
  (text.toLowerCase().match(DECISION) ?? []).map((word) =>
    word.replace("not elected", "lost").replace("elected", "carried"),
  );

/** As people read it: the options by their votes, each with its name. */
function printed({ q, question, ...figures }: Figures) {
  const order = [...question.options.keys()].sort(
    (a, b) => at(figures.votes, b) - at(figures.votes, a),
  );
  const sorted = <T>(all: T[]) =>
    order.length > 0 && all.length > 0 ? order.map((o) => at(all, o)) : all;
  return {
    q,
    names: sorted(question.options),
    ...listed({ ...figures, votes: sorted(figures.votes), decisions: sorted(figures.decisions) }),
  };
}

/** Views differ in whether a channel lists a question that none of its ballots holds. */
const filled = (all: ReturnType<typeof printed>[]) =>
  all.filter(
    (one) =>
      one.decisions.length + sum([...one.votes, ...one.table.flat(), one.abstain, one.spoilt]) > 0,
  );

const NAME = /Ann|Bob|Cat|Dan/g;

function inTerminal(text: string) {
  const blocks = text.split(/\n(?=.* \d\. Q\d)/).slice(1);
  return filled(
    blocks.map((block) => {
      const [first = "", ...below] = at(block.split(/\n(?! )/), 0).split("\n");
      const [head = "", about = ""] = first.split(/ \d\. Q/);
      const options = below.filter((line) => / {3}[A-D]\w\w$/.test(line));
      const cells = numbers(head.replace(" -", " 0"), /([\d,]+)/g);
      return {
        q: Number.parseInt(about, 10) - 1,
        names: options.join().match(NAME) ?? [],
        votes: options.length > 0 ? numbers(options.join(" "), /(\d[\d,]*)/g) : cells.slice(0, 2),
        abstain: at(cells, cells.length - 1),
        spoilt: sum(numbers(about, /spoilt on paper: ([\d,]+)/g)),
        table: below
          .filter((line) => /\d\) [A-D]/.test(line))
          .map((line) => numbers(line.replace("-", "0"), /([\d,]+) /g)),
        decisions: decisionsIn([head, ...options].join(" ")),
      };
    }),
  );
}

/** `rows` are a question's parts that hold its names, votes and decisions. */
async function onPage(page: Page, questions: string, rows: string, vote: RegExp) {
  const blocks = await page.locator(questions).evaluateAll(
    (all, own) =>
      all.map((block) => ({
        text: `${block.textContent}`,
        rows: [...block.querySelectorAll(own)].map((row) => row.textContent).join("\n"),
        table: [...block.querySelectorAll(".grid tr")]
          .slice(1)
          .map((row) => [...row.querySelectorAll("td")].map((cell) => cell.textContent).join(" ")),
      })),
    rows,
  );
  const cut = await page
    .locator(".grid td[data-column]")
    .evaluateAll(
      (cells) => cells.filter((cell) => cell.getBoundingClientRect().right > innerWidth).length,
    );
  assert.equal(cut, 0, "figures lie past the edge of a phone's screen");
  return filled(
    blocks.map((block) => ({
      q: at(numbers(block.text, /Q(\d)/g), 0) - 1,
      names: block.rows.match(NAME) ?? [],
      votes: numbers(block.rows, vote),
      abstain: sum(numbers(block.text, /Abstained: ([\d,]+)/g)),
      spoilt: sum(numbers(block.text, /Spoilt on paper: ([\d,]+)/g)),
      table: block.table.map((row) => numbers(row.replace("–", "0"), /([\d,]+)/g)),
      decisions: decisionsIn(block.rows),
    })),
  );
}

/** For each table of figures, whether it warns that they can show how a few members voted. */
const warningsOn = async (page: Page, questions: string) =>
  (await page.locator(questions).allTextContents()).map((text) => text.includes("So few ballots"));

const weightOf = (members: Member[]) => sum(members.map(({ weight }) => weight));

function checkSheets(election: Election, folder: string, groups: Group[]) {
  const { totals, channels, opened } = partsOf(election, groups);
  const { members, voters, paper, layout } = election;
  const columns = (name: string, ...headings: string[]) =>
    csv(`${folder}/${name}.csv`).map((row) => headings.map((heading) => row[heading]).join());
  const yesAndNo = (own: Figures | undefined, row: number) => [
    own?.votes[row],
    own?.question.options.length ? "" : own?.votes[1],
  ];
  const rowsOf = (own: Figures, more: (row: number) => unknown[]) =>
    own.votes.slice(0, own.question.options.length || 1).map((_, row) => {
      const spoilt =
        paper && !(own.decisions.length > 0 && isWithheld(election, own.q)) ? own.spoilt : "";
      return [
        own.q + 1,
        own.question.options[row],
        yesAndNo(own, row),
        own.abstain,
        spoilt,
        more(row),
      ].join();
    });
  const common = ["number", "option", "yes", "no", "abstain", "spoilt"];
  assert.deepEqual(
    columns(
      "result",
      ...common,
      "decision",
      "ballots",
      "members",
      "online_yes",
      "online_no",
      "paper_yes",
      "paper_no",
    ),
    totals.flatMap((own) =>
      rowsOf(own, (row) => [
        own.decisions[row],
        [voters, members].map((all) => all.filter(({ answers }) => answers[own.q]).length),
        [channels[0], isWithheld(election, own.q) ? undefined : channels[1]].map((part) =>
          yesAndNo(part && { ...own, ...count(election, own.q, part.voters) }, row),
        ),
      ]),
    ),
  );
  assert.deepEqual(
    columns("groups", ...common, "group"),
    opened.flatMap(({ figures }, g) => figures.flatMap((own) => rowsOf(own, () => [g + 1]))),
  );
  assert.deepEqual(
    columns(
      "sections",
      "section",
      "ballots",
      "members",
      "weight",
      "members_weight",
      "group",
      "paper_group",
    ),
    layout.sections.map(({ name }) => {
      const [cast = [], all = []] = [voters, members].map((some) =>
        some.filter(({ section }) => section === name),
      );
      const groupOf = (kind: string) =>
        1 +
          opened.findIndex((group) =>
            group.voters.some((one) => one.section === name && one.channel === kind),
          ) || "";
      return [
        name,
        cast.length,
        all.length,
        weightOf(cast),
        weightOf(all),
        groupOf("online"),
        groupOf("paper"),
      ].join();
    }),
  );
}

for (const election of elections) {
  const { seed, folder, voters, members } = election;
  test(`every view of random election ${seed} has the figures of its ballots`, async () => {
    const record = `${folder}/site/record`;
    await quorate("site", "--election", `${folder}/log`, "--out", `${folder}/site`);
    await Promise.all([
      bundleInto(`${folder}/site`),
      quorate("mirror", `${folder}/log`, "--out", record),
    ]);
    if (election.paper) await countPaper(election, folder);
    const [declared, audited, first, second] = await Promise.all([
      quorate("result", record, "--out", `${folder}/result`),
      quorate("audit", record),
      quorate("audit", record, "--json"),
      run(process.execPath, ["--import", "tsx", "src/main.ts", record], {
        cwd: `${home}/verifier`,
      }),
    ]);
    const result = JSON.parse(readFileSync(`${folder}/result/result.json`, "utf8"));
    const { groups } = result.breakdown;
    const { totals, opened, all } = partsOf(election, groups);

    for (const report of [first, second.stdout]) {
      assert.deepEqual(JSON.parse(report).questions.map(listed), totals.map(listed));
    }
    assert.deepEqual(
      [result.ballots, result.members, result.breakdown.weight],
      [voters.length, members.length, weightOf(voters)],
    );
    for (const own of totals) {
      const { yes, no, decision, options, cast, ...rest } = result.questions[own.q];
      const field = (name: string) =>
        options?.map((option: Record<string, unknown>) => option[name]);
      const figures = {
        ...rest,
        votes: field("votes") ?? [yes, no],
        decisions: field("decision") ?? [decision],
      };
      assert.deepEqual([listed(figures), cast], [listed(own), own.cast]);
    }
    for (const [g, own] of opened.entries()) {
      const { ballots, weight, questions } = groups[g];
      assert.deepEqual(
        [ballots, weight, questions.map(listed)],
        [own.voters.length, weightOf(own.voters), own.figures.map(listed)],
      );
    }
    checkSheets(election, `${folder}/result`, groups);

    const turnout = `${voters.length} of ${members.length} members`;
    assert.ok(declared.includes(turnout), declared);
    for (const text of [declared, audited]) {
      assert.deepEqual(inTerminal(text), all.map(printed));
      assert.match(
        text,
        voters.length < election.quorum ? /ballots was not met/ : /ballots was met/,
      );
    }
    const page = await newDevice(browser);
    await page.setViewportSize({ width: 320, height: 640 });
    await page.route("https://**", (route) => route.abort());
    await page.goto(`${host.address}${seed}/result/result.html`);
    await page.getByText(turnout).first().waitFor();
    // The report does not repeat the totals for a group that has every ballot.
    const repeated = opened.find((group) => group.voters.length === voters.length)?.figures ?? [];
    const reported = all.filter((own) => !repeated.some((other) => other === own));
    assert.deepEqual(
      await onPage(
        page,
        ".question",
        ".votes :is(th, .figure > :first-child, strong)",
        /([\d,]+)$/gm,
      ),
      reported.map(printed),
    );
    assert.deepEqual(
      await warningsOn(page, ".question"),
      reported.map(({ few }) => few),
    );
    if (process.env.SCREENSHOTS) {
      await page.pdf({ path: join(process.env.SCREENSHOTS, `result-${seed}.pdf`), format: "A4" });
    }
    await page.goto(`${host.address}${seed}/site/status.html`);
    await page.getByText("the result is out").waitFor();
    await page.getByText(turnout).waitFor();
    await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
    assert.deepEqual(
      await onPage(page, "ol.rows > li", ".pair > span", /: ([\d,]+)/g),
      all.map(printed),
    );
    // B2100. The page gives the report's mark, or says that it cannot tell.
    const warned = await warningsOn(page, "ol.rows > li");
    const texts = await page.locator("ol.rows > li").allTextContents();
    for (const [i, { q, few }] of all.entries()) {
      if (!at(texts, i).includes("cannot tell")) assert.equal(warned[i], few, `table ${i}`);
      else {
        const weights = members.filter(({ answers }) => answers[q]).map(({ weight }) => weight);
        assert.ok(new Set(weights).size > 1, `table ${i} has one weight, and so no doubt`);
      }
    }
    await page.getByText("A sum can still show how a member voted").waitFor();
  });
}
