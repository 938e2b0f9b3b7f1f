# B45: A quorum cannot go on if only f of it hold the settled history

State: fixed

- **Found by:** a model, as the review of the board
- **How it showed:** With one replica down, one new and one far behind, the last two stayed at 1 entry of 40,001.
- **Cause:** A stretch was believed only from f + 1 peers, and its blocks are gone.
- **Fix:** Each replica gathers f + 1 signatures on the digests of all its stretches, and keeps the latest such seal in one small file. A replica that has been stuck for half a second takes the digests that one peer's seal proves. Old folders get a seal at their first start. Blocks are kept for the last whole stretch and the open one, so a gap remains only if the other holders die within the 100 ms in which two more stretches end.
- **Test:** `ScenarioTest.aQuorumGoesOnThoughOneOfItLagsAndOneIsNew` is the first reproduction, with a restart of the holder. With seals ignored it failed with `not certified within 120000 ms`. `SimulatorTest` now also runs 200 seeds with stretches of 8 entries or 5 blocks, and seeds 0 to 3,999 passed so.
- **Cost:** For each stretch, a message to and from each peer and one small file replaced, on the thread for stretches. Not measured.
- **Tried and failed:** finding this bug with `Chaos`. With seals ignored the same 4,000 seeds pass, since the last 1 MiB of commits stays in memory and covers any run. With that cut to nothing, no run of 2,400 wedged either. Four missed the 3 s limit without seals, and three with them (seeds 423, 1394 and 1976, at 3.2 to 4.8 s). Why those are late was not traced.
