# B1503: After a pause, a server can divide by zero as it quotes a wait

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** In a test, `Pace.quote` threw `ArithmeticException`. It takes a thread that reads the clock before a pause of some seconds, and reaches the gate after another thread. It was not shown on real processes.
- **Cause:** By the stale time the line had just moved, and the later time had cleared the count.
- **Fix:** An empty count means that the line is not moving.
- **Test:** `PaceTest`.
- **Cost:** None.
