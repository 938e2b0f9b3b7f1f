# B49: The terminal ignores its saved receipt when the nodes are off

State: fixed

- **Found by:** a model, as the review of casting
- **How it showed:** By reading: a second run posted for ever, and gave no reason.
- **Cause:** Only the ballot was read back.
- **Fix:** It still posts, since a restored board may lack the ballot. After 8 s with no verdict it shows the saved receipt, if that is valid for the saved ballot, and says that the board does not answer.
- **Test:** `TerminalTest.withTheNodesOffSheIsShownHerSavedReceipt`. It timed out before the fix.
- **Cost:** none known
