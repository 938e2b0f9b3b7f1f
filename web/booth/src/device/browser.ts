/** structuredClone came with the oldest browsers that work: Chrome 98, Firefox 94 and Safari 15.4. */
export const isTooOld = () => typeof structuredClone !== "function" || typeof Worker !== "function";

/** The address of one of the site's files, in the edition that this page belongs to. */
export const ownAddress = (name: string) => `${name}?${document.documentElement.dataset.edition}`;
