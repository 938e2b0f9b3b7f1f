# B1761: A mention of a receipt's first line counts as a damaged receipt

State: fixed

- **Found by:** a model, as a tester of the page and of `receipt check`.
- **How it showed:** A text had a good receipt, and a sentence that named its first line. Both reported a damaged receipt, and the command checked none.
- **Cause:** Both took each header in the text for the start of a receipt.
- **Fix:** A header starts one only if `index` follows it, or a hash does before the next header. So a receipt that is cut off right after its first line is passed over, if the text has another.
- **Test:** `PastedTest.aMentionOfTheHeaderIsNoReceipt`, and its twin in the page's `damaged.test.ts`.
- **Cost:** None.
