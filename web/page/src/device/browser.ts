/** structuredClone came with the oldest browsers that work: Chrome 98, Firefox 94 and Safari 15.4. */
export const isTooOld = () => typeof structuredClone !== "function" || typeof Worker !== "function";

/** The address of one of the site's files, in the edition that this page belongs to. */
export const ownAddress = (name: string) => `${name}?${document.documentElement.dataset.edition}`;

export const isFirefox = () => navigator.userAgent.includes("Gecko/");

declare const trustedTypes: { createPolicy<Rules>(name: string, rules: Rules): Rules } | undefined;

const rules = { createScriptURL: ownAddress };
/** The content security policy lets it be made only once. */
let policy: typeof rules | undefined;

export function workerAddress(name: "worker.js" | "no-store.js"): string {
  policy ??=
    typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("worker", rules);
  return policy.createScriptURL(name);
}
