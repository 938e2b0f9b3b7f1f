import { replaceEntry } from "./address.ts";

/**
 * Reloads, with her link, if the host now has another election at this address. A browser may keep
 * the last one's page for days, and that would refuse her code.
 */
export async function reloadIfReplaced(link = ""): Promise<void> {
  const address = location.pathname + location.search;
  const html = await fetch(address, { cache: "no-cache" }).then(
    (response) => (response.ok ? response.text() : ""),
    () => "",
  );
  const election = /data-election="([0-9a-f]{64})"/.exec(html)?.[1];
  if (election === undefined || election === document.documentElement.dataset.election) return;
  replaceEntry(null, address + link);
  location.reload();
}

/** Whether the page may have come from the browser's cache, with no word from its host. */
export function mayBeCached(): boolean {
  const [entry] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return entry?.type !== "reload" && !entry?.transferSize;
}
