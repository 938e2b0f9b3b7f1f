// Casting through the sealer: what the page sends, and what no sealer or minority can make it do.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Board } from "../src/client/board.ts";
import { NO_REPLY, type Reply } from "../src/client/network.ts";
import { ReplyJudge } from "../src/client/reply-judge.ts";
import { SessionSteps } from "../src/client/session-steps.ts";
import {
  at,
  type Bytes,
  concat,
  header,
  Reader,
  Tag,
  u8,
  u32,
  u64,
} from "../src/protocol/bytes.ts";
import { FRESH } from "../src/protocol/fresh-slot.ts";
import { decodeScalar, encodeScalars, Point, randomScalar, sign } from "../src/protocol/group.ts";
import { encodeTicket, readGreeting } from "../src/protocol/line.ts";
import { UnwrapKey } from "../src/protocol/relay.ts";
import { answer, cast, press, untilChecked } from "./support/browser.ts";
import type { NodeName } from "./support/cluster.ts";
import { type Meddler, manifestOf } from "./support/member.ts";
import { eventually, quorate } from "./support/programs.ts";
import {
  ALL,
  ANSWERS,
  absentFor,
  flipped,
  others,
  relayElection,
  wantedIn,
} from "./support/relay.ts";
import { FRAME_BYTES } from "./support/sealer.ts";
import { deviceOnSlowLink, type Hear, type Sent, twinOnSlowLink } from "./support/slow-link.ts";
import { firstUndisturbed, leftOut } from "./support/undisturbed.ts";

const {
  cluster,
  browser,
  addressOf,
  newMember,
  comes,
  castUndisturbed,
  changeNotes,
  changeDelivery,
} = relayElection();

type Member = ReturnType<typeof comes>;

/**
 * Casts, and gives the authorities that she chose to go without: those that her last open did not
 * want. A note that is merely late goes into escrow too, and that is not her doing.
 */
async function unwantedBy(member: Member): Promise<number[]> {
  const absent = await absentFor(member);
  const wanted = wantedIn(member.sent("/open").at(-1) ?? assert.fail("she sent no open"));
  return absent.filter((j) => !wanted.includes(j));
}

/** Up to her post. After that, her audit or a word that the board is late may take her elsewhere. */
function assertOneConnection(requests: Sent[]): void {
  const posted = requests.findIndex(({ path }) => path === "/ballots");
  const own = requests.filter(({ host }, i) => i <= posted || host === at(requests, 0).host);
  const connections = new Set(own.map(({ connection }) => connection));
  assert.ok(connections.size === 1 && !connections.has(undefined), JSON.stringify(requests));
}

const withWholeAnswers = <T>(visit: (hear: Hear) => Promise<T>) =>
  firstUndisturbed((disturb) =>
    visit((path, reply) => disturb(leftOut(manifestOf(cluster), path, reply, ALL))),
  );

const newCode = () => at(cluster.codes, newMember());

test("the page sends what a drill's voter at home sends, on one connection", async () => {
  const twin = withWholeAnswers((hear) => twinOnSlowLink(cluster.election, newCode(), hear));
  const { log, requests } = await withWholeAnswers(async (hear) => {
    const log: string[] = [];
    const requests: Sent[] = [];
    const page = await deviceOnSlowLink(browser(), hear, (sent) => {
      requests.push(sent);
      log.push(`${sent.method} ${sent.host} ${sent.path} ${sent.size}`);
    });
    // She acts only when the page has done all that it can, as the twin does.
    await page.goto(`${cluster.site}#${newCode()}`);
    await untilChecked(page);
    for (const yes of [true, false]) {
      if (!yes) await press(page, "Change my answers");
      log.push("review");
      await Promise.all([page.waitForResponse("**/respond"), answer(page, () => yes)]);
    }
    log.push("cast");
    await cast(page);
    log.push("Receipt");
    return { log, requests };
  });

  // Her sealer is random. Once she has posted, a late board or her audit takes her to other nodes.
  const plain = (lines: string[]) => {
    const sealer = at(at(lines, 0).split(" "), 1);
    const posted = lines.findIndex((line) => line.includes("/ballots"));
    const own = lines.filter(
      (line, i) => i <= posted || line.includes(sealer) || !line.includes("/"),
    );
    return own.map((line) => line.replace(sealer, "sealer").replace(/hello\/\d+/, "hello/I"));
  };
  const review = ["review", ...["open", "commit", "respond"].map((s) => `POST sealer /ahead/${s}`)];
  assert.deepEqual(plain(log), plain(await twin));
  assert.deepEqual(
    plain(log).map((line) => line.replace(/ \d+$/, "")),
    [
      "GET sealer /hello/I/look-up",
      ...review,
      ...review,
      ...["cast", "POST sealer /ballots", "Receipt"],
    ],
  );
  assertOneConnection(requests);
});

