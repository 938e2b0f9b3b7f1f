// Casting through the sealer: what the page sends, and what no sealer or minority can make it do.
import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { NO_REPLY, type Reply } from "../src/client/network.ts";
import { at, type Bytes, concat, header, Tag, u8, u16 } from "../src/protocol/bytes.ts";
import { type Note, readOpened, UnwrapKey } from "../src/protocol/relay.ts";
import { onStandby } from "./support/ballots.ts";
import { answer, cast, heading, launch, newDevice, PHONE, press, scan } from "./support/browser.ts";
import { Cluster, type NodeName } from "./support/cluster.ts";
import { arrive, type Meddler, manifestOf } from "./support/member.ts";
import { eventually, java, ROOT } from "./support/programs.ts";

const ANSWERS = [true, false];

/** In milliseconds. On so slow a link no reply is overdue just because this machine is busy. */
const ROUND_TRIP = 700;

const cluster = new Cluster();
let browser: Browser;
let lastMember = 0;

const addressOf = (j: number) => cluster.addresses.get(`authority-${j}`);
const flipped = (bytes: Bytes, offset: number) => bytes.with(offset, at(bytes, offset) ^ 1);

/** Casts, and gives the authorities that her ballot goes without. */
async function standbyOf(member: ReturnType<typeof arrive>): Promise<number[]> {
  const { kind, ballot } = await member.cast(ANSWERS);
  assert.equal(kind, "receipt");
  return onStandby(new Set([ballot]), 7);
}

/** Has authorities say something else inside their wrapping. */
function changeNotes(t: TestContext, change: (j: number, note: Note) => Note): void {
  const honest = UnwrapKey.prototype.unwrap;
  t.mock.method(
    UnwrapKey.prototype,
    "unwrap",
    function (this: UnwrapKey, name: Bytes, j: number, wrapped: Bytes) {
      const note = honest.call(this, name, j, wrapped);
      return note && change(j, note);
    },
  );
}

/** Has every sealer tamper with the notes in its reply to an open. */
function changeDelivery(change: (notes: Map<number, Bytes>) => void): Meddler {
  const blob = (bytes: Bytes) => concat(u16(bytes.length), bytes);
  return async (call, send) => {
    const reply = await send(call);
    if (!call.path.endsWith("/open") || reply.status !== 200) return reply;
    const { openReply, delivery } = readOpened(manifestOf(cluster), reply.body);
    change(delivery.notes);
    const notes = [...delivery.notes].map(([j, note]) => concat(u8(j), blob(note)));
    const parts = [blob(openReply), u8(notes.length), ...notes, blob(delivery.standbyProofs)];
    return { ...reply, body: concat(header(Tag.opened), ...parts) };
  };
}

before(async () => {
  const questions = ["Adopt the accounts?", "Reappoint the auditors?"];
  await cluster.setUp({ title: "Relay", questions, members: 200, authorities: 7 });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
  // Until every sealer has its links to the others, and none of them is cold.
  const warm = new Set<string>();
  while (warm.size < 7) {
    const member = arrive(cluster, lastMember++);
    const fresh = (await standbyOf(member)).length === 0 && member.sent("/mask").length === 0;
    if (fresh) warm.add(at(member.sent("/open"), 0).address);
  }
});

after(async () => {
  await browser?.close();
  await cluster.close();
});

