# B1065: While a counter searches for large totals, it names authorities that have opened as awaited

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Twelve members' weights came to nearly 2^26, and the close came before the search's table was built. With every opening logged, `/result` gave `waiting_for: [1, 2]` for about 70 s, and SIGTERM took 10.4 s. The counts were right.
- **Cause:** `Counter.publish` searches on the counter's own thread, so the outcome from before the last openings stayed up. The search ignored interrupts.
- **Fix:** The counter publishes who has opened before it searches. An interrupt ends the search on all its threads.
- **Test:** `CountSearchTest.anInterruptEndsASearch`, and `EscrowTallyTest.nobodyIsAwaitedOnceEnoughHaveOpenedThoughTheCountsAreNotFoundYet`.
- **Cost:** `/result` can be `waiting` for nobody.
