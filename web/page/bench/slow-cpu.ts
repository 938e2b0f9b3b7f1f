// Chromium's CPU throttling slows the page's thread and not its worker. This slows both, by letting
// the browser's renderer processes run for only two milliseconds at a time.
import { Worker } from "node:worker_threads";
import type { Browser } from "playwright-core";

const LOOP = `const { workerData: { pids, factor } } = require("node:worker_threads");
  const nap = new Int32Array(new SharedArrayBuffer(4));
  const signal = (name) => {
    for (const pid of pids) try { if (pid > 0) process.kill(pid, name); } catch {}
  };
  while (Atomics.load(pids, 0) >= 0) {
    signal("SIGSTOP");
    Atomics.wait(nap, 0, 0, 2 * (factor - 1));
    signal("SIGCONT");
    Atomics.wait(nap, 0, 0, 1.9);
  }`;

/** Returns a way to stop. */
export async function slowRenderers(browser: Browser, factor: number) {
  const session = await browser.newBrowserCDPSession();
  const pids = new Int32Array(new SharedArrayBuffer(256));
  const known = new Set<number>();
  const find = async () => {
    const { processInfo } = await session.send("SystemInfo.getProcessInfo");
    for (const { type, id } of processInfo) {
      if (type === "renderer" && !known.has(id)) pids[known.add(id).size] = id;
    }
  };
  await find();
  const polling = setInterval(() => find().catch(() => {}), 50);
  const loop = new Worker(LOOP, { eval: true, workerData: { pids, factor } });
  const ended = new Promise((over) => loop.once("exit", over));
  return async () => {
    clearInterval(polling);
    Atomics.store(pids, 0, -1);
    await ended;
  };
}
