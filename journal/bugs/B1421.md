# B1421: The receipt page checks only the first of several receipts

State: fixed

- **Found by:** a model, as what the fix of [B1334](B1334.md) left.
- **How it showed:** Given a sound receipt and then a damaged one, the page confirmed the first, and warned that only that one was checked. `quorate receipt check` checks both.
- **Cause:** `findReceipt` returns one receipt, and the page called it once.
- **Fix:** Each different receipt gets its own verdict, under a numbered heading. If a text is longer than the 256 KiB that are read, the page says so.
- **Test:** `mishaps.test.ts`, "each of several receipts gets its own verdict".
- **Cost:** None.
