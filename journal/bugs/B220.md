# B220: An older copy of another history vouches for a receipt

State: fixed

- **Found by:** a model, by reading
- **How it showed:** Only in a test. `receipt check --record` said "On the board: yes" from a copy that was shorter than the receipt's head and had gone another way after her ballot. The page did the same.
- **Cause:** A shorter copy lacks the tiles to compare the two heads, so nothing was compared but her entry.
- **Fix:** Both hold each hash of the receipt's path against the copy, where the copy has all the entries under it. A difference is "two histories". No evidence file is written, since that needs the longer log's tiles. A fork that lies wholly under a hash that runs past the copy's end cannot be seen from these two alone; the answer is then still true of that copy.
- **Test:** `TerminalTest.anOlderCopyOfAnotherHistoryDoesNotVouchForHerReceipt`, in which nothing was thrown before. `MerkleTreeTest` and `units.test.ts` cover the comparison itself. With the page's fix undone, `units.test.ts` still passed. So `result.test.ts`, "an older copy does not vouch...", now takes the page through it with signed heads, and got "held" with the fix undone.
- **Cost:** A few more tiles are read. Not measured.
