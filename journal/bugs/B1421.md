# B1421: The receipt page checks only the first of several receipts

State: open

- **Found by:** a model, as what the fix of [B1334](B1334.md) left.
- **How it showed:** Given a sound receipt and then a damaged one, the page confirms the first, and warns that only that one was checked. `quorate receipt check` checks both.
- **Cause:** `findReceipt` returns one receipt, and the page's texts speak of one ballot.
- **Test:** `mishaps.test.ts`, "a damaged second receipt is found", is expected to fail.
- **Why it stays:** No fix was tried.
