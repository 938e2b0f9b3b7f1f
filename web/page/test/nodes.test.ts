import assert from "node:assert/strict";
import { test } from "node:test";
import type { Network, Reply } from "../src/client/network.ts";
import { fetchNodes, type Nodes } from "../src/client/nodes.ts";
import type { Manifest } from "../src/protocol/manifest.ts";

const node = (address: string) => ({ counter: address, servers: [address], workers: [address] });
const manifest = {
  idHex: "id",
  faults: 1,
  quorum: 3,
  maxAbsent: 1,
  members: 5,
  authorities: ["a1", "a2", "a3"].map(node),
  replicas: ["r1", "r2", "r3", "r4"].map(node),
} as unknown as Manifest;

function saying(replicas: object, authorities: number) {
  const network: Network = async ({ address, path }) => {
    const said = { election: "id", state: "ready", ...(address > "r2" && replicas) };
    const status = path === "/health" ? authorities : 200;
    return { status, body: new TextEncoder().encode(JSON.stringify(said)) };
  };
  return fetchNodes(manifest, network);
}

test("a replica serves if it says so, whatever the wording of its cause", async () => {
  const third = async (said: object) => (await saying(said, 200)).replicas[2];
  assert.equal(await third({ state: "starting", serves: true }), "partly");
  assert.equal(await third({ state: "starting", cause: "it serves, or so it says" }), "starting");
});

test("the authorities' probes decide whether a member can vote, and not the replicas' words", async () => {
  assert.equal((await saying({ state: "cut_off" }, 200)).canCast, true);
  assert.equal((await saying({ state: "ready" }, 503)).canCast, false);
});

test("where the authorities reach no replica, the page's own probe decides", async () => {
  const canCast = async (faults: string[], passing: string[]) => {
    const network: Network = async ({ address, path }) => {
      const passes = /^\/probe\/[0-9a-f]{64}$/.test(path) && passing.includes(address);
      return { status: passes ? 200 : 503, body: new Uint8Array(), faults };
    };
    return (await fetchNodes(manifest, network)).canCast;
  };
  assert.equal(await canCast(["no_board", "disk_slow"], ["r1", "r4"]), true);
  assert.equal(await canCast(["no_board"], ["r4"]), false);
  assert.equal(await canCast(["no_board", "few_authorities"], ["r1", "r4"]), false);
});

for (const state of ["constructor", "__proto__", { toString: 1 }, ["ready"]]) {
  test(`a node whose state is ${JSON.stringify(state)} is faulty, and spoils nothing else`, async () => {
    const network: Network = async ({ address }) => {
      const said = { election: "id", state: address === "r4" ? state : "ready" };
      return { status: 200, body: new TextEncoder().encode(JSON.stringify(said)) };
    };
    const nodes = structuredClone(await fetchNodes(manifest, network));
    assert.deepEqual(nodes.replicas, ["up", "up", "up", "faulty"]);
  });
}

// B2642.
test("a silent node does not hold up word that members can vote", async () => {
  let speak = (_: Reply) => {};
  const silence = new Promise<Reply>((resolve) => {
    speak = resolve;
  });
  const body = new TextEncoder().encode(JSON.stringify({ election: "id", state: "ready" }));
  const network: Network = async ({ address }) =>
    address === "a3" ? silence : { status: 200, body };
  let early: Nodes | undefined;
  const whole = await fetchNodes(manifest, network, (soFar) => {
    early = soFar;
    speak({ status: 200, body });
  });
  assert.deepEqual([early?.canCast, early?.authorities], [true, ["up", "up", "down"]]);
  assert.deepEqual(whole.authorities, ["up", "up", "up"]);
});
