// What the page keeps in a browser must be found there by every later release.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Ending } from "../src/client/result.ts";
import { KnownEnding } from "../src/device/known-ending.ts";

test("a deadline and an ending are kept under the same names, as the same text", () => {
  const kept: Record<string, string> = {};
  const localStorage = {
    getItem: (key: string) => kept[key] ?? null,
    setItem: (key: string, value: string) => Object.assign(kept, { [key]: value }),
  };
  Object.defineProperty(globalThis, "localStorage", { value: localStorage, configurable: true });
  const result = { ballots: 5, members: 9, deadline: 70, yes: [3], used: [1, 2] };
  const ending: Ending = {
    close: { position: 6, byOfficer: false, time: 70 },
    count: {
      result: { ...result, closeSize: 7, closeRoot: "ab" },
      agreeing: 2,
      answered: true,
      excluded: [3],
      waitingFor: [4],
    },
  };
  new KnownEnding("id", 60, () => true).merge(ending);
  assert.deepEqual(kept, {
    "quorate/1/id/ending": JSON.stringify(ending),
    "quorate/1/id/deadline": "70",
  });
  assert.deepEqual(new KnownEnding("id", 60, () => true).soFar, ending);
});
