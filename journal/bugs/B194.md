# B194: With a damaged saved ballot, `quorate vote` denies her counted one, or never ends

State: fixed

- **Found by:** a model, as the second tester of the fixes to the page
- **How it showed:** One bit of the index in her saved ballot was flipped. After the close she was told that the board held no ballot of hers. With another voter's index, or the nodes off, the command did not end.
- **Cause:** The fix of B160 posted the bytes, and the board answered about the member whom they named.
- **Fix:** It looks her up first, at the board and in the site's copy, and posts only bytes that name her.
- **Test:** `TerminalTest.aSavedBallotWhoseIndexIsDamagedStillLeadsToHers`, which fails with the look-up and the check of the index taken out: it is told that the board has no ballot of hers. The first reproduction passes.
- **Cost:** One more look-up.
