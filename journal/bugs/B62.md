# B62: `authority confirm` says "Confirmed", and a restart forgets it

State: fixed

- **Found by:** a model, as the tester of the count
- **How it showed:** Operators confirmed while the board was down, and restarted their nodes. No counter opened.
- **Cause:** The word was kept in memory, on the belief that the opening follows at once.
- **Fix:** The counter syncs the closed log's root to `confirmed-ID` before it answers. It counts for that log alone.
- **Test:** `ClosingTest.aConfirmationOutlastsARestart`, in which the counters asked again before. The first reproduction now
  exits with 0.
- **Cost:** None.
