import assert from "node:assert/strict";
import { copyFileSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { MIRROR, type Network, NO_REPLY } from "../src/client/network.ts";
import { followNotices } from "../src/client/notices.ts";
import { at } from "../src/protocol/bytes.ts";
import {
  answer,
  cast,
  heading,
  launch,
  newDevice,
  PHONE,
  untilChecked,
} from "./support/browser.ts";
import { Cluster, type NodeName } from "./support/cluster.ts";
import { manifestOf } from "./support/member.ts";
import { eventually, freeAddresses, quorate } from "./support/programs.ts";

test("pages written before a notice use the servers that it adds or moves", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.close());
  await cluster.setUp({ title: "More", questions: ["Agreed?"], members: 4, authorities: 2 });
  const replicas: NodeName[] = ["replica-1", "replica-2", "replica-3", "replica-4"];
  await cluster.start(...replicas, "authority-1", "authority-2");
  const notice = (name: NodeName, ...words: string[]) =>
    quorate("notice", ...words, "--election", cluster.election, "--keys", cluster.keys(name));

  const free = await freeAddresses(3);
  for (const j of [1, 2]) {
    await notice(`authority-${j}`, "add-server", at(free, j));
    cluster.addresses.set(`authority-${10 + j}`, at(free, j));
    cluster.added.set(`authority-${10 + j}`, [
      "--keys",
      cluster.keys(`authority-${j}`),
      "--server=2",
    ]);
  }
  const old = String(cluster.addresses.get("replica-1"));
  await notice("replica-1", "move", old, at(free, 0));
  await cluster.start("authority-11", "authority-12");

  const browser = await launch(cluster.certificateHash);
  t.after(() => browser.close());
  // Her own draw picks among an authority's servers, so every other device takes an added one.
  await eventually("a seal at an added server", async () => {
    for (const earlier of browser.contexts()) await earlier.close();
    const page = await newDevice(browser, PHONE);
    await page.goto(`${cluster.site}#${cluster.codes[1]}`);
    await heading(page, "Your ballot");
    await untilChecked(page);
    const [respond] = await Promise.all([
      page.context().waitForEvent("request", (request) => request.url().endsWith("/respond")),
      answer(page, () => true),
    ]);
    const sealer = new URL(respond.url()).host;
    assert.ok(free.includes(sealer), `sealed at ${sealer}`);
    return true;
  });
  await cast(at(at(browser.contexts(), 0).pages(), 0));

  const signed = readFileSync(`${cluster.election}/notices`);
  const reached = async (notices: Uint8Array) => {
    const manifest = manifestOf(cluster);
    const asked: string[] = [];
    const network: Network = async ({ address }) => {
      asked.push(address);
      return { ...NO_REPLY, status: 200, body: notices, notices: "new" };
    };
    const following = followNotices(manifest, network, network);
    for (let i = 0; i < 2; i++) await following({ address: old, path: "/", timeout: 1 });
    return asked.at(-1);
  };
  assert.equal(await reached(signed), at(free, 0));
  const forged = signed.toString("latin1").replace(at(free, 0), at(free, 1));
  assert.equal(await reached(Buffer.from(forged, "latin1")), old);

  await notice("authority-1", "remove-server", at(free, 1));
  const body = readFileSync(`${cluster.election}/notices`);
  const manifest = manifestOf(cluster);
  const network: Network = async () => ({ ...NO_REPLY, status: 200, body, notices: "new" });
  await followNotices(manifest, network, network)({ address: old, path: "/", timeout: 1 });
  assert.deepEqual(
    manifest.authorities.map(({ servers }) => servers.length),
    [1, 2],
  );

  const statusFrom = async (election: string, path: string) => {
    const node: Network = async () => ({ ...NO_REPLY, status: 404, election });
    return (await followNotices(manifest, node, node)({ address: old, path, timeout: 1 })).status;
  };
  assert.equal(await statusFrom(manifest.idHex, "/result"), 404);
  assert.equal(await statusFrom("ab".repeat(32), "/result"), 503);
  assert.equal(await statusFrom("ab".repeat(32), "/status"), 404);
});

test("when every address has moved, the page learns that from its site", async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.close());
  await cluster.setUp({
    title: "Moved",
    questions: ["Agreed?"],
    members: 2,
    authorities: 2,
    replicas: 1,
  });
  const names: NodeName[] = ["replica-1", "authority-1", "authority-2"];
  const free = await freeAddresses(names.length);
  for (const [i, name] of names.entries()) {
    const old = String(cluster.addresses.get(name));
    await quorate("notice", "move", old, at(free, i), ...cluster.asOperator(name));
    cluster.addresses.set(name, at(free, i));
  }
  await cluster.start(...names);
  copyFileSync(`${cluster.election}/notices`, cluster.path("site", "notices"));

  // The very first question, as of the status page, is answered too.
  const notices = readFileSync(`${cluster.election}/notices`);
  const manifest = manifestOf(cluster);
  const network: Network = async ({ address }) =>
    address === MIRROR || free.includes(address) ? { status: 200, body: notices } : NO_REPLY;
  const call = { address: at(at(manifest.replicas, 0).workers, 0), path: "/status", timeout: 1 };
  assert.equal((await followNotices(manifest, network, network)(call)).status, 200);

  const browser = await launch(cluster.certificateHash);
  t.after(() => browser.close());
  const page = await newDevice(browser, PHONE);
  await page.goto(`${cluster.site}#${cluster.codes[0]}`);
  await answer(page, () => true);
  await cast(page);
});
