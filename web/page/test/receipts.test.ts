// The page must give Java's verdict on each receipt that AgreementTest generates.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { at, fromBase64, fromUtf8, Invalid } from "../src/protocol/bytes.ts";
import { leafHash } from "../src/tlog/merkle.ts";
import { checkLeaf, readReceipt, signedText } from "../src/tlog/receipt.ts";

const file = new URL("../../../tlog/src/test/resources/receipts.txt", import.meta.url);
const lines = readFileSync(file, "utf8").trimEnd().split("\n");
const [first = [], ...cases] = lines.map((line) => line.split(" "));
const vkeys = [...fromUtf8(fromBase64(at(first, 1))).matchAll(/(\S+?)\+[0-9a-f]{8}\+(\S+)/g)];
const keys = vkeys.map((vkey) => fromBase64(at(vkey, 2)).slice(1));
const policy = {
  origin: at(at(vkeys, 0), 1),
  quorum: 3,
  replicas: keys.slice(0, 4).map((logKey, r) => ({ logKey, cosignerKey: at(keys, 4 + r) })),
};

function verdict(receipt: string): string {
  try {
    const read = readReceipt(policy, signedText(fromBase64(receipt)));
    checkLeaf(read, leafHash(fromBase64(at(first, 2))));
    return "accept";
  } catch (error) {
    if (error instanceof Invalid) return "refuse";
    throw error;
  }
}

test("the page agrees with Java on every generated receipt", () => {
  assert.ok(cases.length > 100);
  const differing = cases.filter((fields) => verdict(at(fields, 3)) !== fields[0]);
  assert.deepEqual(
    differing.map((fields) => fields[2]),
    [],
  );
});
