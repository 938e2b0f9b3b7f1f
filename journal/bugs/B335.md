# B335: A hold that is copied in loses to one that a fast clock dated

State: fixed

- **Found by:** a model, as the tester of the fix of [B215](B215.md)
- **How it showed:** A wrong time was signed in the counter's election folder with a clock that was a day fast. With the counter down, the right time was signed on another machine and copied in. The counter held the close for the wrong one.
- **Cause:** A hold's arrival was dated no earlier than the word in the election folder, so the fast word dated its own arrival.
- **Fix:** The hold has one place and no date: see [closing-by-clock](../closing-by-clock.md#one-place-for-the-hold). Release 0.5.0 had only bounded the arrival's date, which two fast words in a row defeated.
- **Test:** `LaterDeadlinesTest.twoWordsThatAFastClockDatedGiveWayToo` was expected to fail. Nothing is copied in now, so `ExtendingTest.theLastHoldStandsWhateverTheClocksSay` and `OwnHoldTest` take its place. `DatedHoldsTest` reads files that 0.5.0 made.
- **Cost:** With the counter down, the hold can be changed only on its machine.
- **Tried and failed:** On paper: no floor at all. Dates alone cannot tell a fast command from a slow counter, and with a slow one an old folder would undo the latest word.
