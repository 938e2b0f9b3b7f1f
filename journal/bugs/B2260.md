# B2260: With a site dead, the tally waits 30 s for nodes that have long been silent

State: fixed

- **Found by:** a model, reading why an untidy evening's tally took 32 s. That run's logs were not at hand, so this cause is inferred from its time.
- **How it shows:** A node dies for good. A counter later restarts, pauses or loses the board for a moment. After the close it waits 30 s for the dead node before it opens, however long it has been asking it in vain.
- **Cause:** The counter asked unheard nodes every 10 s from the gap on, but counted only the time from the close.
- **Fix:** It also counts the time since the gap. It goes on asking them until the close, and gives everyone a last second then, as before. A gap in the last 30 s still costs the whole wait.
- **Its price:** A node that has been silent for 30 s since the gap, and first answers 1 to 30 s after the close, is no longer heard in time. A counter with no gap never waited for such a node.
- **Test:** `CounterWitnessesTest.thoseWhoWereAskedInVainSinceTheGapAreNotWaitedForAgainAtTheClose`.
