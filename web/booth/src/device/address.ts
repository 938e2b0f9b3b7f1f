// What follows "#" in the page's address: a link that she has followed, or the page's own ending.
// Firefox saves a picture of a tab, answers and all, a second after it is loaded or selected, if its
// exact address is pinned to the new-tab page. So there the address gets a new ending each time.
import { isFirefox } from "./browser.ts";

const OWN_ENDING = /^#~\d+$/;

const bareAddress = () => location.pathname + location.search;

const newEnding = () => (isFirefox() ? `#~${crypto.getRandomValues(new Uint32Array(1))}` : "");

/** A link that was cut off just after its "#" is a link too, and may be another member's. */
export const hasLink = () => location.href.includes("#") && !OWN_ENDING.test(location.hash);

export const peekLink = () => (hasLink() ? location.hash : "");

/** Out of the address, so that a reload does not follow it again. */
export function takeLink(entry: unknown = history.state): string {
  const link = peekLink();
  history.replaceState(entry, "", bareAddress() + newEnding());
  return link;
}

export function renewAddress(): void {
  if (!hasLink() && !document.hidden && location.hash !== newEnding()) takeLink();
}

export function watchAddress(): void {
  document.addEventListener("visibilitychange", renewAddress);
  // A bookmark with an old ending is a new visit, though the browser takes it for a jump.
  window.addEventListener("popstate", ({ state }) => {
    if (!state && OWN_ENDING.test(location.hash)) location.replace(bareAddress());
  });
}
