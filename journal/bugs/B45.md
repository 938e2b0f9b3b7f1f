# B45: A quorum cannot go on if only f of it hold the settled history

State: fixed

- **Found by:** a model, as the review of the board
- **How it showed:** With one replica down, one new and one far behind, the last two stayed at 1 entry of 40,001.
- **Cause:** A stretch was believed only from f + 1 peers, and its blocks are gone.
- **Fix:** Each replica gathers f + 1 signatures on the digests of all its stretches, and keeps the latest such seal in one small file. A replica that has been stuck for half a second takes the digests that one peer's seal proves. Old folders get a seal at their first start. Blocks are kept for the last whole stretch and the open one, so a gap remains only if the other holders die within the 100 ms in which two more stretches end.
- **Test:** `ScenarioTest.aQuorumGoesOnThoughOneOfItLagsAndOneIsNew` is the first reproduction, with a restart of the holder. With seals ignored it failed with `not certified within 120000 ms`. `SimulatorTest` now also runs 200 seeds with stretches of 8 entries or 5 blocks.
- **Cost:** For each stretch, a message to and from each peer and one small file replaced, on the thread for stretches. Not measured.
