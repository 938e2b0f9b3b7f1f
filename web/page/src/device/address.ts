// The tab's history entries, and what follows "#" in the address: her link, or the page's own ending.
// Firefox saves a picture of a tab, answers and all, a second after it is loaded or selected, if its
// exact address is pinned to the new-tab page. So there the address gets a new ending each time.
import { isFirefox } from "./browser.ts";

const OWN_ENDING = /^#~\d+$/;

/**
 * Each entry's state, by its ending. Where the address has one, Enter in the address bar loads
 * nothing, but wipes the state and fires no event.
 */
const states = new Map<string, unknown>();

const bareAddress = () => location.pathname + location.search;

const newEnding = () => (isFirefox() ? `#~${crypto.getRandomValues(new Uint32Array(1))}` : "");

/** The state of the entry that the tab is at. */
export const entry = (): History["state"] => history.state ?? states.get(location.hash) ?? null;

export function replaceEntry(state: unknown, address = location.href): void {
  const { hash } = location;
  history.replaceState(state, "", address);
  states.delete(hash);
  noteEntry();
}

export function pushEntry(state: unknown, address = bareAddress()): void {
  mendEntry();
  history.pushState(state, "", address + newEnding());
  noteEntry();
}

function noteEntry(): void {
  if (OWN_ENDING.test(location.hash)) states.set(location.hash, history.state);
}

function mendEntry(): void {
  if (history.state === null && states.has(location.hash)) replaceEntry(entry());
}

/** A link that was cut off just after its "#" is a link too, and may be another member's. */
export const hasLink = () => location.href.includes("#") && !OWN_ENDING.test(location.hash);

export const peekLink = () => (hasLink() ? location.hash : "");

/** Out of the address, so that a reload does not follow it again. */
export function takeLink(state: unknown = entry()): string {
  const link = peekLink();
  replaceEntry(state, bareAddress() + newEnding());
  return link;
}

export function renewAddress(): void {
  if (!hasLink() && !document.hidden && location.hash !== newEnding()) takeLink();
}

/** A bookmark with an old ending is a new visit, though the browser takes it for a jump. */
function visitIfBookmarked(): void {
  if (entry() === null && OWN_ENDING.test(location.hash)) location.replace(bareAddress());
}

export function watchAddress(): void {
  document.addEventListener("visibilitychange", renewAddress);
  window.addEventListener("beforeunload", mendEntry);
  // It comes first, since other listeners write to the entry.
  window.addEventListener("popstate", visitIfBookmarked, { capture: true });
}
