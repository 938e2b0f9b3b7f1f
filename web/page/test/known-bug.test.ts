import assert from "node:assert/strict";
import { test } from "node:test";
import { expectFailure } from "./support/known-bug.ts";

test("a known bug's test passes only by failing for its reason", async () => {
  const expect = (body: () => unknown) => expectFailure("B0", /is lost/, body);
  await expect(() => Promise.reject(new Error("a ballot is lost")));
  await assert.rejects(
    expect(() => assert.fail("the port is in use")),
    /failed, but not with/,
  );
  await assert.rejects(
    expect(() => "all is well"),
    /make it a plain test/,
  );
});
