# B337: A counter that is killed just after an extension forgets it

State: fixed

- **Found by:** a model, as a lead from the tester of the fix of [B213](B213.md)
- **How it showed:** In a test only. Started on what a crash would have left, with the board off, the counter gave the first deadline.
- **Cause:** It saved its checkpoint every 5 s, and `extend` and `status` go by that while the board is off.
- **Fix:** It saves one in the round in which it counts an extension or the close.
- **Test:** `LaterDeadlinesTest.itSavesAnExtensionInTheRoundThatCountsIt` got the first deadline before.
- **Cost:** One more checkpoint for each extension and for the close. Not measured.
