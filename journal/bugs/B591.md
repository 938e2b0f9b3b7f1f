# B591: A short line holds quick readers for as long as slow ones have read

State: fixed

- **Found by:** a drill of 0.5.0 on 82 machines, and then a model, by reading
- **How it showed:** After a pause had ended, the median wait was 0.6 s and the p99 24 s. Members there read for 12.5 to 37.5 s.
- **Cause:** The oldest ticket went first, and a ticket is dated when she arrives, before she reads. While any line lasted, a quick reader was passed by every slower one, for up to 25 s.
- **Test:** `LineOrderTest` runs the old order beside the new. Also `GateTest.aQuickReaderWaitsAtMostTwiceTheLineHoweverLongThatLasts`.
- **Fix:** A ticket counts no further back than the line's own wait. [The journal](../who-stays-stuck.md) has the figures.
