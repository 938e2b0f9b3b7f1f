// Chromium turns to other servers as Java's member does, in HedgingTest and BoardReturnsTest.
// Tag: prompt, since a slow answer makes her turn to other servers too.
import assert from "node:assert/strict";
import { before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { at } from "../src/protocol/bytes.ts";
import { answer, heading, launch, newDevice, press, tidyAfterTests } from "./support/browser.ts";
import { Cluster, type NodeName } from "./support/cluster.ts";
import { manifestOf } from "./support/member.ts";

const cluster = new Cluster();
let browser: Browser;

before(async () => {
  await cluster.setUp({ title: "Hedging", questions: ["Agreed?"], members: 4, authorities: 4 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

tidyAfterTests(cluster, () => browser);

const nodeAt = (url: string) =>
  [...cluster.addresses].find(([, address]) => address === new URL(url).host)?.[0];

async function review(member: number): Promise<Page> {
  const page = await newDevice(browser);
  await page.goto(`${cluster.site}#${at(cluster.codes, member)}`);
  await Promise.all([page.waitForResponse("**/ahead/respond"), answer(page, () => true)]);
  return page;
}

test("her sealer stops at her post, so she posts to one other and greets the rest of t", async (t) => {
  const page = await review(0);
  const asked: { node: NodeName; step: string; body: Buffer | null }[] = [];
  page.on("request", (request) => {
    const node = nodeAt(request.url());
    const step = at(new URL(request.url()).pathname.split("/"), 1);
    // A hello to her sealer is the page's own, for the hours.
    if (node && (step === "ballots" || (asked[0] && asked[0].node !== node))) {
      asked.push({ node, step, body: request.postDataBuffer() });
    }
  });
  await page.route(
    "**/ballots",
    (route) => {
      const sealer = nodeAt(route.request().url()) ?? assert.fail();
      cluster.signal("SIGSTOP", sealer);
      t.after(() => cluster.signal("SIGCONT", sealer));
      return route.continue();
    },
    { times: 1 },
  );
  await press(page, "Cast my ballot");
  await heading(page, "Your ballot is cast");

  assert.equal(manifestOf(cluster).threshold, 3);
  const first = asked.slice(0, 3);
  assert.deepEqual(first.map(({ step }) => step).sort(), ["ballots", "ballots", "hello"]);
  assert.equal(new Set(first.map(({ node }) => node)).size, 3);
  assert.ok(first.every(({ node }) => node.startsWith("authority")));
  const posts = asked.filter(({ step }) => step === "ballots");
  assert.equal(new Set(posts.map(({ body }) => body?.toString("hex"))).size, 1);
});

test("after a reload that reaches no replica, an authority carries her saved ballot", async () => {
  const page = await review(1);
  let reachesAuthorities = false;
  await page.route("**/ballots", (route) =>
    reachesAuthorities && nodeAt(route.request().url())?.startsWith("authority")
      ? route.continue()
      : route.abort(),
  );
  await Promise.all([page.waitForRequest("**/ballots"), press(page, "Cast my ballot")]);
  await page.reload();
  reachesAuthorities = true;
  await heading(page, "Your ballot is cast");
});
