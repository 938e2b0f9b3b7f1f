// Elections in which members answer different questions, with different weights.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Board } from "../src/client/board.ts";
import { fewBallots } from "../src/client/figures.ts";
import { MAX_REPLY_BYTES, MIRROR, NO_REPLY } from "../src/client/network.ts";
import { fetchEnding } from "../src/client/result.ts";
import { at, concat, times, u8, u16, u32, utf8 } from "../src/protocol/bytes.ts";
import { decide, layoutOf, PLAIN } from "../src/protocol/questions.ts";
import { shapeOf } from "../src/protocol/shape.ts";
import { notFresh, watchBallots } from "./support/ballots.ts";
import { answer, cast, heading, launch, newDevice, PHONE, press, scan } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { quorate } from "./support/programs.ts";
import { honestly, SECTIONS, smallElection } from "./support/small-election.ts";

test("an index gives its band's questions, and their lanes keep the election's numbers", () => {
  const { manifest } = smallElection(honestly, SECTIONS);
  const last = times(13, (index) => at(shapeOf(manifest, index).questions, 1));
  assert.deepEqual(last, [1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 1, 2, 2]);
  const { lanes, countBits } = shapeOf(manifest, 12);
  assert.deepEqual(lanes, [
    { number: 0, from: 0, to: 1 },
    { number: 2, from: 1, to: 2 },
  ]);
  // The weights add up to 71, spares included.
  assert.equal(countBits, 7);
});

test("a rare weight is found among many ballots, and is never passed over in silence", () => {
  const { manifest } = smallElection(honestly, SECTIONS);
  // The North has the second question. The South has the third, and weights of 1 and 30.
  const found = (north: number, light: number, heavy: number) => {
    const south = light + 30 * heavy;
    const weights = { total: north + south, cast: [north + south, north, south] };
    const group = { sections: [], ballots: north + light + heavy, yes: [], weights };
    return times(3, (q) => fewBallots(manifest, group, q, 0));
  };
  assert.deepEqual(found(4, 6, 1), ["few", "enough", "unknown"]);
  assert.deepEqual(found(1, 6, 2), ["enough", "few", "unknown"]);
  assert.deepEqual(found(0, 1, 2), ["few", "enough", "few"]);
  assert.deepEqual(found(0, 6, 0), ["enough", "enough", "enough"]);
});

test("a majority is exact at the largest weights", () => {
  const majority = { numerator: 65_533, denominator: 65_535, inclusive: false };
  const [layout, weight] = [layoutOf([{ ...PLAIN, majority }]), 2 ** 51 + 1];
  const needed = Number((BigInt(weight) * 65_533n) / 65_535n) + 1;
  const decision = (yes: number) => at(decide(layout, true, [weight], [yes]), 0).decisions;
  assert.deepEqual([decision(needed - 1), decision(needed)], [["lost"], ["carried"]]);
});