test("the page sends what a drill's voter at home sends, on one connection", async () => {
  const twin = java(
    `${ROOT}web/booth/test/support/Twin.java`,
    ...[cluster.election, at(cluster.codes, lastMember++), String(ROUND_TRIP)],
  );
  const page = await newDevice(browser);
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Network.enable");
  const link = { offline: false, downloadThroughput: -1, uploadThroughput: -1 };
  await devtools.send("Network.emulateNetworkConditions", { ...link, latency: ROUND_TRIP });
  const log: string[] = [];
  const connections = new Map<number, string>();
  // The browser's own log, which would show a preflight too.
  devtools.on("Network.requestWillBeSent", ({ request: { method, url, postDataEntries } }) => {
    const { protocol, host, pathname } = new URL(url);
    const size = Buffer.from(postDataEntries?.[0]?.bytes ?? "", "base64").length;
    if (protocol === "https:") log.push(`${method} ${host} ${pathname} ${size}`);
  });
  devtools.on("Network.responseReceived", ({ response: { url, connectionId } }) => {
    if (url.startsWith("https:") && !url.endsWith("/checkpoint"))
      connections.set(connectionId, url);
  });
  // She acts only when the page has done all that it can, as the twin does.
  const lookedUp = page.waitForResponse("**/members/*");
  await page.goto(`${cluster.site}#${at(cluster.codes, lastMember++)}`);
  await lookedUp;
  for (const yes of [true, false]) {
    if (!yes) await press(page, "Change my answers");
    log.push("review");
    await Promise.all([page.waitForResponse("**/commit"), answer(page, () => yes)]);
  }
  log.push("cast");
  await cast(page);
  log.push("Receipt");

  // Her sealer is random, and one member in 32 also asks a replica for its head.
  const plain = (lines: string[]) => {
    const sealer = at(at(lines, 0).split(" "), 1);
    const own = lines.filter((line) => !line.includes("/checkpoint"));
    return own.map((line) => line.replace(sealer, "sealer").replace(/members\/\d+/, "members/I"));
  };
  assert.deepEqual(plain(log), plain((await twin).trim().split("\n")));
  assert.deepEqual(
    plain(log).map((line) => line.replace(/ \d+$/, "")),
    [
      ...["GET sealer /ready", "POST sealer /ahead/open", "GET sealer /members/I"],
      ...["review", "POST sealer /ahead/commit"],
      ...["review", "POST sealer /ahead/open", "POST sealer /ahead/commit"],
      ...["cast", "POST sealer /respond", "POST sealer /ballots", "Receipt"],
    ],
  );
  assert.equal(connections.size, 1, JSON.stringify([...connections]));
});

test("under overload she is told that she is in a queue, and gets her turn", async () => {
  const page = await newDevice(browser, PHONE);
  const cors = { "access-control-allow-origin": "*", "access-control-expose-headers": "*" };
  const headers = { ...cors, queue: "1", "retry-after-ms": "300" };
  await page.route("**/ready", (route) => route.fulfill({ status: 503, headers }));
  await page.goto(`${cluster.site}#${at(cluster.codes, lastMember++)}`);
  await page.getByText("you are in a line").waitFor();
  await scan(page, "queue-phone");
  await answer(page, () => true);
  await press(page, "Cast my ballot");
  await heading(page, "You are in a line");
  await page.getByText("The wait is not known yet").waitFor();
  await page.unrouteAll();
  await heading(page, "Your ballot is cast");
});

test("she casts while three authorities and the first replica asked lie", async (t) => {
  const liars = [2, 4, 6];
  // Each liar changes one bit in a scalar: of its mask, and as a sealer of its response.
  changeNotes(t, (j, note) =>
    liars.includes(j) ? { ...note, maskReply: flipped(note.maskReply, 18) } : note,
  );
  let refusals = 2;
  const member = arrive(cluster, lastMember++, async (call, send) => {
    if (call.path === "/ballots" && refusals-- > 0) return { ...NO_REPLY, status: 422 };
    const reply = await send(call);
    const lies = call.path === "/respond" && liars.map(addressOf).includes(call.address);
    return lies ? { ...reply, body: flipped(reply.body, 2) } : reply;
  });
  assert.deepEqual(await standbyOf(member), liars);
});

test("a sealer that spoils its response is left for another, and blames nobody else", async () => {
  let lies = 3;
  const member = arrive(cluster, lastMember++, async (call, send) => {
    const reply = await send(call);
    return call.path === "/respond" && lies-- > 0
      ? { ...reply, body: flipped(reply.body, 2) }
      : reply;
  });
  assert.deepEqual(await standbyOf(member), []);
  assert.equal(new Set(member.sent("/respond").map(({ address }) => address)).size, 4);
});

test("notes that a sealer drops, swaps or spoils are fetched directly, in the same session", async () => {
  const tamper = changeDelivery((notes) => {
    const [second, third, fourth] = [2, 3, 4].map((j) => notes.get(j) ?? u8(0));
    notes.delete(1);
    notes.set(2, third ?? u8(0)).set(3, second ?? u8(0));
    notes.set(4, flipped(fourth ?? u8(0), 0));
  });
  const member = arrive(cluster, lastMember++, tamper);
  assert.deepEqual(await standbyOf(member), []);
  const asked = member.sent("/mask").map(({ address }) => address);
  assert.ok([1, 2, 3, 4].every((j) => asked.includes(addressOf(j) ?? "")));
  assert.equal(member.sent("/open").length, 1);
});

test("an authority's other server is tried before its slot goes on standby", async () => {
  const real = manifestOf(cluster);
  const member = lastMember++;
  const authorities = real.authorities.map((authority, i) => {
    const servers = [...authority.servers, ...authority.servers].with(member % 2, "gone:1");
    return i === 0 ? { ...authority, servers } : authority;
  });
  const drop = changeDelivery((notes) => notes.delete(1));
  const meddle: Meddler = (call, send) =>
    call.address === "gone:1" ? new Promise(() => {}) : drop(call, send);
  assert.deepEqual(await standbyOf(arrive(cluster, member, meddle, { ...real, authorities })), []);
});

