// What the page's member sends, when and under which name, by a played clock and among played nodes.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Board } from "../src/client/board.ts";
import { type Delay, Delays } from "../src/client/delays.ts";
import { Entrances } from "../src/client/entrances.ts";
import { MemberPage } from "../src/client/member-page.ts";
import { MemberRequests } from "../src/client/member-requests.ts";
import { type Call, MIRROR, type Network, NO_REPLY, type Reply } from "../src/client/network.ts";
import { ReplyJudge } from "../src/client/reply-judge.ts";
import { type ClientParts, TaskRunner } from "../src/client/task-runner.ts";
import { now } from "../src/client/timing.ts";
import { PostTask } from "../src/client/visit/post-task.ts";
import { server } from "../src/client/visit/try.ts";
import { at, times, u8 } from "../src/protocol/bytes.ts";
import type { Light } from "../src/protocol/lights/light.ts";
import { readManifest } from "../src/protocol/manifest.ts";
import { ROOT } from "./support/programs.ts";

const vectors = JSON.parse(readFileSync(`${ROOT}testdata/vectors/lights/vectors.json`, "utf8"));
const bytes = Uint8Array.from(Buffer.from(vectors.manifest, "hex"));
const real = readManifest(bytes, createHash("sha256").update(bytes).digest("hex"));
const authorities = real.authorities.map((one, i) => ({ ...one, servers: [`a${i + 1}:443`] }));
const manifest = { ...real, authorities };
const SERVERS = manifest.authorities.map(({ servers }) => at(servers, 0));
const SEALER = at(SERVERS, 0);
const BALLOT = u8(7);
const OK: Reply = { ...NO_REPLY, status: 200 };
const STEP = 10;

const silence = ({ signal }: Call) =>
  new Promise<Reply>((give) => signal?.addEventListener("abort", () => give(NO_REPLY)));

/** Takes over the clock. `nodes` gets each call but those to the site, which has no lights to read. */
function played(t: TestContext, nodes: Network = silence) {
  let time = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => time);
  t.mock.method(Date, "now", () => manifest.opens + time);
  const calls: (Call & { time: number })[] = [];
  const network: Network = async (call) => {
    if (call.address === MIRROR) return { ...NO_REPLY, status: 404 };
    calls.push({ ...call, time });
    return nodes(call);
  };
  const [board, entrances] = [new Board(manifest, network), new Entrances(network)];
  const parts: ClientParts = { board, entrances, roundTrip: 60, running: new Set() };
  const page = new MemberPage(manifest);
  return {
    calls,
    board,
    entrances,
    page,
    async pass(ms: number) {
      await settle();
      for (const end = time + ms; time < end; await settle()) {
        time += STEP;
        t.mock.timers.tick(STEP);
      }
    },
    showLights(figures: Partial<Light>) {
      const idle = {
        server: 1,
        time: now(),
        line: 0,
        behind: 0,
        board: 0,
        silent: [],
        deadline: 0,
      };
      const flags = { closed: false, quiet: false, castName: false };
      const lights = times(7, (i) => ({ authority: i + 1, ...idle, ...flags, ...figures }));
      page.lights.take({ lights, signed: () => lights }, now());
    },
    post() {
      const posting = { ballotBytes: BALLOT.length, sealer: server(1, 0) };
      const requests = new MemberRequests(new ReplyJudge(board, 0, BALLOT));
      const runner = new TaskRunner(parts, page, requests, {}, (outside) => {
        return new PostTask(outside, page.kept, page.lights, posting);
      });
      t.after(() => runner.stop());
      return runner;
    },
  };
}

/** Times may be late by the played clock's step. */
const near = (time: number, due: number) => time >= due && time <= due + 2 * STEP;

test("her sealer is silent at her post, so she greets the rest of t, and posts to the one that answers", async (t) => {
  const { calls, pass, post } = played(t, async (call) =>
    calls.length === 4 && call.path === "/hello/0" ? OK : silence(call),
  );
  post();
  await pass(200);
  assert.equal(manifest.threshold, 4);
  assert.deepEqual(
    calls.map(({ path }) => path),
    ["/ballots", "/hello/0", "/hello/0", "/hello/0", "/ballots"],
  );
  const [first, ...later] = calls;
  assert.deepEqual([first?.address, first?.time], [SEALER, 0]);
  assert.ok(later.every(({ time, address }) => near(time, 160) && SERVERS.includes(address)));
  assert.equal(new Set(calls.map(({ address }) => address)).size, 4);
  assert.deepEqual([at(calls, 4).address, at(calls, 4).body], [at(calls, 3).address, BALLOT]);
});

test("a sealer that acks her post keeps her for a receipt's time, and its post runs on", async (t) => {
  const { calls, pass, post } = played(t, (call) => {
    queueMicrotask(() => call.onBeat?.(u8(0)));
    for (const time of [250, 500, 750, 1000]) setTimeout(() => call.onBeat?.(u8(0)), time);
    return silence(call);
  });
  post();
  await pass(1190);
  assert.equal(calls.length, 1);
  await pass(50);
  assert.equal(calls.length, 2);
  assert.equal(at(calls, 0).signal?.aborted, false);
});

