import assert from "node:assert/strict";
import { test } from "node:test";
import { httpNetwork, MIRROR } from "../src/client/network.ts";

test("a mirror's file may take long while it is arriving, and a node's may not", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(globalThis, "fetch", async (_: string, { signal }: RequestInit) => {
    let left = 10;
    const pull = (stream: ReadableStreamDefaultController) => {
      t.mock.timers.tick(600);
      signal?.throwIfAborted();
      if (left-- > 0) stream.enqueue(new Uint8Array(1));
      else stream.close();
    };
    return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }));
  });
  const get = (address: string) => httpNetwork("")({ address, path: "/file", timeout: 1000 });
  assert.equal((await get(MIRROR)).body.length, 10);
  assert.equal((await get("node")).status, 0);
});
