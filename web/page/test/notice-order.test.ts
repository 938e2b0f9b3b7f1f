import assert from "node:assert/strict";
import { test } from "node:test";
import { type Network, NO_REPLY } from "../src/client/network.ts";
import { followNotices } from "../src/client/notices.ts";
import { type Bytes, concat, header, u8, u16, utf8 } from "../src/protocol/bytes.ts";
import { Point, sign } from "../src/protocol/group.ts";
import type { Manifest } from "../src/protocol/manifest.ts";

const key = { secret: 7n, publicKey: Point.BASE.multiply(7n).toBytes() };
const id = new Uint8Array(32);
const text = (value: string) => concat(u16(value.length), utf8(value));
const move = (from: string, to: string) => concat(u8(3), text(from), text(to));

/** A set that holds replica 1's notice of these changes. */
function notices(...changes: Bytes[]): Bytes {
  const body = concat(header(0x40), u8(0), u8(1), u16(changes.length), ...changes);
  const notice = concat(body, sign(key, "notice", concat(id, body)));
  return concat(u16(notice.length), notice);
}

test("a notice that joins two branches replaces the one that the page had", async () => {
  const replicas = [{ signingKey: key.publicKey, workers: ["a:1", "b:1"] }];
  const manifest = { id, authorities: [], replicas } as unknown as Manifest;
  const [first, second] = [move("a:1", "a:2"), move("b:1", "b:2")];
  const served = new Map([
    ["branch:1", notices(second)],
    ["joined:1", notices(first, second)],
    ["stale:1", notices(second)],
  ]);
  const asked: string[] = [];
  const network: Network = async ({ address }) => {
    asked.push(address);
    const body = served.get(address);
    return body
      ? { ...NO_REPLY, status: 200, body, notices: address }
      : { ...NO_REPLY, status: 200 };
  };
  const following = followNotices(manifest, network, network);
  for (const address of [...served.keys(), "a:1", "b:1"]) {
    await following({ address, path: "/", timeout: 1 });
  }
  assert.deepEqual(asked.slice(-2), ["a:2", "b:2"]);
});
