# B1635: In Firefox, "Change my answers" can drop her answers and her code

State: fixed

- **Found by:** a model, as a tester of the fix of [B1420](B1420.md).
- **How it showed:** At the questions she pressed Enter in the address bar. When she later went back from her review, the page loaded anew and asked for her code. With storage blocked, that Enter also wiped her ticket.
- **Cause:** With the page's own ending, Enter clears the entry's state. It loads nothing, and fires neither `popstate` nor `hashchange`. `watchAddress` later took that entry for a bookmark.
- **Fix:** `device/address.ts` makes every write to the history. It gives each entry an ending of its own, and keeps its state in memory under that ending. It puts a wiped state back before a new entry and before a reload. Only an ending that no entry has is a bookmark.
- **Tried and failed:** A state that is written at `pagehide` does not outlast the reload. One that is written at `beforeunload` does.
- **Test:** `address.test.ts`, which presses Enter in a real Firefox, with storage allowed and blocked.
- **Cost:** In Firefox her review adds a line to the browsing history.
