# B72: Restarted with the board off, an authority that published the result says "open"

State: fixed

- **Found by:** a model, as the tester of the count
- **How it showed:** `/result` was 200 with "open" and 0 ballots, and `election extend` signed a later close of the finished
  election.
- **Cause:** The counter served its empty ledger until it had reached a replica.
- **Fix:** `/result` is the checkpoint's outcome if that is final, and otherwise 503 until the count has reached every head that
  the counter knows of. A checkpoint or an opening that shows the close makes it refuse signatures, which is what `extend` asks.
  Its server still gives tickets until it hears of the close from the board, and they lead to no receipt.
- **Test:** `CounterRestartTest.withTheBoardOffItServesItsFinalResultOrNone`, which got "open" before. The first reproduction now
  exits with 0.
- **Cost:** `/result` is 503 while a counter catches up.
