// This verifier must give Java's verdict on each head that AgreementTest generates.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { nth } from "../src/bytes.ts";
import { Fault } from "../src/fault.ts";
import { Policy } from "../src/head.ts";

const file = new URL("../../../tlog/src/test/resources/receipts.txt", import.meta.url);
const lines = readFileSync(file, "utf8").trimEnd().split("\n");
const [first = [], ...cases] = lines.map((line) => line.split(" "));
const text = Buffer.from(nth(first, 1), "base64").toString();
const keys = [...text.matchAll(/\+[0-9a-f]{8}\+(\S+)/g)].map((vkey) =>
  Buffer.from(nth(vkey, 1), "base64").subarray(1),
);
const policy = new Policy(
  Buffer.alloc(32, 7),
  keys.slice(0, 4).map((logKey, r) => ({ logKey, cosignerKey: nth(keys, 4 + r) })),
);

function verdict(receipt: Buffer): string {
  try {
    policy.certifiedHead(receipt.subarray(receipt.indexOf("\n\n") + 2));
    return "accept";
  } catch (error) {
    if (error instanceof Fault) return "refuse";
    throw error;
  }
}

test("agrees with Java on every generated head", () => {
  assert.equal(policy.text(), text);
  const heads = cases.filter((fields) => fields[1] !== "proof");
  assert.ok(heads.length > 80);
  const differing = heads.filter((f) => verdict(Buffer.from(nth(f, 3), "base64")) !== f[0]);
  assert.deepEqual(
    differing.map((fields) => fields[2]),
    [],
  );
});
