import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Client } from "../src/client/client.ts";
import { type Network, NO_REPLY } from "../src/client/network.ts";
import { at, times, u8 } from "../src/protocol/bytes.ts";
import { readManifest } from "../src/protocol/manifest.ts";
import { ROOT } from "./support/programs.ts";

test("while she casts, ten healthy replicas are not taken for silent", async () => {
  const bytes = readFileSync(`${ROOT}/testdata/vectors/registrars/election/manifest`);
  const real = readManifest(
    Uint8Array.from(bytes),
    createHash("sha256").update(bytes).digest("hex"),
  );
  const manifest = { ...real, faults: 3, replicas: times(10, () => at(real.replicas, 0)) };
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
  const checks = await Promise.all(times(20, () => client.hoursMayHaveChanged(manifest.closes)));
  const [ending] = await Promise.all([client.ending(), client.deadline()]);
  release();
  await posted;
  assert.deepEqual(new Set(checks), new Set([undefined]));
  assert.equal(ending.close, "open");
});
