// Casting through the sealer: what the page sends, and what no sealer or minority can make it do.
import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import type { Browser } from "playwright-core";
import { Board } from "../src/client/board.ts";
import { NO_REPLY, type Reply } from "../src/client/network.ts";
import { ReplyJudge } from "../src/client/reply-judge.ts";
import { at, type Bytes, concat, header, Tag, u8, u16, u32, u64 } from "../src/protocol/bytes.ts";
import { Point, randomScalar, sign } from "../src/protocol/group.ts";
import { encodeTicket, readGreeting } from "../src/protocol/line.ts";
import { readNote, readOpened, UnwrapKey } from "../src/protocol/relay.ts";
import { onStandby } from "./support/ballots.ts";
import { answer, cast, launch, newDevice, press } from "./support/browser.ts";
import { Cluster, type NodeName } from "./support/cluster.ts";
import { arrive, type Meddler, manifestOf } from "./support/member.ts";
import { eventually, java, quorate, ROOT } from "./support/programs.ts";

const ANSWERS = [true, false];
const ALL = [1, 2, 3, 4, 5, 6, 7];

/** In milliseconds. On so slow a link no reply is overdue just because this machine is busy. */
const ROUND_TRIP = 700;
const SLOW_LINK = {
  offline: false,
  downloadThroughput: -1,
  uploadThroughput: -1,
  latency: ROUND_TRIP,
};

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

type Note = ReturnType<typeof readNote>;

/** Has authorities say something else inside their wrapping. */
function changeNotes(t: TestContext, change: (j: number, note: Note) => Note): void {
  const honest = UnwrapKey.prototype.unwrap;
  t.mock.method(
    UnwrapKey.prototype,
    "unwrap",
    function (this: UnwrapKey, name: Bytes, j: number, wrapped: Bytes) {
      const note = honest.call(this, name, j, wrapped);
      if (note === undefined) return undefined;
      const { silent, maskReply } = change(j, readNote(manifestOf(cluster), note));
      return concat(u8(silent.length), Uint8Array.from(silent), maskReply);
    },
  );
}

/** Has every sealer tamper with the notes in its reply to an open. */
function changeDelivery(change: (notes: Map<number, Bytes>, sealer: number) => void): Meddler {
  const blob = (bytes: Bytes) => concat(u16(bytes.length), bytes);
  return async (call, send) => {
    const reply = await send(call);
    if (!call.path.endsWith("/open") || reply.status !== 200) return reply;
    const { openReply, delivery } = readOpened(manifestOf(cluster), reply.body) ?? assert.fail();
    change(delivery.notes, ALL.findIndex((j) => addressOf(j) === call.address) + 1);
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
  // The twin takes no time to read, so neither asks for the hours again.
  await page.clock.setFixedTime(Date.now());
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Network.enable");
  await devtools.send("Network.emulateNetworkConditions", SLOW_LINK);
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
  const greeted = page.waitForResponse("**/hello/*/look-up");
  await page.goto(`${cluster.site}#${at(cluster.codes, lastMember++)}`);
  await greeted;
  for (const yes of [true, false]) {
    if (!yes) await press(page, "Change my answers");
    log.push("review");
    await Promise.all([page.waitForResponse("**/respond"), answer(page, () => yes)]);
  }
  log.push("cast");
  await cast(page);
  log.push("Receipt");

  // Her sealer is random, and one member in 32 also asks a replica for its head.
  const plain = (lines: string[]) => {
    const sealer = at(at(lines, 0).split(" "), 1);
    const own = lines.filter((line) => !line.includes("/checkpoint"));
    return own.map((line) => line.replace(sealer, "sealer").replace(/hello\/\d+/, "hello/I"));
  };
  const review = ["review", ...["open", "commit", "respond"].map((s) => `POST sealer /ahead/${s}`)];
  assert.deepEqual(plain(log), plain((await twin).trim().split("\n")));
  assert.deepEqual(
    plain(log).map((line) => line.replace(/ \d+$/, "")),
    [
      "GET sealer /hello/I/look-up",
      ...review,
      ...review,
      ...["cast", "POST sealer /ballots", "Receipt"],
    ],
  );
  assert.equal(connections.size, 1, JSON.stringify([...connections]));
});

