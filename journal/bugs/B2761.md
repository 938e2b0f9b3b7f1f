# B2761: On full links, a board that has crashed can fail to order anything more

State: fixed

- **Found by:** `ThinLinksTest`, in a full run of the suite. It failed 3 of 58 runs at e7338156, and 1 of 39 at ebce5a4e.
- **How it showed:** Ten simulated replicas on links of 1 Mbit/s all lose power in a burst of 300 ballots. Usually every ballot has its receipt within 50 s ([B1792](B1792.md)). In those runs only some had after 400 s.
  Consensus had then sent about 300 MB, and workers under 10 MB of batches. No receipt was wrong.
- **Cause:** A leader says nothing while its block fills its link, and peers gave up the round of a leader that had been silent for 800 ms, however long the time-out was. The next leader then sent the same block, or a larger one.
  So once a block took longer than that, no round ended well again. It needs no crash, only enough certificates at once.
- **Fix:** A round waits for a peer twice the longest silence that it has come back from since the last commit. [The design](../a-board-on-slow-links.md#a-leader-that-is-silent-because-it-sends) has the figures.
- **Test:** `ScenarioTest.aLeaderWhoseBlockFillsItsLinksIsWaitedForInTheEnd`, and the trace `a-silent-leader-comes-back`. `ThinLinksTest` is unchanged, and its seed now fixes its run.
- **Cost:** A replica that comes back from a silence and then dies, with no commit between, can cost its turn a patience.