test("three reports of silence put nobody on standby, and a note overrides any number", async (t) => {
  changeNotes(t, (j, note) => ({ ...note, silent: j > 4 ? [1, 2] : [2] }));
  const drop = changeDelivery((notes) => notes.delete(1));
  assert.deepEqual(await standbyOf(arrive(cluster, lastMember++, drop)), []);
});

test("reports of silence count in her first round only", async (t) => {
  changeNotes(t, (_, note) => ({ ...note, silent: [1] }));
  const drop = changeDelivery((notes) => notes.delete(1));
  assert.deepEqual(await standbyOf(arrive(cluster, lastMember++, drop)), [1]);
  let failures = 7;
  const failFirst: Meddler = async (call, send) =>
    call.path === "/ready" && failures-- > 0 ? NO_REPLY : drop(call, send);
  assert.deepEqual(await standbyOf(arrive(cluster, lastMember++, failFirst)), []);
});

test("no refusal that a sealer invents sends her away", async () => {
  const sealers = [1, 2, 3, 4, 5, 6, 7].map(addressOf);
  for (const status of [200, 403, 409, 410, 422]) {
    const invented: Reply = { ...NO_REPLY, status, body: u8(1) };
    const member = arrive(cluster, lastMember++, async (call, send) =>
      /^\/(ballots|members)/.test(call.path) && sealers.includes(call.address)
        ? invented
        : send(call),
    );
    await member.ready;
    assert.deepEqual(await standbyOf(member), [], String(status));
  }
});

test("a sealer that invents a queue holds a member who has cast for one turn only", async () => {
  let liar: string | undefined;
  const member = arrive(cluster, lastMember++, async (call, send) => {
    liar ??= call.address;
    const queued = call.address === liar && call.path === "/ready";
    return queued ? { ...NO_REPLY, status: 503, queued, hint: 5200 } : send(call);
  });
  assert.deepEqual(await standbyOf(member), []);
  const firstThree = member.sent("/ready").slice(0, 3);
  assert.ok(firstThree.some(({ address }) => address !== liar));
});

test("a sealer that adds a server with every reply restarts her only once", async () => {
  const manifest = manifestOf(cluster);
  const addServer: Meddler = (call, send) => {
    const own = manifest.authorities.find(({ counter }) => counter === call.address);
    if (call.path === "/ready" && own && own.servers.length < 50) own.servers.push(call.address);
    return send(call);
  };
  const member = arrive(cluster, lastMember++, addServer, manifest);
  assert.deepEqual(await standbyOf(member), []);
  const sealer = at(member.sent("/respond"), 0).address;
  assert.equal(member.sent("/ready").filter(({ address }) => address === sealer).length, 2);
});

test("a connection that died while she read is not waited out", async () => {
  let dead: string | undefined;
  // Nothing ever comes back, not even a time-out.
  const member = arrive(cluster, lastMember++, (call, send) =>
    call.address === dead ? new Promise(() => {}) : send(call),
  );
  member.client.review(ANSWERS);
  await eventually("her commit", async () => member.sent("/commit").length > 0);
  dead = at(member.sent("/commit"), 0).address;
  assert.deepEqual(await standbyOf(member), []);
  const pass = member.sent("/open").at(-1)?.body?.slice(16, 40);
  assert.ok(pass?.some(Boolean), "she shows the pass that would let her in after the deadline");
});

test("she does not ask authorities that the others know to be silent", async (t) => {
  const paused: NodeName[] = ["authority-5", "authority-6", "authority-7"];
  cluster.signal("SIGSTOP", ...paused);
  t.after(() => cluster.signal("SIGCONT", ...paused));
  const reports = new Map<number, string>();
  changeNotes(t, (j, note) => reports.set(j, String(note.silent)) && note);
  const silent = paused.map((name) => cluster.addresses.get(name));
  const skipSilent: Meddler = async (call, send) =>
    silent.includes(call.address) ? NO_REPLY : send(call);
  while (![1, 2, 3, 4].every((j) => reports.get(j) === "5,6,7")) {
    await standbyOf(arrive(cluster, lastMember++, skipSilent));
    await sleep(500);
  }
  const member = arrive(cluster, lastMember++, skipSilent);
  assert.deepEqual(await standbyOf(member), [5, 6, 7]);
  assert.deepEqual(
    member.sent("/mask").filter(({ address }) => silent.includes(address)),
    [],
  );
});
