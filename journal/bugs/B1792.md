# B1792: On full links, a board that has crashed takes over a minute to give its receipts

State: open

- **Found by:** models, as testers of the fix of [B1430](B1430.md).
- **How it shows:** Every replica is killed in a burst of ballots, on links of 1 or 2 Mbit/s. A saved ballot should have its receipt within seconds of the board's return. Ten replicas took 80 to 90 s, and over 200 s on starved cores. The board came back in every run, and no ballot was lost.
- **Cause:** The links stay full. Consensus repeats blocks and certificates while a round drags, and restarted workers copy the unordered batches. [The design](../a-board-on-slow-links.md#after-a-crash-of-all-replicas) has the figures.
- **Why it stays:** Each repeat also mends a loss. No fix was tried.
- **Test:** None. It shows only as a time on real, shaped links.