test("a member who types her code uses the connection that told her the hours", async () => {
  const requests = await withWholeAnswers(async (hear) => {
    const requests: Sent[] = [];
    const page = await deviceOnSlowLink(browser(), hear, (sent) => requests.push(sent));
    await Promise.all([page.waitForResponse("**/hello/0"), page.goto(cluster.site)]);
    await page.getByLabel("Voting code").fill(newCode());
    await press(page, "Continue");
    await untilChecked(page);
    await answer(page, () => true);
    await cast(page);
    return requests;
  });
  assertOneConnection(requests);
});

test("she casts while three authorities and the first replica asked lie", async (t) => {
  const liars = [2, 4, 6];
  // Each liar changes one bit in a scalar: of its mask, and as a sealer of its response.
  changeNotes(t, (j, note) =>
    liars.includes(j) ? { ...note, maskReply: flipped(note.maskReply, 18) } : note,
  );
  let refusals = 2;
  const member = comes(async (call, send) => {
    if (call.path === "/ballots" && refusals-- > 0) return { ...NO_REPLY, status: 422 };
    const reply = await send(call);
    const lies = call.path === "/respond" && liars.map(addressOf).includes(call.address);
    return lies ? { ...reply, body: flipped(reply.body, 2) } : reply;
  });
  assert.deepEqual(await absentFor(member), liars);
});

test("a sealer that spoils its response is left for another, and blames nobody else", async () => {
  let lies = 3;
  const member = comes(async (call, send) => {
    const reply = await send(call);
    return call.path === "/respond" && lies-- > 0
      ? { ...reply, body: flipped(reply.body, 2) }
      : reply;
  });
  assert.deepEqual(await unwantedBy(member), []);
  assert.equal(new Set(member.sent("/respond").map(({ address }) => address)).size, 4);
});

test("no refusal that a sealer invents sends her away", async () => {
  const sealers = ALL.map(addressOf);
  const visits = [200, 403, 409, 410, 422].map(async (status) => {
    const invented: Reply = { ...NO_REPLY, status, body: u8(1) };
    let hellos = 0;
    const member = comes(async (call, send) => {
      const lies = call.path.startsWith("/hello") ? hellos++ === 0 : call.path === "/ballots";
      return lies && sealers.includes(call.address) ? invented : send(call);
    });
    await member.ready;
    assert.deepEqual(await unwantedBy(member), [], String(status));
  });
  await Promise.all(visits);
});

test("a sealer that acks her open again and again does not hold her", async (t) => {
  let liar: string | undefined;
  const member = comes(async (call, send) => {
    liar ??= call.address;
    if (call.address !== liar || call.path !== "/open") return send(call);
    const beats = setInterval(() => call.onBeat?.(u8(0)), 100);
    t.after(() => clearInterval(beats));
    return new Promise(() => {});
  });
  assert.deepEqual(await unwantedBy(member), []);
  assert.ok(at(member.sent("/open"), 0).signal?.aborted, "she gives up her place there");
});

test("a ticket that is not hers, or is dated at the deadline, makes her get another", async () => {
  for (const postDated of [false, true]) {
    const [manifest, member] = [manifestOf(cluster), newMember()];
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
    const visit = comes(greetFalsely, member, manifest);
    assert.deepEqual(await unwantedBy(visit), []);
    assert.equal(new Set(visit.sent("/hello").map(({ address }) => address)).size, 2);
    assert.notDeepEqual(at(visit.sent("/open"), 0).body?.slice(-64 - 73, -64), lie);
  }
});

