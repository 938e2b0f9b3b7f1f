// Loaded into each test file's process, so that none can hang. Exiting ends its children too.
import { after, beforeEach } from "node:test";

/** In milliseconds. They only catch what is stuck. */
const TEST_LIMIT = Number(process.env.WATCHDOG_MS ?? 15 * 60_000);
const EXIT_LIMIT = TEST_LIMIT / 5;

// Taken now, since a test may mock the timers.
const { setTimeout, clearTimeout } = globalThis;
let alarm: NodeJS.Timeout | undefined;

function allow(limit: number, what: string): void {
  clearTimeout(alarm);
  alarm = setTimeout(() => {
    const open = process.getActiveResourcesInfo().join(", ");
    console.error(`${process.argv[1]} is stuck ${what}, for ${limit} ms. Still open: ${open}`);
    process.exit(1);
  }, limit).unref();
}

// The runner, which starts the files' processes, has no tests of its own.
if (process.env.NODE_TEST_CONTEXT) {
  allow(TEST_LIMIT, "before its first test");
  beforeEach(({ name }) => allow(TEST_LIMIT, `in "${name}"`));
  after(() => allow(EXIT_LIMIT, "after its last test"));
}
