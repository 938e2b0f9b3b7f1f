# B433: A mirror forgets a bundle that a failed update has filled

State: fixed

- **Found by:** a model, as the tester of the board's fixes
- **How it showed:** Every worker had lost its files, and one update of `mirror --follow` failed after it had filled its last bundle. It then stayed at 251 of 271 entries, and asked
  the board for entries that only its own copy had.
- **Cause:** It is a gap in the fix of [B302](B302.md). Filling a bundle deletes the partial one, and the next update looked for that alone.
- **Fix:** It takes the full bundle if the partial one is gone, and checks it against the head in the same way.
- **Test:** `GoneBackBoardTest.aMirrorKeepsTheBundleThatAFailedUpdateHasFilled`, which failed with "503 for entry 256".
  The first reproduction now exits with 0.
- **Cost:** Not measured.
