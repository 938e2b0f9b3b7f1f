# B335: A hold that is copied in loses to one that a fast clock dated

State: partly fixed

- **Found by:** a model, as the tester of the fix of [B215](B215.md)
- **How it showed:** A wrong time was signed in the counter's election folder with a clock that was a day fast. With the counter down, the right time was signed on another machine and copied in. The counter held the close for the wrong one.
- **Cause:** A hold's arrival was dated no earlier than the word in the election folder, so the fast word dated its own arrival.
- **Fix:** The arrival of a word from that folder is dated no earlier than the word before it, which is all that keeps an old folder from bringing that one back. If that word has a fast date too, a copied one still loses until the date has passed. Running the command again with the counter up mends it. The best plan: keep the set of words seen, in the data folder and beside the keys, in place of any floor.
- **Test:** `LaterDeadlinesTest.aWordThatAFastClockDatedInItsOwnFolderGivesWayToOneThatIsCopiedIn` had the wrong time before, and `anOldElectionFolderDoesNotBringAnEarlierWordBack` guards the floor. `twoWordsThatAFastClockDatedGiveWayToo` is expected to fail. The tester's script now exits with 0.
- **Cost:** If the counter's clock is slow, an old election folder can bring back a word that it never saw, and that was given within that error of the latest.
- **Tried and failed:** On paper: no floor at all. Dates alone cannot tell a fast command from a slow counter, and with a slow one an old folder would undo the latest word.
