# S5: A mirror vouches for a copy that it did not check, and two more suspicions

State: partly fixed

- **Found by:** models, as the testers of the operator's tools and of the clients, by reading
- **How it showed:** Only in tests that were written for it. With a source that was behind, `mirror` said "holds N entries" of a damaged copy. A tab that
  knew only of the close erased the result and the deadline that another tab had stored.
- **Cause:** The mirror returned before its check. The page merged news with what it had read at its start.
- **Fix:** The mirror checks the copy under its own head, and exits with 1 if it is damaged. The page merges with what is stored at that moment.
- **Test:** `GoneBackBoardTest.aMirrorWhoseSourceIsBehindDoesNotVouchForADamagedCopy`, and "a tab that knows less does not erase what another tab stored"
  in `result.test.ts`. Both failed before.
- **Cost:** Not measured.