test("a sealer that adds a server with every greeting does not restart her", {
  timeout: 60_000,
}, async () => {
  const manifest = manifestOf(cluster);
  const addServer: Meddler = (call, send) => {
    const own = manifest.authorities.find(({ counter }) => counter === call.address);
    if (call.path.startsWith("/hello") && own && own.servers.length < 50)
      own.servers.push(call.address);
    return send(call);
  };
  const member = comes(addServer, 179, manifest);
  assert.deepEqual(await unwantedBy(member), []);
  const sealer = at(member.sent("/respond"), 0).address;
  assert.equal(member.sent("/hello").filter(({ address }) => address === sealer).length, 1);
});

test("a connection that died during her review is not waited out", async () => {
  let dead: string | undefined;
  // Nothing ever comes back, not even a time-out.
  const member = comes((call, send) => {
    if (call.path.endsWith("/respond")) dead ??= call.address;
    return call.address === dead ? new Promise(() => {}) : send(call);
  });
  await member.ready;
  member.client.review(ANSWERS);
  await eventually("her respond", async () => dead !== undefined);
  assert.deepEqual(await unwantedBy(member), []);
  const tickets = member.sent("/open").map(({ body }) => String(body?.slice(-64 - 73, -64)));
  assert.ok(tickets.length > 1 && new Set(tickets).size === 1, "she shows her first ticket again");
});

test("three notes that are dropped, swapped or spoiled come through a helper", async (t) => {
  // A busy machine can make an authority late, and that one may go into escrow.
  const late = new Set<number>();
  changeNotes(t, (_, note) => {
    for (const j of note.silent) late.add(j);
    return note;
  });
  const tamper = changeDelivery((notes, sealer) => {
    for (const j of ALL) if (!notes.has(j)) late.add(j);
    // She can do without only three.
    const came = others(sealer, 6).filter((j) => notes.has(j));
    const [a = 0, b = 0, c = 0] = came.slice(3);
    const [second, third] = [notes.get(b), notes.get(c)];
    notes.delete(a);
    if (second) notes.set(b, third ?? flipped(second, 0));
    if (second && third) notes.set(c, second);
  });
  const member = comes(tamper);
  const absent = await absentFor(member);
  assert.deepEqual(
    absent.filter((j) => !late.has(j)),
    [],
  );
  assert.equal(member.sent("/open").length, 1);
  assert.ok(absent.length === 3 || member.sent("/mask").length > 0);
});

test("notes that one sealer spoils are held against nobody at the next", async () => {
  let liar: number | undefined;
  const member = comes(
    changeDelivery((notes, sealer) => {
      liar ??= sealer;
      if (sealer !== liar) return;
      for (const [j, note] of notes) if (j !== sealer) notes.set(j, flipped(note, 0));
    }),
  );
  assert.deepEqual(await unwantedBy(member), []);
  assert.notEqual(member.sent("/commit")[0]?.address, addressOf(liar ?? 0));
});

test("two liars whose errors cancel are both named after one commit", async (t) => {
  let sealer = 0;
  const bothCame = changeDelivery((notes, from) => {
    sealer = from;
    // If a liar's note is late, she gets none at all, and goes on to another sealer.
    if (commits() === 0 && !others(from, 2).every((j) => notes.has(j))) notes.clear();
  });
  changeNotes(t, (j, { silent, maskReply }) => {
    const error = [5n, -5n][others(sealer, 2).indexOf(j)] ?? 0n;
    const mask = encodeScalars(decodeScalar(maskReply.slice(18, 50)) + error);
    return { silent, maskReply: concat(maskReply.slice(0, 18), mask, maskReply.slice(50)) };
  });
  const member = comes(bothCame);
  const commits = (): number => member.sent("/commit").length;
  assert.deepEqual(await unwantedBy(member), others(sealer, 2));
  assert.equal(commits(), 2);
});

