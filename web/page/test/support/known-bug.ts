import assert from "node:assert/strict";
import { test } from "node:test";

/** Passes only if `body` fails for the bug's reason. */
export async function expectFailure(bug: string, reason: RegExp, body: () => unknown) {
  try {
    await body();
  } catch (failure) {
    if (reason.test(String(failure))) return;
    throw new Error(`the test of ${bug} failed, but not with ${reason}`, { cause: failure });
  }
  assert.fail(`the test of ${bug} passed. If the bug is fixed, make it a plain test`);
}

/**
 * A test that asserts the right behaviour, and fails every time because of an open bug.
 * `bug` is the name of its file in journal/bugs, such as "B48".
 */
export function knownBug(bug: string, reason: RegExp, title: string, body: () => unknown) {
  return test(`${title} (known bug ${bug})`, () => expectFailure(bug, reason, body));
}
