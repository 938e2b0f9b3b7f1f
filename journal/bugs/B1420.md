# B1420: Firefox saves a picture of the voting page if it is pinned

State: fixed

- **Found by:** a model, as what the fix of [B1336](B1336.md) left.
- **How it showed:** With the site pinned to the new-tab page, and a host that sends no `Cache-Control: no-store`, a picture of the page appeared in the profile's `thumbnails/`. One that was taken at her review had her answers.
- **Cause:** A second after a tab is loaded or selected, Firefox pictures it if its exact address is pinned (`browser-thumbnails.js`, in ESR 153).
- **Fix:** In Firefox the page ends its address in `#~` and a random number, and draws a new one whenever the tab is shown. No earlier address matches, even one that she pinned during this visit. The checker does the same. `device/address.ts` now owns what follows the `#`.
- **Test:** `thumbnails.test.ts`, "nor does it if the site is pinned". It now runs the real page, paints it red and looks for a red picture, with a control that must have one. The new-tab page also pictures a copy that it loads itself, which has no answers, so a file's name alone proves nothing.
- **Cost:** In Firefox the address is less tidy, and each return to the tab can add a line to the browsing history.
- **See also:** [B1573](B1573.md), for the pictures of Ctrl+Tab.
