# B125: With the nodes off, a fetched receipt is ignored, and the page contradicts itself

State: fixed

- **Found by:** a model, as the tester of the fixes to the page
- **How it showed:** A terminal that had only fetched her receipt tried for ever. The page said that a saved ballot had no receipt, above that receipt.
- **Cause:** The terminal read its receipt only beside a ballot of its own. What the page found in the mirror never reached its outbox.
- **Fix:** The terminal saves the entry that a fetched receipt is for, and checks the receipt against it. The outbox takes the mirror's verdict, and keeps the receipt.
- **Test:** `TerminalTest.withTheNodesOffSheIsShownAReceiptThatSheHadOnlyFetched`, which timed out, and the last test of `mishaps.test.ts`, which failed. The first reproduction passes.
- **Cost:** A receipt that 0.4.0 only fetched has no entry beside it, so the terminal still needs the nodes for that one.
