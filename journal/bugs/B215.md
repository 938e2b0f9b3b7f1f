# B215: A hold that a fast clock dated in the counter's own folder outlasts its withdrawal

State: fixed

- **Found by:** a model, as the tester of the fix of B212
- **How it showed:** `extend` ran in the counter's election folder, with a clock that was a day fast. That folder and the data folder were lost. The operator withdrew with a right clock and started the counter, which held the close for the withdrawn time.
- **Cause:** A hold's arrival is dated no earlier than the word in the election folder, so both copies beside the keys had the fast date. The command dated its word after those of the election folder and of a running counter, and had neither.
- **Fix:** The command also dates its word after the copy beside its key file. Where it cannot read that copy, it does as before: it says to run it again once the counter is up.
- **Test:** `ExtendingTest.aWordThatAFastClockDatedCanBeWithdrawnOnceOnlyTheKeysAreLeft`, which had the withdrawn time before. The tester's script now exits with 0.
- **Cost:** The command reads one more small file.
