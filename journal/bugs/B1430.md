# B1430: A longer burst of casts still jams slow links between replicas

State: fixed

- **Found by:** a model, as a tester of the fix of [B1270](B1270.md).
- **How it showed:** Ten replicas had 4 Mbit/s each, and 400 ballots of 25 KB were cast within a second. The links needed 18 s for that. In two runs they carried about 850 and 1,000 MB, and nobody got a receipt in 172 and 201 s.
- **Cause:** While a round dragged, every sequencer sent every waiting certificate to every peer five times a second, and its votes ten times. That alone filled the links, so the round never ended.
  Besides, each worker sent all that it was offered at once, and full connections were cut as dead ones.
- **Fix:** A sequencer has one envelope of repeats under way to each peer. A worker sends about a second's worth of ballots, and gives the rest back. A silence is judged by the connection's round trip. All 400 now have receipts in 44 s. [The design](../a-board-on-slow-links.md) has the figures.
- **Test:** `SlowLinksTest`, `SilentPeerTest`, `RepeatQueueTest` and `SendWindowTest`.
- **Cost:** An idle worker needs a few round trips to reach a high rate. In a stall, a post can get its 503 after 1 s and not 10. Where a round trip is over 190 ms, a dead connection is replaced later.
