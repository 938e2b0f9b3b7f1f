/** structuredClone came with the oldest browsers that work: Chrome 98, Firefox 94 and Safari 15.4. */
export const isTooOld = () => typeof structuredClone !== "function" || typeof Worker !== "function";
