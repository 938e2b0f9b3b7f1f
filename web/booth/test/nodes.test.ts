import assert from "node:assert/strict";
import { test } from "node:test";
import type { Network } from "../src/client/network.ts";
import { fetchNodes } from "../src/client/nodes.ts";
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

test("replicas that serve while they await or check ballots are a quorum", async () => {
  const canCast = async (said: object) => {
    const network: Network = async ({ address }) => {
      const status = { election: "id", state: "ready", ...(address > "r2" && said) };
      return { status: 200, body: new TextEncoder().encode(JSON.stringify(status)) };
    };
    return (await fetchNodes(manifest, network)).canCast;
  };
  assert.equal(await canCast({ state: "starting", serves: true }), true);
  assert.equal(await canCast({ state: "starting", cause: "it serves, or so it says" }), false);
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
