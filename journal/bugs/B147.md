# B147: `receipt check` refuses a good receipt that is newer than the site's copy

State: fixed

- **Found by:** a model, as the second tester of the clients
- **How it showed:** She fetched her receipt after a late opening, which the copy lacked. The command said that a tile was missing, and the page that her ballot was in the count.
- **Cause:** The command read the copy under the receipt's head.
- **Fix:** A copy that is shorter than that head is read under its own, as the page does. One that ends before her ballot is called too old.
- **Test:** `TerminalTest.aCopyThatIsOlderThanHerReceiptStillShowsHerBallot`, which misses a tile when the fix is taken out. The first reproduction passes.
- **Cost:** Such a copy proves her ballot, but cannot show that the receipt's head extends its own.