test("a sealer that misses its next ack is silent, so she greets three others", async (t) => {
  const { calls, pass, post } = played(t, (call) => {
    if (call.address === SEALER) queueMicrotask(() => call.onBeat?.(u8(0)));
    return silence(call);
  });
  post();
  await pass(400);
  assert.equal(calls.length, 1);
  await pass(100);
  assert.equal(calls.length, 4);
});

test("an ack that says that the board is missing sends her on at once", async (t) => {
  const { calls, pass, post } = played(t, (call) => {
    if (call.address === SEALER) setTimeout(() => call.onBeat?.(u8(2)), 20);
    return silence(call);
  });
  post();
  await pass(30);
  assert.ok(calls.length > 1);
});

test("coming back to the tab costs her no place in a line, and coming back online does", async (t) => {
  const { calls, pass, post, showLights } = played(t);
  showLights({ line: 5000 });
  const runner = post();
  await pass(1000);
  runner.tryNow(false);
  await pass(1000);
  assert.deepEqual([calls.length, at(calls, 0).signal?.aborted], [1, false]);
  runner.tryNow(true);
  await pass(STEP);
  assert.deepEqual([calls.length, at(calls, 0).signal?.aborted], [2, true]);
});

for (const castName of [true, false]) {
  test(`lights ${castName ? "with" : "without"} a name for Cast decide the name of her posts`, async (t) => {
    const { calls, pass, post, showLights } = played(t);
    showLights({ castName });
    post();
    await pass(200);
    assert.deepEqual(
      calls.map(({ byCastName }) => byCastName),
      times(4, () => castName),
    );
  });
}

const names = (calls: Call[]) => calls.map(({ byCastName }) => (byCastName ? "cast" : "plain"));
const CALL = { address: SEALER, path: "/ballots", timeout: 1000 };

test("she stays with the name on which a server has answered, until that connection must be gone", async (t) => {
  const { calls, entrances } = played(t, async () => OK);
  for (const way of ["in-line", "connected", "first", "connected", "in-line"] as const) {
    await entrances.send(CALL, way, () => true);
  }
  t.mock.method(Date, "now", () => manifest.opens + 180_000);
  await entrances.send(CALL, "connected", () => true);
  assert.deepEqual(names(calls), ["plain", "plain", "cast", "cast", "plain", "cast"]);
});

test("a name for Cast that fails gives way to the plain one at once, and for good", async (t) => {
  const { calls, entrances } = played(t, async ({ byCastName }) => (byCastName ? NO_REPLY : OK));
  assert.equal(await entrances.send(CALL, "first", () => true), OK);
  await entrances.send(CALL, "first", () => true);
  assert.deepEqual(names(calls), ["cast", "plain", "plain"]);
});

test("so does one that hangs, at her next try there", async (t) => {
  const { calls, entrances } = played(t, async (call) => (call.byCastName ? silence(call) : OK));
  const own = new AbortController();
  const left = entrances.send({ ...CALL, signal: own.signal }, "first", () => true);
  own.abort();
  await left;
  await entrances.send(CALL, "first", () => true);
  assert.deepEqual(names(calls), ["cast", "plain"]);
});

function watchDelays(t: TestContext) {
  const world = played(t);
  const told: [Delay | undefined, number | undefined][] = [];
  const delays = new Delays(world.board, world.page, (delay, line) => {
    told.push([delay, line?.seconds]);
  });
  return { ...world, told, delays };
}

test("she is told of a line that is worth reading of, and of no wait that has run out", async (t) => {
  const { told, delays, pass } = watchDelays(t);
  delays.delayed("IN_LINE", 1500);
  assert.deepEqual(told, []);
  delays.delayed("IN_LINE", 42_000);
  await pass(9000);
  delays.delayed("IN_LINE", 0);
  await pass(1000);
  delays.delayed("IN_LINE", 0);
  assert.deepEqual(told, [
    ["busy", 42],
    ["busy", 0],
    ["busy", undefined],
  ]);
});

test("a held handshake is not called silence while the lights prove a line, unless it outlasts two", async (t) => {
  const { told, delays, pass, showLights } = watchDelays(t);
  const crowdFor = async (seconds: number) => {
    for (let second = 0; second < seconds; second++) {
      showLights({ line: 20_000 });
      await pass(1000);
    }
  };
  times(5, () => delays.sent());
  await crowdFor(63);
  assert.deepEqual(told, []);
  await crowdFor(2);
  assert.deepEqual(told, [["unreachable", undefined]]);
});

test("with no line, silence is told after 4 s and 15 s", async (t) => {
  const { told, delays, pass } = watchDelays(t);
  times(5, () => delays.sent());
  await pass(4020);
  assert.deepEqual(told.flat(), ["few", undefined]);
  await pass(11_020);
  assert.deepEqual(told.flat(), ["few", undefined, "unreachable", undefined]);
});

test("as many silent sealers as a ballot can do without bring no warning, however long they took", async (t) => {
  const { told, delays, pass } = watchDelays(t);
  times(3, () => delays.sent());
  await pass(17_000);
  delays.sent();
  await pass(1900);
  assert.deepEqual(told, []);
  await pass(700);
  assert.deepEqual(told.flat(), ["unreachable", undefined]);
});
