// What the page does when the browser goes back to an entry with its own ending.
import assert from "node:assert/strict";
import { watchAddress } from "../src/device/address.ts";
import { knownBug } from "./support/known-bug.ts";

knownBug("B1635", /loads anew/, "an entry whose state Enter has wiped is no new visit", () => {
  const loads: string[] = [];
  const window = new EventTarget();
  const replace = (to: string) => loads.push(to);
  const location = { pathname: "/", search: "", hash: "#~7", replace };
  Object.assign(globalThis, { window, location, document: new EventTarget() });
  watchAddress();

  window.dispatchEvent(Object.assign(new Event("popstate"), { state: null }));

  assert.equal(loads.length, 0, "the page loads anew");
});
