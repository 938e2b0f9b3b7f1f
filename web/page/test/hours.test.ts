import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Board } from "../src/client/board.ts";
import { Client } from "../src/client/client.ts";
import { type Network, NO_REPLY } from "../src/client/network.ts";
import { at, times, u8, utf8 } from "../src/protocol/bytes.ts";
import { readManifest } from "../src/protocol/manifest.ts";
import { hoursGap } from "../src/ui/site.ts";
import { ROOT } from "./support/programs.ts";

const bytes = readFileSync(`${ROOT}/testdata/vectors/registrars/election/manifest`);
const real = readManifest(Uint8Array.from(bytes), createHash("sha256").update(bytes).digest("hex"));
const manifest = { ...real, faults: 3, replicas: times(10, () => at(real.replicas, 0)) };

test("silent replicas are waited for together, and not in turns", async () => {
  const replicas = manifest.replicas.map((replica, r) => ({
    ...replica,
    workers: replica.workers.map((address) => `r${r}.${address}`),
  }));
  const waiting = new Set<string>();
  let most = 0;
  const timeOut = new AbortController();
  const over = Promise.race([once(timeOut.signal, "abort"), sleep(30_000, 0, { ref: false })]);
  const network: Network = async ({ address }) => {
    waiting.add(address);
    const awaited = replicas.filter(({ workers }) => workers.some((w) => waiting.has(w)));
    most = Math.max(most, awaited.length);
    if (awaited.length === manifest.replicas.length) timeOut.abort();
    await over;
    waiting.delete(address);
    return NO_REPLY;
  };
  assert.equal(await new Board({ ...manifest, replicas }, network).head(), undefined);
  assert.equal(most, manifest.replicas.length);
});

test("on a link that is long enough to vote over, no node is called silent", async () => {
  const roundTrip = 2500;
  const status = utf8(JSON.stringify({ election: real.idHex, state: "ready" }));
  // A new connection takes two round trips before the request's own.
  const network: Network = async ({ timeout }) =>
    timeout > 3 * roundTrip ? { status: 200, body: status } : NO_REPLY;
  assert.equal((await new Client(real, network, roundTrip).nodes()).canCast, true);
});

test("while she casts, ten healthy replicas are not taken for silent", async () => {
  let release = () => {};
  const released = new Promise<void>((give) => {
    release = give;
  });
  const network: Network = async ({ path }) => {
    if (path === "/ballots") return released.then(() => ({ ...NO_REPLY, status: 422 }));
    return path.startsWith("/hello") ? NO_REPLY : { ...NO_REPLY, status: 404 };
  };
  const client = new Client(manifest, network, 1000);
  client.attend(0, undefined, { delayed() {}, deadlineMoved() {}, keep() {} });
  const posted = client.post(0, u8(0));

  // However often it asks, a silent server is never taken for one that answered.
  const checks = await Promise.all(times(20, () => client.hours()));
  const [ending] = await Promise.all([client.ending(), client.deadline()]);
  release();
  await posted;
  assert.deepEqual(new Set(checks), new Set([undefined]));
  assert.equal(ending.close, "open");
});

test("a look-up after a reload finds a board that only the authorities know of", async () => {
  let [toldOfMove, answered] = [false, 0];
  const network: Network = async ({ address }) => {
    if (real.authorities.some(({ servers }) => servers.includes(address))) toldOfMove = true;
    else if (toldOfMove) answered++;
    return toldOfMove ? { ...NO_REPLY, status: 404 } : NO_REPLY;
  };
  await new Client(real, network, 0).lookUp(0);
  assert.ok(answered > real.faults);
});

test("silent authorities do not keep a look-up from the one that knows of the move", async () => {
  let asked = 0;
  const timeOut = new AbortController();
  const over = Promise.race([once(timeOut.signal, "abort"), sleep(30_000, 0, { ref: false })]);
  const network: Network = async ({ path }) => {
    if (path !== "/health") return { ...NO_REPLY, status: 404 };
    if (++asked === real.authorities.length) timeOut.abort();
    await over;
    return { ...NO_REPLY, status: 200 };
  };
  const alive = setInterval(() => {}, 1000);
  await Promise.all([new Client(real, network, 0).lookUp(0), over]);
  clearInterval(alive);
  assert.equal(asked, real.authorities.length);
});

test("an authority that is only asked for the hours does not hear her index", async () => {
  const hellos: string[] = [];
  const network: Network = async ({ path }) => {
    if (path.startsWith("/hello")) hellos.push(path);
    return NO_REPLY;
  };
  const client = new Client(real, network, 0);
  client.attend(2, undefined, { delayed() {}, deadlineMoved() {}, keep() {} });
  await Promise.all([client.hours(true), client.hours()]);
  assert.deepEqual(hellos, ["/hello/0", "/hello/0"]);
});

test("the larger the roll, the less often an open page asks for the hours", () => {
  const gaps = [20, 5000, 4_200_000].map((members) => hoursGap({ members }));
  assert.deepEqual(gaps, [10_000, 50_000, 120_000]);
});
