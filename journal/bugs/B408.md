# B408: Receipts can resume a little over 3 s after a quorum returns

State: fixed

- **Found by:** the simulator, in 3 of 200,000 new seeds.
- **How it showed:** With no liars, all was certified after 3.3 s in seed 10,014,791, and with short stretches after 4.0 s in 10,047,451 and 3.1 s in 10,067,927. Nothing was lost. All three fail at 93dfcc83 too.
- **Cause:** In the first two, one replica is down and another has restarted, so it abstains from a round. By reading, every leader has been skipped by then, so the others trust no guess that a peer is silent, and wait out a time-out that earlier faults have doubled. In the third a batch got its certificate late, while two needed replicas each had a hung worker. Each refusal of the dead replica set the origin's timer anew, so it noticed a hung worker after 1,982 ms, and not after its patience of 1,000.
- **Fix:** A round that lacks its leader or a quorum because peers say that they abstain is skipped. Each peer is believed for only two rounds between commits, so the time-out still grows. An origin's timer follows its oldest open request.
  With these two changes alone, the three seeds heal in 1.8, 1.4 and 1.2 s.
- **Test:** The trace `a-leader-abstains`, the simulator's lie `ABSTAIN`, and `BatchCertifierTest.aRefusalDoesNotPutOffTheWaitForAHungWorker`. Those seeds give other runs since rounds overlap.
- **Cost:** Liars can skip 2f more rounds between two commits, once the replicas have stopped trusting their guesses.
- **Tried and failed:** On paper: skipping such a round at once. A liar can always say that it abstains, and with one slow peer every round would then be skipped, and the time-out would never grow.
