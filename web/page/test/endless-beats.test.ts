import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { httpNetwork, NO_REPLY } from "../src/client/network.ts";

test("beats do not prolong a request that does not listen to them", {
  timeout: 30_000,
}, async (t) => {
  const server = createServer((_, response) => {
    response.writeHead(200, { "content-type": "application/x-quorate-held" });
    const beats = setInterval(() => response.write(Uint8Array.of(1, 0)), 20);
    response.on("close", () => clearInterval(beats));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const address = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  const reply = await httpNetwork("http://")({ address, path: "/result", timeout: 500 });
  assert.equal(reply, NO_REPLY);
});
