// Firefox saves pictures of a page on its disk, unless the page came with `Cache-Control: no-store`.
import { sleep } from "../client/timing.ts";
import { entry, replaceEntry } from "./address.ts";
import { isFirefox, workerAddress } from "./browser.ts";
import { wasReloaded } from "./tab-memory.ts";

/** After this many milliseconds she gets her ballot regardless. */
export const WORKER_PATIENCE = 10_000;

let byHer = false;

/** Whether the page was reloaded, apart from the reload below. */
export const sheReloaded = () => byHer;

/** Where the host leaves that header out, the page reloads through a service worker that adds it. */
export async function reloadUnlessUnstored(): Promise<void> {
  byHer = entry()?.byHer ?? wasReloaded();
  if (!isFirefox() || entry()?.isUnstored) return;
  if (!(await Promise.race([wouldHelp().catch(() => false), sleep(WORKER_PATIENCE)]))) return;
  replaceEntry({ ...entry(), isUnstored: true, byHer });
  location.reload();
  await new Promise(() => {});
}

/** Throws where the browser refuses storage. */
async function wouldHelp(): Promise<boolean> {
  const workers = navigator.serviceWorker;
  if (workers.controller) return false;
  const { headers } = await fetch(location.pathname + location.search);
  if (/no-store/i.test(headers.get("cache-control") ?? "")) return false;
  await workers.register(workerAddress("no-store.js"));
  await workers.ready;
  return true;
}
