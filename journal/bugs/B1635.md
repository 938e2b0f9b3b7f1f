# B1635: In Firefox, "Change my answers" can drop her answers and her code

State: open

- **Found by:** a model, as a tester of the fix of [B1420](B1420.md).
- **How it showed:** At the questions she pressed Enter in the address bar. When she later went back from her review, the page loaded anew and asked for her code. With storage blocked, that Enter also wiped her ticket.
- **Cause:** With the page's own ending, Enter clears the entry's state and does not reload. `watchAddress` later takes that entry for a bookmark.
- **Test:** `address.test.ts` is expected to fail. It plays the event, with no browser.
- **Why it stays:** No fix was tried. The picture of her answers that B1420 prevents is worse.
