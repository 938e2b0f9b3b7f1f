# B1720: After a reload, the voting page leads her into a failed check

State: fixed

- **Found by:** a model, as what the fix of [B1100](B1100.md) left.
- **How it showed:** She scanned a square, reloaded the voting page, and scanned its next square as it told her to. The checker said that the check had failed.
- **Cause:** A reload clears the session, and the checker fails a second mark while the first is unsettled. Neither page told her to give the first up, and "Test it, or cast it?" had no button for that.
- **Fix:** The first square after a reload tells her to press "Start again" on the second device first. That view of the checker now has the button. The checker's rules are unchanged: she could already start again by way of "I will cast it".
- **Found in the fix:** A tester saw the warning on a first visit in Firefox, where the page reloads itself ([B1573](B1573.md)). That reload no longer counts.
- **Why that helps no liar:** She knows whether she reloaded. Starting again still fails a test that she has chosen.
- **Test:** `device-check.test.ts`, "after a reload an honest device passes, unless she had chosen to test" and "the page's own reload in Firefox is not taken for hers".
- **Cost:** She types her 7 characters again. The page has one more text.
- **See also:** [B1724](B1724.md).
