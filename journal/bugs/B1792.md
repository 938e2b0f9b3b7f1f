# B1792: On full links, a board that has crashed takes over a minute to give its receipts

State: fixed

- **Found by:** models, as testers of the fix of [B1430](B1430.md).
- **How it shows:** Every replica is killed in a burst of ballots, on links of 1 or 2 Mbit/s. A saved ballot should have its receipt within seconds of the board's return. Ten replicas took 80 to 90 s, and over 200 s on starved cores. The board came back in every run, and no ballot was lost.
- **Cause:** The links stayed full. Heartbeats, polls and repeats left at a fixed rate that took half of each link. The burst left as one batch for each ballot, so certificates outweighed the ballots' own names, and blocks were too large to arrive in a round.
- **Fix:** Repeats and heartbeats wait for the link, idle polls slow down, and a burst gathers into larger batches. [The design](../a-board-on-slow-links.md#the-fix-for-a-crash) has each one's gain.
- **Test:** `ThinLinksTest`, in simulated time. It was not run again on shaped links.
