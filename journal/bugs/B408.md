# B408: Receipts can resume a little over 3 s after a quorum returns

State: open

- **Found by:** the simulator, in 3 of 200,000 new seeds.
- **How it showed:** With no liars, all was certified after 3.3 s in seed 10,014,791, and with short stretches after 4.0 s in 10,047,451 and 3.1 s in 10,067,927. Nothing was lost. All three fail at 93dfcc83 too.
- **Cause:** In the first two, one replica is down and another has restarted, so it abstains from a round. By reading, every leader has been skipped by then, so the others trust no guess that a peer is silent, and wait out a time-out that earlier faults have doubled. In the third a batch got its certificate late, while two needed replicas each had a hung worker. That was not traced further.
- **Fix:** None.
- **Test:** `SimulatorTest.aLongTimeoutIsNotWaitedOutForARoundThatCannotEndWell` is expected to fail.
- **Cost:** None.
- **Tried and failed:** On paper: skipping such a round at once. A liar can always say that it abstains, and with one slow peer every round would then be skipped, and the time-out would never grow.
