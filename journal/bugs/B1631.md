# B1631: Anyone can undo `extend --withdraw`, and keep the election from closing

State: fixed, and never released

- **Found by:** a model, as a tester.
- **How it showed:** Two of three operators signed later times and withdrew them. Three public requests for each counter put their holds back, and no close came.
- **Cause:** While a counter waits, it tells workers so in each round, dated by its clock. A withdrawal is dated by the last stored stance, which is older. Both kinds had one signature, so a caller could fetch the first from a worker, and store it at the counter as the operator's later word. The fix of [B121](B121.md) brought that in.
- **Fix:** Stored stances are signed under their own label. A counter, its files and the command take no other, and a worker takes none of them.
- **Test:** `CloseAssemblyTest.whatItToldTheBoardDoesNotUndoAWithdrawal`, seen failing. The model has only stored stances, which is now true of the code.
- **Cost:** None. No release has stored a stance.