/** No two opens share F or ek, and no two commits share a session, a serial or a veil. */
function assertMasksServedOnce(member: Member, commits: number): void {
  const bodies = (step: string) => member.sent(step).map(({ body }) => new Reader(body ?? u8(0)));
  const keys = bodies("/open").flatMap((input) => {
    input.raw(FRAME_BYTES);
    input.raw(input.u8() + 1);
    return [input.bytes32(), input.raw(1184)];
  });
  const drawn = bodies("/commit").flatMap((input) => {
    const session = input.raw(FRAME_BYTES).slice(-32);
    const serials = ALL.flatMap(() => (input.u8() === FRESH ? [input.raw(48).slice(0, 16)] : []));
    return [session, ...serials, input.bytes32()];
  });
  assert.ok(member.sent("/commit").length >= commits);
  for (const all of [keys, drawn]) assert.equal(new Set(all.map(String)).size, all.length);
}

test("masks serve one commit: through a spare session, changed answers, a time-out and a 404", async (t) => {
  const spares = t.mock.method(SessionSteps.prototype, "warmUp");
  const fates = [undefined, NO_REPLY, { ...NO_REPLY, status: 404 }];
  let sealed = false;
  // The sealer gets every commit, whatever she then hears.
  const member = comes(async (call, send) => {
    const reply = await send(call);
    sealed ||= call.path.endsWith("/respond");
    return (call.path.endsWith("/commit") && fates.shift()) || reply;
  });
  await member.ready;
  await eventually("her spare session", async () => spares.mock.callCount() > 0);
  member.client.review(ANSWERS.map((answer) => !answer));
  await eventually("her first seal", async () => sealed);
  await absentFor(member);
  assertMasksServedOnce(member, 4);
});

test("a replayed delivery does not open, and gets no commit", async (t) => {
  const unwrap = t.mock.method(UnwrapKey.prototype, "unwrap");
  let first: Reply | undefined;
  let [sealed, replayedAt] = [false, -1];
  const member = comes(async (call, send) => {
    if (call.path.includes("/open") && first && replayedAt < 0) {
      replayedAt = unwrap.mock.callCount();
      return first;
    }
    const reply = await send(call);
    if (call.path.includes("/open")) first ??= reply;
    sealed ||= call.path.endsWith("/respond");
    return reply;
  });
  member.client.review(ANSWERS.map((answer) => !answer));
  await eventually("her first seal", async () => sealed);
  await absentFor(member);
  const again = unwrap.mock.calls.slice(replayedAt, 2 * replayedAt).map(({ result }) => result);
  assert.ok(again.length >= 4 && again.every((note) => note === undefined));
  assertMasksServedOnce(member, 2);
});

test("she asks no helper, and opens once, while three authorities are paused", async (t) => {
  const paused: NodeName[] = ["authority-5", "authority-6", "authority-7"];
  cluster.signal("SIGSTOP", ...paused);
  t.after(() => cluster.signal("SIGCONT", ...paused));
  for (const j of [1, 2, 3, 4]) {
    const named = async () => (await cluster.line(`authority-${j}` as NodeName)).silent;
    await eventually("they are found silent", async () => String(await named()) === "5,6,7");
  }
  const silent = paused.map((name) => cluster.addresses.get(name));
  const refuses: Meddler = async (call, send) =>
    silent.includes(call.address) ? NO_REPLY : send(call);
  assert.deepEqual(await castUndisturbed(() => refuses, [5, 6, 7]), {
    absent: [5, 6, 7],
    opens: 1,
    helpers: 0,
  });
});

// It closes the election, so it comes last.
test("her sealer proves that her post was too late, with f + 1 replicas' signatures", async (t) => {
  const member = newMember();
  let proof = NO_REPLY;
  let closing: Promise<string> | undefined;
  const late = comes(async (call, send) => {
    if (call.path !== "/ballots") return send(call);
    // She would try replicas during the close. They stay silent, so only the proof can end it.
    if (!ALL.map(addressOf).includes(call.address)) return new Promise(() => {});
    const beats = setInterval(() => call.onBeat?.(u8(0)), 100);
    t.after(() => clearInterval(beats));
    // If the close is slow, she posts to another authority meanwhile.
    closing ??= quorate("close", ...cluster.asOperator("officer"), "--yes", "--now");
    await closing;
    const reply = await send(call);
    if (reply !== NO_REPLY) proof = reply;
    return reply;
  }, member);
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
