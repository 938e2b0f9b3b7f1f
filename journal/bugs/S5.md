# S5: A mirror vouches for a copy that it did not check, and two more suspicions

State: fixed

- **Found by:** models, as the testers of the operator's tools and of the clients, by reading
- **How it showed:** Only in tests that were written for it. With a source that was behind, `mirror` said "holds N entries" of a damaged copy. A tab that
  knew only of the close erased the result and the deadline that another tab had stored. The receipt page said "held" from the mirror, while the board showed another history.
- **Cause:** The mirror returned before its check. The page merged news with what it had read at its start, and took the first source that answered.
- **Fix:** The mirror checks the copy under its own head, and exits with 1 if it is damaged. The page merges with what is stored at that moment, and compares a source with the board's head.
- **Test:** `GoneBackBoardTest.aMirrorWhoseSourceIsBehindDoesNotVouchForADamagedCopy`, and the last two tests of `result.test.ts`. All failed before.
- **Cost:** A receipt's check asks for one more head. Not measured.