test("a member who types her code uses the connection that told her the hours", async () => {
  const page = await newDevice(browser);
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Network.enable");
  await devtools.send("Network.emulateNetworkConditions", SLOW_LINK);
  const connections = new Set<number>();
  devtools.on("Network.responseReceived", ({ response: { url, connectionId } }) => {
    if (url.startsWith("https:") && !url.endsWith("/checkpoint")) connections.add(connectionId);
  });
  await Promise.all([page.waitForResponse("**/hello/0"), page.goto(cluster.site)]);
  await page.getByLabel("Voting code").fill(at(cluster.codes, lastMember++));
  await press(page, "Continue");
  await answer(page, () => true);
  await cast(page);
  assert.equal(connections.size, 1);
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

/** The first `count` authorities other than her sealer. */
const others = (sealer: number, count: number) => ALL.filter((j) => j !== sealer).slice(0, count);

test("notes that a sealer drops, swaps or spoils are fetched by one helper, in the same session", async () => {
  const tamper = changeDelivery((notes, sealer) => {
    const [a = 0, b = 0, c = 0, d = 0] = others(sealer, 4);
    const [second = u8(0), third = u8(0), fourth = u8(0)] = [b, c, d].map((j) => notes.get(j));
    notes.delete(a);
    notes.set(b, third).set(c, second).set(d, flipped(fourth, 0));
  });
  const member = arrive(cluster, lastMember++, tamper);
  assert.deepEqual(await standbyOf(member), []);
  assert.deepEqual([member.sent("/open").length, member.sent("/mask").length], [1, 1]);
});

test("helpers that are silent or fail put nobody on standby", async () => {
  const drop = changeDelivery((notes, sealer) => notes.delete(at(others(sealer, 1), 0)));
  const failures = [new Promise<Reply>(() => {}), NO_REPLY, { ...NO_REPLY, status: 200 }];
  const member = arrive(
    cluster,
    lastMember++,
    async (call, send) => (call.path === "/mask" && failures.shift()) || drop(call, send),
  );
  assert.deepEqual(await standbyOf(member), []);
  assert.deepEqual([member.sent("/open").length, member.sent("/mask").length], [1, 4]);
});

/** Sealers leave out the note of authority 1, which is not her sealer. */
const withoutFirst = (): Meddler => {
  const drop = changeDelivery((notes) => notes.delete(1));
  return async (call, send) => (call.address === addressOf(1) ? NO_REPLY : drop(call, send));
};

test("three reports of silence put nobody on standby, and a note overrides any number", async (t) => {
  let sealer: string | undefined;
  // Her sealer's answer is a report too.
  const reports = (j: number) =>
    ALL.filter((other) => other > 1 && addressOf(other) !== sealer)
      .slice(0, 2)
      .includes(j);
  changeNotes(t, (j, note) => ({ ...note, silent: reports(j) ? [1, 2] : [2] }));
  const member = arrive(cluster, lastMember++, (call, send) => {
    if (call.path === "/open") sealer = call.address;
    return withoutFirst()(call, send);
  });
  assert.deepEqual(await standbyOf(member), []);
});

test("with four reports she opens again, so that her standby slots are fixed before any mask", async (t) => {
  changeNotes(t, (_, note) => ({ ...note, silent: [1] }));
  const member = arrive(cluster, lastMember++, withoutFirst());
  assert.deepEqual(await standbyOf(member), [1]);
  assert.deepEqual([member.sent("/open").length, member.sent("/mask").length], [2, 0]);
});

test("no refusal that a sealer invents sends her away", async () => {
  const sealers = ALL.map(addressOf);
  const visits = [200, 403, 409, 410, 422].map(async (status) => {
    const invented: Reply = { ...NO_REPLY, status, body: u8(1) };
    let hellos = 0;
    const member = arrive(cluster, lastMember++, async (call, send) => {
      const lies = call.path.startsWith("/hello") ? hellos++ === 0 : call.path === "/ballots";
      return lies && sealers.includes(call.address) ? invented : send(call);
    });
    await member.ready;
    assert.deepEqual(await standbyOf(member), [], String(status));
  });
  await Promise.all(visits);
});

test("a sealer that invents a line holds her only until its quote is broken", async (t) => {
  let liar: string | undefined;
  const member = arrive(cluster, lastMember++, async (call, send) => {
    liar ??= call.address;
    if (call.address !== liar || call.path !== "/open") return send(call);
    const beats = setInterval(() => call.onBeat?.(concat(u8(1), u8(1), u32(100), u32(0))), 100);
    t.after(() => clearInterval(beats));
    return new Promise(() => {});
  });
  assert.deepEqual(await standbyOf(member), []);
  assert.ok(at(member.sent("/open"), 0).signal?.aborted, "she gives up her place there");
});

test("a ticket that is not hers, or is dated at the deadline, makes her get another", async () => {
  for (const postDated of [false, true]) {
    const [manifest, member] = [manifestOf(cluster), lastMember++];
    const secret = randomScalar();
    const key = { secret, publicKey: Point.BASE.multiply(secret).toBytes() };
    let lie: Bytes | undefined;
    let restore = () => {};
    const greetFalsely: Meddler = async (call, send) => {
      restore();
      const reply = await send(call);
      if (lie || !call.path.startsWith("/hello")) return reply;
      const { ticket } = readGreeting(manifest, reply.body);
      const time = postDated ? manifest.closes : ticket.time;
      const signature = sign(key, "ticket", concat(manifest.id, u32(member), u64(time)));
      lie = encodeTicket({ ...ticket, time, signature: [...signature] });
      if (postDated) {
        // The liar's key is the test's, until she sends her next request.
        const liar = at(manifest.authorities, ticket.authority - 1);
        const { signingKey } = liar;
        Object.assign(liar, { signingKey: key.publicKey });
        restore = () => Object.assign(liar, { signingKey });
      }
      return { ...reply, body: concat(header(Tag.greeting), lie, u8(0)) };
    };
    const visit = arrive(cluster, member, greetFalsely, manifest);
    assert.deepEqual(await standbyOf(visit), []);
    assert.equal(new Set(visit.sent("/hello").map(({ address }) => address)).size, 2);
    assert.notDeepEqual(at(visit.sent("/open"), 0).body?.slice(-64 - 73, -64), lie);
  }
});

test("a sealer that adds a server with every greeting restarts her only once", {
  timeout: 60_000,
}, async () => {
  const manifest = manifestOf(cluster);
  const addServer: Meddler = (call, send) => {
    const own = manifest.authorities.find(({ counter }) => counter === call.address);
    if (call.path.startsWith("/hello") && own && own.servers.length < 50)
      own.servers.push(call.address);
    return send(call);
  };
  // Her server is another one among 2, 3, 4, 5 and 6.
  const member = arrive(cluster, 179, addServer, manifest);
  assert.deepEqual(await standbyOf(member), []);
  const sealer = at(member.sent("/respond"), 0).address;
  assert.equal(member.sent("/hello").filter(({ address }) => address === sealer).length, 2);
});

test("a connection that died during her review is not waited out", async () => {
  let dead: string | undefined;
  // Nothing ever comes back, not even a time-out.
  const member = arrive(cluster, lastMember++, (call, send) => {
    if (call.path.endsWith("/respond")) dead ??= call.address;
    return call.address === dead ? new Promise(() => {}) : send(call);
  });
  member.client.review(ANSWERS);
  await eventually("her respond", async () => dead !== undefined);
  assert.deepEqual(await standbyOf(member), []);
  const tickets = member.sent("/open").map(({ body }) => String(body?.slice(-64 - 73, -64)));
  assert.ok(tickets.length > 1 && new Set(tickets).size === 1, "she shows her first ticket again");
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
  }
  const member = arrive(cluster, lastMember++, skipSilent);
  assert.deepEqual(await standbyOf(member), [5, 6, 7]);
  assert.deepEqual([member.sent("/open").length, member.sent("/mask").length], [1, 0]);
});

// It closes the election, so it comes last.
test("her sealer proves that her post was too late, with f + 1 replicas' signatures", async () => {
  const member = lastMember++;
  let proof = NO_REPLY;
  const late = arrive(cluster, member, async (call, send) => {
    if (call.path !== "/ballots") return send(call);
    // She would try replicas during the close. They stay silent, so only the proof can end it.
    if (!ALL.map(addressOf).includes(call.address)) return new Promise(() => {});
    const beats = setInterval(() => call.onBeat?.(concat(u8(0), u8(0), u32(0))), 100);
    await quorate("close", ...cluster.asOperator("officer"), "--yes");
    proof = await send(call).finally(() => clearInterval(beats));
    return proof;
  });
  assert.equal((await late.cast(ANSWERS)).kind, "closed");

  const board = new Board(manifestOf(cluster), () => assert.fail());
  const judge = (whose: number, body: Bytes) =>
    new ReplyJudge(board, whose).judge("post", { ...proof, body }).kind;
  const [count, first] = [at(proof.body, 2), proof.body.slice(3, 68)];
  assert.equal(judge(member, proof.body), "settled");
  assert.equal(judge(member + 1, proof.body), "failed");
  assert.equal(judge(member, flipped(proof.body, 10)), "failed");
  const start = (signers: number) => concat(header(Tag.notCast), u8(signers));
  assert.equal(judge(member, concat(start(count - 1), proof.body.slice(68))), "failed");
  assert.equal(judge(member, concat(start(count), first, first, proof.body.slice(133))), "failed");
});
