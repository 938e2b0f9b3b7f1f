// Seven authorities, of which some are silent or are said to be. No sealer or minority can put one in escrow.
import assert from "node:assert/strict";
import { test } from "node:test";
import { NO_REPLY, type Reply } from "../src/client/network.ts";
import { at } from "../src/protocol/bytes.ts";
import { notFresh, watchBallots } from "./support/ballots.ts";
import { answer, cast, heading, newDevice, watchWords } from "./support/browser.ts";
import type { NodeName } from "./support/cluster.ts";
import type { Meddler } from "./support/member.ts";
import { ALL, others, relayElection } from "./support/relay.ts";

const { cluster, browser, addressOf, newMember, castUndisturbed, changeNotes, changeDelivery } =
  relayElection();

test("helpers that are silent or fail put nobody in escrow", async (t) => {
  // On a busy machine, notes may truly name the one whose note is dropped.
  changeNotes(t, (_, note) => ({ ...note, silent: [] }));
  const drop = changeDelivery((notes, sealer) => notes.delete(at(others(sealer, 1), 0)));
  const visit = await castUndisturbed(() => {
    const failures = [new Promise<Reply>(() => {}), NO_REPLY, { ...NO_REPLY, status: 200 }];
    return async (call, send) => (call.path === "/mask" && failures.shift()) || drop(call, send);
  });
  assert.deepEqual(visit, { absent: [], opens: 1, helpers: 4 });
});

/** Sealers leave out the note of authority 1, which is not her sealer. */
const withoutFirst = (): Meddler => {
  const drop = changeDelivery((notes) => notes.delete(1));
  return async (call, send) => (call.address === addressOf(1) ? NO_REPLY : drop(call, send));
};

test("three reports of silence put nobody in escrow, and a note overrides any number", async (t) => {
  let sealer: string | undefined;
  // Her sealer's answer is a report too.
  const reports = (j: number) =>
    ALL.filter((other) => other > 1 && addressOf(other) !== sealer)
      .slice(0, 2)
      .includes(j);
  changeNotes(t, (j, note) => ({ ...note, silent: reports(j) ? [1, 2] : [2] }));
  const { absent } = await castUndisturbed(() => (call, send) => {
    if (call.path === "/open") sealer = call.address;
    return withoutFirst()(call, send);
  });
  assert.deepEqual(absent, []);
});

test("with four reports she goes without that mask, and asks no helper", async (t) => {
  changeNotes(t, (_, note) => ({ ...note, silent: [1] }));
  assert.deepEqual(await castUndisturbed(withoutFirst), { absent: [1], opens: 1, helpers: 0 });
});

test("she casts in a browser while three authorities are paused", async (t) => {
  const paused: NodeName[] = ["authority-5", "authority-6", "authority-7"];
  cluster.signal("SIGSTOP", ...paused);
  t.after(() => cluster.signal("SIGCONT", ...paused));
  const page = await newDevice(browser());
  const ballots = watchBallots(page);
  await page.goto(`${cluster.site}#${at(cluster.codes, newMember())}`);
  await answer(page, () => true);
  await cast(page);
  assert.deepEqual(notFresh(ballots, 7), [5, 6, 7]);
});

test("three silent sealers in a row bring no warning that too few answer", async () => {
  const page = await newDevice(browser());
  const silent = new Set<string>();
  await page.route(/^https:/, (route) => {
    const { host } = new URL(route.request().url());
    if (silent.size < 3) silent.add(host);
    return silent.has(host) ? undefined : route.continue();
  });
  const seen = await watchWords(page);
  await Promise.all([
    page.waitForResponse(/^https:/),
    page.goto(`${cluster.site}#${at(cluster.codes, newMember())}`),
  ]);
  await heading(page, "Your ballot");
  assert.doesNotMatch(await seen(), /Too few|no ballot can be cast/);
});