test("each member sees and answers only her section's questions, and weights decide", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.close());
  const questions = ["For all?", "A northern road?", "A northern bridge?", "A southern port?"];
  const plan = { title: "Regions", questions, members: 8, authorities: 3 };
  await cluster.setUp({ ...plan, sections: true });
  await cluster.start(...cluster.addresses.keys());
  const browser = await launch(cluster.certificateHash);
  t.after(() => browser.close());
  const plain = (texts: string[]) => texts.map((text) => text.replace(/\s+/g, " ").trim());

  const vote = async (member: number, asked: number[], answers: boolean[]) => {
    const page = await newDevice(browser, PHONE);
    const ballots = watchBallots(page);
    await page.goto(`${cluster.site}#${at(cluster.codes, member)}`);
    await heading(page, "Your ballot");
    const told = await page.locator("main").innerText();
    assert.ok(told.includes(`Your section: ${member < 4 ? "North" : "South"}.`), told);
    assert.equal(/counts as: 5\..*may show how you voted/s.test(told), member === 7);
    const hers = asked.map((number) => `${number}. ${at(questions, number - 1)}`);
    assert.deepEqual(plain(await page.locator("legend").allInnerTexts()), hers);
    await press(page, "Review my answers");
    await page
      .getByRole("alert")
      .getByText(new RegExp(asked.join("\\D+")))
      .waitFor();
    await answer(page, (q) => at(answers, q));
    assert.deepEqual(
      plain(await page.locator("ol.rows > li").allInnerTexts()),
      hers.map((question, q) => `${question} ${answers[q] ? "Yes" : "No"}`),
    );
    await scan(page, "section-review-phone");
    await cast(page);
    await page.context().close();
    return notFresh(ballots, 3);
  };
  await vote(0, [1, 2, 3], [true, true, false]);
  await vote(4, [1, 4], [true, false]);
  cluster.signal("SIGSTOP", "authority-3");
  assert.deepEqual(await vote(3, [1, 2, 3], [true, true, true]), [3]);
  assert.deepEqual(await vote(7, [1, 4], [false, true]), [3]);
  cluster.signal("SIGCONT", "authority-3");
  await quorate("close", ...cluster.asOperator("officer"), "--yes");

  // The last ballot counts five times, which just makes the quorum of 8.
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}status.html`);
  await page.getByRole("heading", { name: "Result", exact: true }).waitFor();
  const rows = plain(await page.locator("ol.rows > li").allInnerTexts());
  assert.deepEqual(
    rows.map((row) => /\? (.+) Yes: (\d+) .* No: (\d+) /.exec(row)?.slice(1).join()),
    ["Lost,3,5", "Carried,2,0", "Tied,1,1", "Carried,5,1"],
  );
  await page.getByText("The quorum of 8 votes was met.").waitFor();
  await page.locator("summary", { hasText: "South" }).click();
  const south = page.locator("details[open] li");
  await south.first().waitFor();
  // Its two ballots differ in weight, so the figures show both.
  const few =
    "So few ballots hold this question, in all or of one weight, that these figures can show how those members voted.";
  assert.deepEqual(plain(await south.allInnerTexts()), [
    `1. For all? Yes: 1 (16.7%) No: 5 (83.3%) ${few}`,
    `4. A southern port? Yes: 5 (83.3%) No: 1 (16.7%) ${few}`,
  ]);
  await scan(page, "section-result");
});

test("with sections, figures that lack the weights cast are no result", async () => {
  const { manifest } = smallElection(honestly, SECTIONS);
  const resultWith = async (groups: unknown) => {
    const outcome = {
      state: "final",
      ballots: 3,
      close_size: 5,
      yes: [1, 1, 1],
      used: [1, 2, 3, 4],
      groups,
    };
    const body = utf8(JSON.stringify({ ...outcome, election: manifest.idHex }));
    const board = new Board(manifest, async ({ address }) =>
      address === MIRROR ? NO_REPLY : { status: 200, body },
    );
    return (await fetchEnding(board)).count.result;
  };
  const group = (weight: unknown, ...cast: unknown[]) => ({
    sections: [1],
    yes: [0, 0, 1],
    turnout: { ballots: 1, weight, cast },
  });
  const north = {
    sections: [0],
    yes: [1, 1, 0],
    turnout: { ballots: 2, weight: 2, cast: [2, 2, 0] },
  };
  const { weights } = (await resultWith([north, group(30, 30, 0, 30)])) ?? assert.fail();
  assert.deepEqual(weights, { total: 32, cast: [32, 2, 30] });
  for (const groups of [
    undefined,
    [],
    [north, null],
    [north, group(30, 30, 0)],
    [north, group(-1, 30, 0, 30)],
  ]) {
    assert.equal(await resultWith(groups), undefined);
  }
});

test("a result is read however many groups it has", async () => {
  const count = 4096;
  const section = (s: number) => concat(u16(4), utf8(`${1000 + s}`), u16(1), u16(0));
  const term = concat(
    ...[u32(1), u8(0), u16(1), u16(3), u16(count), ...times(count, section)],
    ...[
      u16(count),
      ...times(count, (s) => concat(u16(s), u32(1), u32(s < 10 ? 1 : 0), u32(0), u8(0))),
    ],
  );
  const { manifest } = smallElection(honestly, [[0x20, term]]);
  const groups = times(count, (s) => {
    const ballots = s < 3 ? 1 : 0;
    return {
      sections: [s],
      turnout: { ballots, weight: ballots, cast: [ballots] },
      yes: [0, 0, 0],
    };
  });
  const outcome = { state: "final", ballots: 3, close_size: 5, yes: [0, 0, 0], used: [1, 2, 3, 4] };
  const result = utf8(JSON.stringify({ ...outcome, groups }));
  assert.ok(result.length > MAX_REPLY_BYTES);
  const board = new Board(manifest, async ({ address, path, limit = MAX_REPLY_BYTES }) => {
    const body = path === "/result" ? result : utf8(JSON.stringify({ election: manifest.idHex }));
    return address === MIRROR || body.length > limit ? NO_REPLY : { status: 200, body };
  });
  assert.equal((await fetchEnding(board)).count.result?.ballots, 3);
});
