# B401: A restart drops blocks whose stretches are not sealed yet

State: fixed

- **Found by:** the simulator, in seed 9,027,534 with short stretches, of 100,000 new ones.
- **How it showed:** Of four replicas one lied, one had lost its disk and one was behind. The fourth had restarted, and nobody believed its last two stretches, so the board never went on.
- **Cause:** It is the gap that [B45](B45.md) left: `chain` was rewritten without those blocks before a seal proved their stretches.
- **Fix:** A rewrite keeps every commit in memory that the seal does not cover. Memory still drops one that a MiB of others and two stretches follow, so that a peer which does not sign cannot fill it.
- **Test:** `SimulatorTest.blocksOutlastARestartUntilTheirStretchIsSealed` failed with "not everything was certified". That seed now gives another run, so `ChainStoreTest` has a test of the same name. It was not shown on real nodes.
- **Cost:** One stretch is read at each rewrite. Not measured.
